# Running at other sites

## RHEL 9

A build against glibc 2.34 failed on `P_PIDFD` and the wrappers of the mount API. With RHEL 9's own GCC 11,
`make_shared_for_overwrite` for arrays was missing too.

The guess was that a syntax check with other headers would do for CI. It would have missed the next fault: the linked
executable crashed before `main`. conda-forge's GCC adds a run path to everything that it links, and glibc 2.34 asserts that a
static position-independent executable has none. Sites' module systems do the same through `LD_RUN_PATH`, so the build now
removes it. CI therefore links and runs a job. The unoptimized build takes 11 CPU minutes on a loaded machine. Only the
libraries' own headers are copied from Debian, since a fallback to `/usr/include` would supply what the sysroot lacks.

The kernel check tries the three system calls instead of parsing `uname`: vendors backport them, and containers filter them.

## The network of the host names

Daemons advertised their addresses in interface order, and the first that worked was then preferred everywhere.

| Option | Outcome |
|---|---|
| The root resolves every host | Not built: thousands of lookups in series before the first spawn, and no result for ssh aliases |
| A flag in each endpoint | Not built: it changes the node table and the tree file |
| Prefer the address with the longest prefix in common with our own | Wrong on routed fabrics, where the flat management network wins |
| Each daemon resolves its own name, advertises that address first, and prefers its subnet | Chosen |

A machine with one address makes no lookup. A preferred address gets 0.5 s instead of 50 ms before the next is tried, since a
first contact on a large network takes up to 0.2 s.

## Shortages

A link that found no descriptor was retried forever, and so was `accept`. Reporting from those two calls would have missed the
other listeners, and cannot tell a brief shortage during a spawn from a lasting one. A daemon now tries to open a socket pair
once a second. Sweeps of `ulimit -n`, `-u`, `-v` and `-d` over a 3 x 3 and a 48 x 2 job found no other hang, but these faults:

- Below about 128 descriptors, the listener's limit on unauthenticated connections resets daemons that call back together.
  The message now adds the limit as a likely cause.
- An exception in a daemon went to `/dev/null`. It now aborts the node's jobs with its text. For `bad_alloc` that first failed,
  because the report allocates; a reserve of 1 MiB is freed for it.
- A daemon that fails between the commit and its first job is still only reported as lost.

## Message memory of many jobs

Windows were divided by the ranks present when a job began, but their minimum followed the job's own fragment size. The worst
case grew by about 0.5 MiB with every rank of every job. Stopping to read from ranks above a global limit was rejected, because one
job's sleeping receiver would block the others. The fragment size must be equal on all nodes of a job, so the root now tells a job
how many ranks share its fullest node. An earlier job's windows cannot shrink, so the sum grows with the logarithm of the rank
count; its worst case at 4,096 ranks is 222 MiB. With all windows of 200 jobs of 4 ranks full, a daemon grows by 46 MB, and by
298 MB if each job is sized as if alone.
