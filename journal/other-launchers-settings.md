# Other launchers' settings, step variables and job size

**Problem.** Eighteen reports from other launchers' public bug trackers and current releases, and six known issues, had four causes. Each now has one rule.

## A setting is honoured or refused, wherever its launcher reads it

`SettingSources` merges the environment, the options and the MCA files before the table is applied, so a row needs no code per source. The table was compared with
srun's `env_vars` and `multi_prog.c`, PRRTE's parameter registrations and Hydra's `MPL_env2*` calls (all at their heads of January 2027), with the strings of
Intel MPI 2021's `mpiexec.hydra`, and with the Cray CLI's `mpiexec` for PALS. Neither PALS nor LSF was run; the affinity file's format is that of PRRTE's LSF mapper.

- **`I_MPI_PIN_DOMAIN=auto`** reserves no CPUs. With a reservation, one rank would take the node, and every other job would warn.
- **`SLURM_MPI_TYPE=none`** is always the user's: slurmstepd removes that value from a task. mpirun ignores it, so commands other than `srun.banyan` print a note.
- **`--mpi none` with Open MPI 4** needs `SLURM_STEP_ID` removed; setting `schizo` or `ess` did not help. Once, on a loaded machine, a rank failed because its own `orted` did not start.
  About 1,000 further starts and a delayed `mkdir` did not reproduce that, so the cause is unknown. Ranks now run as isolated singletons, which start no `orted`.
- **The user's task prolog** runs per rank in the spawn threads. A shell wrapper around the program was rejected: it changes the errors of `execve` and `--broadcast`.
  The `TaskProlog` of `slurm.conf` runs once per node in the daemons' step, which cannot skip it. Only `srun.banyan` repeats it per rank, because its `print` lines and its cost would be new to users of mpirun.
- **Concurrent launches** claim fractions of hosts by record locks on `/proc/self/ns/net`. A lock file would remain, and abstract sockets take a descriptor per host.
  A launch does not wait for slots as srun does: scripts that run a monitor beside a full-size job would hang.

## Program files

One line with `"a b" 'c d' x\.y #z` gave:

| Launcher | `"a b"` | `'c d'`, `x\.y` | `#z` |
|---|---|---|---|
| Hydra 4.0, Open MPI 4.1 | two words with quotes | unchanged | comment |
| Open MPI 5.0 | the same | unchanged | argument |
| Intel MPI 2021 | one word | unchanged | comment |

`--configfile` follows Intel MPI, which also keeps most files of the previous release working. A quote that used to group words and now would not is refused, in both formats.

## A variable that describes a step describes this launch, or is removed

The launcher removes a step's identity, and the daemon replaces or removes the layout (`spawn/step_variables.hpp`). `SLURM_TASKS_PER_NODE` is kept only if true, and never set: nested
launchers pair it with the job's node list.

A batch script that was submitted in a step has that step's variables. The first guess was to compare them with the job's counts, but a step with `--preserve-env` looks the
same. Slurm removes `SLURM_UMASK` from batch scripts and leaves it in steps, in 22.05 and in the current source. A `cyclic` that srun chose for the submitting step cannot be told from sbatch's own; srun applies it too.

## GPUs

A list is the scheduler's if it equals the assigned GPUs or counts them from 0; otherwise it is the user's. A user's `0` in a job that has only GPU 2 is therefore replaced.
The binding applies under every command name. Keeping mpirun's behaviour for `mpiexec.banyan` would ignore a request silently, so `--gpu-bind none` is the upgrade step. Only dummy devices were used.

## Job size

`resolve_job_size` runs after the tree's description is known, with the same code as for a cold launch. An unrecorded rerun on a tree with dead or drained nodes needs `-n`,
because [no size can be inferred](bugs/changed-rerun-has-other-size.md). `scontrol`'s output is filtered by `JobId`, which covers arrays and components without their ids' syntax.

## ssh and stalled steps

- ssh always gets `-v`, and its log lines are dropped. Removing a visible `-q` would miss wrappers and `LogLevel QUIET`.
- An ssh that exits with 0 fails if its ticket is unread 3 s later. `ForkAfterAuthentication` reads it after the exit, so the check cannot be immediate.
- A task of a stalled step exits after 20 s instead of 60, and a step that is still starting is split after 15 s.

## Changed tests

| Test | Reason |
|---|---|
| `changed_rerun_has_other_size` | accepts the request for `-n`, and then requires 4 ranks |
| `test_silent_refusal_is_not_repeated` | requires one attempt instead of two |
| `test_config_file` | groups with double quotes |
| `test_daemons_get_the_whole_allocation`, `test_heterogeneous_job_has_one_program_per_component` | ranks are bound to GPUs; the first gives `--gpu-bind none` |
| Messages for `--mpi`, `--gpu-bind=closest` and `SLURM_GPU_BIND=closest` | the options now exist |

## Cost

The first version asked CLI11 about each row's options before it looked for the setting, which raised the median of 300 `--dry-run` commands from 2.1 to 3.2 ms. Rows are now skipped by name: 2.6 ms, against 2.4 ms for the earlier code in the same run.
