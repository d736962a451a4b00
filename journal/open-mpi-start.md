# Open MPI's start with banyan's client

**Problem.** [The client](pmix-client.md) was correct but untuned. With 256 ranks per core, `MPI_Init` lasts as long as the CPU time of a machine's ranks, and
an untuned rank took 55 to 60 ms on a loaded machine. Nothing may change a program's transports, algorithms or view of the hardware.

**Model.** 8 x 64 on two CPUs, which is one VM's share of 2,000 x 64. A preloaded `PMIx_Get` can report a job size of 128,000. It has no slow machine, so it understates polling.

## What Open MPI asks for

Nothing that grows with the job: about 20 keys of the job, five or six per local peer, and one value of rank 0. The fenced table has 260 bytes per rank. But `ompi_comm_init`
looks up every rank and stores a pointer for it. At 128,000 ranks that is 1 MB and 4.5 ms per rank, which no launcher can remove.

## Each change by itself

CPU seconds of Open MPI 4.1.4 in the model with the faked size, on a loaded machine, in three alternating runs. The rows precede the second round below.

| Build | CPU time | The change saves |
|---|---|---|
| All four | 17.5, 17.7, 17.4 | |
| With one round trip per local peer and key | 26.9, 27.1, 25.9 | 9.4 |
| Without the backoff | 20.9, 24.0, 22.3 | 4.8 |
| With hwloc's `xml_libxml` and `gl` plugins | 23.3, 21.3, 21.3 | 3.8 |
| With the PSM components | 19.5, 20.9, 19.2 | 2.0, and 200 ms of latency |
| Not kept: a backoff in `MPI_Finalize` too | 16.7, 17.6, 17.3 | 0.2 |
| Not kept: variables that name ORTE's components | 15.1, 16.6, 16.5 | 1.0 |
| All four, with the true size of 512 | 14.7, 15.6, 15.3 | |

| Other change | Before | After | Method |
|---|---|---|---|
| No search of `kallsyms` | 14.5 s | 5.5 s, 6.4 s | CPU time of Open MPI 5 at 2 x 64 |
| `TCP_QUICKACK` after a deregistration | 46 ms | 6 ms | `MPI_Finalize` through `banyan-pmix`, three runs |
| `banyan-hwloc` on demand | 36 ms | 0 | CPU time per node of a job that needs no topology |
| Host names from their runs | 4.6 ms, 530 KB | 0.03 ms, under 2 KB | a rank's keys at 16,000 x 64, with 20 remote peers |

## Polling

Open MPI waits for `PMIx_Fence_nb` with `opal_progress` and `usleep(100)`. The timer slack made that 250 wake-ups a second, for each of 256 ranks per core.

| Option | Verdict |
|---|---|
| Block in the first two fences, as the prototype did | It depends on the order of the calls. One wrong guess deadlocks `MPI_Finalize` with a pending send |
| A slack of 100 ms | 16.7 to 13.4 s at 4 x 64, in one run. But it lengthens every sleep of the program, and only the thread itself can restore it, which need not call PMIx again |
| A callback in `opal_progress` that sleeps | It would also stall MPI calls while a program's own non-blocking fence is pending |
| `la_symbind` in the audit module | Every program would pay for it, and the module cannot see the client's state |
| The client replaces libmpi's import of `usleep` (chosen) | It only lengthens what already is a sleep, and the callback ends it. No order of calls can deadlock it |

The backoff ends once `MPI_Initialized` is true, because a send that is pending in `MPI_Finalize` needs a poll per fragment. A program with only sessions keeps it.

## Plugins

| Option | Verdict |
|---|---|
| `OMPI_MCA_mtl=^psm,psm2`, merged with the user's list | The daemon does not know which installation's parameter file applies. It would give conda's Open MPI Debian's `^ofi` |
| The loader gets the client in place of the two components (chosen) | The device is tested in the program's own mount namespace, and no list changes |
| `OMPI_MCA_orte_bound_at_launch=1`, so that no topology is adopted | 12.3 to 10.4 s at 4 x 64. But `OMPI_Affinity_str` then returns empty strings, and a wrapper's binding is unknown to the choice of a NIC |
| The loader refuses two of hwloc's plugins (chosen) | The topology is the same. A hand-edited XML file may need `HWLOC_LIBXML=1` |
| `FI_PROVIDER=^verbs` | 14.5 to 5.4 s, but a variable overrides a site's `libfabric.conf`, and children inherit it |
| The client replaces libfabric's import of `fopen` (chosen) | The same gain. It misses a libfabric that is loaded after `PMIx_Init`, as by an Open MPI 4 whose OFI components are enabled |

Wrong guess: that a placeholder may decline when it is registered. Open MPI then rejects `--mca mtl psm2` as unknown. The real components decline when they are opened.

## Second round: first touches

On 250 VMs `MPI_Init` then ended after 30.1 s. The slowest VM was never idle, and its stolen time followed its first touches of memory. Of a rank's 1,565 page faults, the loader
had 424, the group of all ranks 236, and banyan's client 178.

Wrong guess: that a local peer's contact data is small. The shared memory transport puts 4 KB, so one response with all peers left three copies of 260 KB in every rank. The
daemon now writes one file, and a rank's anonymous memory fell from 3.97 to 3.14 MB. The sleeps also start at 10 times the slack, and grow fourfold up to 500 times. Together that changed the
model from 18.6 and 18.3 to 18.3 and 16.2 s, which is within its noise.

On another set of 250 VMs, `MPI_Init` then ended after 29.3 s, which misses the goal of 21 s. The sets differ, so that shows neither a gain nor a loss. A profiled VM's ranks had 17% fewer samples, and the share of first touches did not fall.
The median VM had started its ranks at 6.5 s and was idle for two thirds of the rest. The VM that the fences waited for was busy throughout, with little stolen time.

## Results

Seconds on 32 idle cores, from the command's start until the last rank has left `MPI_Init`, or for PMIx until the command ends. Three alternating rounds of 6355b8a3 and c312e4dc, which precedes the second round above.

| Job | 6355b8a3 | c312e4dc | For comparison |
|---|---|---|---|
| Open MPI 4.1.4, 8 x 64 on two CPUs | 16.6, 16.3, 15.9 | 5.5, 5.0, 5.1 | |
| Open MPI 5, the same | 36.2, 38.4, 38.9 | 9.3, 8.9, 8.7 | |
| Open MPI 4.1.4, 4 x 8 | 0.350, 0.348, 0.369 | 0.105, 0.107, 0.105 | `mpirun -n 32`: 0.475 to 0.498; singleton: 0.35, or 0.04 without its daemon, PSM and hwloc's plugins |
| Open MPI 5, 4 x 8 | 1.64, 1.66, 1.67 | 1.52, 1.52, 1.52 | `mpirun -n 32`: 1.73 to 1.79; singleton: 1.53, of which 1 s is a sleep in its OFI component |
| PMIx `sparse`, 8 x 64 on two CPUs | 3.39, 3.34, 3.47 | 0.74, 0.80, 0.84 | libbanyan: 0.43 to 0.51 |
| PMIx `table`, the same | 2.47, 2.30, 2.33 | 0.72, 0.75, 0.69 | libbanyan: 0.43 to 0.50 |
| PMIx `sparse`, 4 x 8 | 0.123, 0.116, 0.124 | 0.031, 0.029, 0.030 | libbanyan: 0.025 to 0.027 |

At 2,000 x 64 on 250 VMs, in one launch each at f5cf744a, PMIx took 7.0 s for `sparse` and 18.2 s for `table`. libbanyan took 6.8 and 7.8 s, and 19.6 s.

## What stands in the way

- **Open MPI's own work.** In the model's profile the daemons have 6% and the client about 4%. A quarter is the loading and unloading of some 55 components, and a tenth grows with the job.
  Variables that name ORTE's components would gain 6%, but a nested `mpirun` would inherit `ess=pmi`.
- **The slowest machine.** In the run of 30.1 s a median VM spent 20 core-seconds on its ranks, and the slowest 31 with 20 more stolen. Every fence waits for it.
- **libpmix's dependencies.** A PMIx program takes 1.3 ms more CPU time than one with libbanyan, and about half of that loads libpmix and five more libraries. The prototype's standalone client avoided that.
  But the loader would give it to every later user of `libpmix.so.2`, whatever symbols that needs. A get of a fenced value takes 0.46 us, with no function above 9%.
- A libpmix that is bundled with Open MPI gets only the fix of the acknowledgement.

## Checks

| Check | Result |
|---|---|
| mpi4py 3.1.4's tests, without spawn and connect | All 1,358 pass or are skipped on one node. On two, 19 fail, as under release 0.3.0: 10 ask for memory that both nodes share, and 9 for a window, for which Open MPI 4.1 has no component with TCP and `MPI_THREAD_MULTIPLE` |
| HPC Challenge, and a collective write and read with h5py, at 4 x 4 on three CPUs | Both verify |
| 20 jobs of Open MPI 4.1 and 5 with a fault in `MPI_Init` | A killed rank gave 137; a killed daemon 125 within 1.3 s, and a frozen one within 8.5 s; a pause of 3 s gave 0. No process or session directory remained |
