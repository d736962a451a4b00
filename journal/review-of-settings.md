# Independent review of other launchers' settings and of job sizes

An engineer who wrote none of [that work](other-launchers-settings.md) ran about 130 sibling cases, most of them under both release 0.3.0 and the new code, and 13 in a real Slurm 22.05.
The settings table was compared with srun's `env_vars`, Hydra's `MPL_env2*` calls, Open MPI 4's `ompi_info --all` and the strings of Intel's `mpiexec.hydra`. PALS and LSF were not run.
Of the 33 original reproducers for settings, operation and upstream releases, 29 passed. The other four need libpmix 7 or 5.0.12, which were not available.

## Fixed

Each has a test that failed on the earlier code.

| Finding | Cause and fix |
|---|---|
| Regression: `LSB_RANK_HOSTFILE` was read as a host list | It is an Open MPI rankfile (`rank 0=HOST slot=0`), which LSF's job starter derives from the affinity file. The order of `bsub -hostfile` is in `LSB_DJOB_RANKFILE`. Every job has that file, so it applies only if its hosts alternate. A comparison with `LSB_MCPU_HOSTS` was rejected, because scripts edit that variable |
| Regression: a hanging task prolog delayed Ctrl-C and the time limit by 15 s, and remained on a resident tree | Nothing interrupted the spawn thread. The job's end now kills the prolog: a limit of 1 s returns after 1.2 s |
| Regression: a resident tree refused a heterogeneous job with fewer ranks than slots | The order of programs determines their nodes whenever each needs all nodes of its component, so only other jobs are refused |
| Regression: `I_MPI_PIN_ORDER=scatter` was refused beside `I_MPI_PIN=0` | That value disables all `I_MPI_PIN_*` |
| A refusal told the user to remove a line of a site's MCA file | It also names the empty variable that overrides the file |
| A launch that named hosts shared slots silently, in both directions | It claims its slots, or prints the note |
| Bound ranks ignored `SLURM_NTASKS_PER_SOCKET` | They alternate between sockets |
| Ranks kept `OMPI_UNIVERSE_SIZE`, `OMPI_APP_CTX_NUM_PROCS` and `MV2_COMM_WORLD_*` of an enclosing job | Removed with the other identity variables |
| A cyclic rerun spread its members over all nodes | The selected members are placed among as many members as the slots hold. Hosts without slot counts cannot show whether they are the whole ensemble's or the rerun's share, so all are still used |

## Correct

GPU lists with UUIDs and MIG names; GPUs of concurrent launches and of a resident tree; slot claims with members, spares and `--cpus-per-task`; LSF affinity with members, domains, CRLF and an empty file;
`mca_base_env_list` and tune files; `PALS_*`; stdin of members and of `srun.banyan`; `--multi-prog` quoting. `ssh -v` was only read, and no fault was found.

## Left as it is

- `--app` removes double quotes around a word, which Open MPI keeps. It is a known issue: a refusal would stop files that release 0.3.0 ran as intended.
- Under LSF, a job with fewer ranks than tasks binds each rank to one task's CPUs, as Open MPI's mapper does. `--bind-to none` restores the release's behaviour.
- A site's file with `dist:auto`, `hwtcpus`, `opal_set_max_sys_limits` or `-rmk` now stops every job until it is overridden. That follows from "honoured or refused". Hydra's files have no override.
- `srun.banyan --multi-prog` passes on an unknown `%x`, which srun drops.

## Verdicts on the changed tests

| Test | Verdict |
|---|---|
| `changed_rerun_has_other_size` | As strict: any size but 4 fails, and only status 2 with "needs -n" permits the second command |
| `test_silent_refusal_is_not_repeated` | Stricter |
| `test_config_file` | As strict. The earlier single quotes are now a tested refusal |
| `test_daemons_get_the_whole_allocation` | As strict: without `--gpu-bind none` it would count the ranks' GPUs, not the daemons' |
| `test_heterogeneous_job_has_one_program_per_component` | Stricter: it requires each rank's own GPU |
| Messages for `--mpi`, `--gpu-bind` and `SLURM_GPU_BIND` | As strict: each is still a refusal that names its cause |
| `test_hung_spawn`, three reproducers with `# CPUs: 2` | Only their scheduling changed |
| Four reproducers that lost `# Known issue` | Their bodies are unchanged |

This review changed one existing case: `LSB_RANK_HOSTFILE=layout` became `LSB_DJOB_RANKFILE=layout`, with the same expected hosts, because its premise was wrong.

## Three Slurm steps

`test_one_step_lasts_for_the_job_and_survives_a_lost_node` once saw three steps under load. An ensemble tolerates missing hosts, so its step is split when a task starts 0.4 s after the previous one (`kStallTimeout`).
The first step keeps running, and lasts if one of its daemons calls back first, which gives three. Pausing one of two `slurmd` for 0.8 s gave two new steps, and no pause gave one step; the case of three was not reproduced.
That is the design, and no rank is affected. The test is unchanged, because its assertion also guards against needless splits.
