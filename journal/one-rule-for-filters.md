# One rule for filters

**Problem.** The daemon guesses from `/proc` which process is a filter. The proposal was one rule in its place: every process gets the ending signal, and only its time differs.

No choice of times serves these pairs, whose members have the same descriptors and handlers. These are arguments; only the last section was built.

| Needs the signal early | Needs it late or never | Why no delay serves both |
|---|---|---|
| `zcat input \| model` | `model \| gzip` | The model must have the signal before the end of its input, or it finishes with a part of it. gzip must have that end first. gzip handles `SIGTERM` too (`SigCgt` 1805001). |
| `model <<EOF`, `cat input \| model &` | a filter whose writer has exited | The filter may work until 1 s after the `SIGKILL`. A forwarded signal such as `SIGUSR1` has no later time at all. |
| a command that a script with a trap forks during the signal | the checkpoint writer that this trap starts | The writer has all of `--kill-timeout`, so the middle of it is too early. |
| an idle process with a pipe or closed stdin | a filter that will write later | Only the future tells them apart. |

In the second and third rows an error is cheap: a model without a handler loses nothing to `SIGKILL` that it would keep at `SIGTERM`, and a new command has nothing to save.

## What can be told apart

Neither fix guesses a role.

- [Parentage](bugs/forked-command-misses-signal.md): a child of a process that dies of the signal is no handler's writer.
- [Other process groups](bugs/timeout-wrapper-hides-signal.md): a program that existed at the signal, and has no parent left to forward it, gets it.
