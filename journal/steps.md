# Steps in a member's script

## Problem

A forecast member is usually a script: prepare, run the model, post-process. Under banyan it could only submit each parallel program to the
tree's queue. The scripts then held slots that their own programs needed, so some were refused with 125 (they deadlocked before that rule), and a member could
lose its slots to another between two programs.

## Options

| Design | Outcome |
|---|---|
| The inner launcher starts a cold tree on the member's hosts | Not built. Each step would pay for ssh and daemons, the hosts' daemons would not know each other's ranks (CPUs, GPUs, store limits), and nothing would end a step with its member |
| A step is a spawned child, and the script's daemon relays its streams to the inner command | Not built. Stdin, output windows, signals, suspension, reports and failover would all need a second path |
| **A step is an attached job with a pool of its own** | Chosen. The inner command is the client of a resident tree, unchanged. The queue needed one function that selects the pool, and the child-job mechanism gives the lifetime |

A cold root had no client service. It now starts one, with only the job requests, if a job reserves slots. Such a launch cannot use the socket pairs of
a single local node, because its root must listen.

The inner command needs the key and the root's address. The tree file may not be visible on the script's node, and a cold launch has none. The environment is no place for the key,
and an inherited descriptor does not survive Python's `subprocess`. So the script's daemon writes a private file, which its watchdog removes. In a resident tree the file also names that
daemon, which knows any later root.

## Decisions

- The script takes no slot. Otherwise `--reserve 128` could not run a model of 128 ranks.
- A step without `-n` has N ranks, also after the loss of a node. The rule of a resident tree, one rank per live slot, would have changed a model's decomposition silently.
- A waiting step takes another shape if the free slots hold only that. With 2+2 slots, after a step of 1+1, a step of 2 ranks would otherwise wait for a peer that may be waiting for it.
- `SIGSTOP` and `SIGCONT` pass from the member's run to its steps. Other signals must not, because the inner launcher forwards them and the ranks would get two.
- A step that a node refuses for its open files fails. Its pool does not know the other jobs' load, so requeueing it would loop.

## Measurement

100 consecutive steps of `true` with 4 ranks took 1.5 s, on 3 CPUs of a loaded machine. It was not optimized: a step is a warm launch.
