# Starting MPICH and Intel MPI

## With a core per rank

The goal was twice the speed of the library's own launcher, or a singleton's `MPI_Init` plus 50 ms. Milliseconds from the command's start until the last rank of `bench/peers/mpi_allreduce.c` has left `MPI_Init`,
at 4 x 8 on 32 idle cores. Each is the median of three alternating medians of five runs. Intel's Hydra could only start one node of 32 ranks.

| | Singleton | 32 singletons at once | Hydra | 6355b8a3 | Topology at the first get | Prefetched |
|---|---|---|---|---|---|---|
| MPICH 5.0.2 | 445 | 592 | 511 | 608 | 516 | |
| The same on another machine | 462 | | 537 | 886 | | **493** |
| MPICH 4.0.2 | 44 | 189 | 216 | 217 | 217 | |
| Intel MPI 2021.17 | 382 | 460 | 504 | 562 | 564 | |

Each rank's hwloc reads the configuration space of every PCI device, which traps to the hypervisor: 5 to 15 ms per rank, whatever the number of cores. MPICH 4.1 and later first get
`PMI_hwloc_xmlfile`. It is a file of its own, because MPICH keeps all I/O devices, and PMIx only the important ones. At 8 x 8 on two CPUs it took MPICH 5 from 2.3 to 1.4 s.
The helper takes 25 to 45 ms, so it starts when a rank has loaded MPICH, while UCX's constructor spins for 0.4 s. That leaves 31, 36 and 51 ms over the singleton, instead of 68 to 74.

- hwloc's x86 backend visits every CPU, and once waited over 20 s on an overloaded machine. A rank's own discovery does the same. Disabling it would change the topology's attributes.
- **MPICH 4.0 misses the goal.** It asks for no file. The second design, `HWLOC_XMLFILE` with `HWLOC_THISSYSTEM=1`, took 84 ms against 465, and a singleton 51. It was rejected as a default,
  because it reaches every hwloc user in the rank and its children, also on other hosts. docs/mpi.md gives it as a setting.
- **Intel MPI misses it.** It sleeps 250 ms in every `MPI_Init`, and 32 singletons without any launcher already take 78 ms more than one. One node of 32 ranks takes 549 ms against Hydra's 522 in the same runs.
  A fork server gained nothing in earlier measurements.

## MPICH 5 at 2,000 x 8

With its defaults it entered its barrier at 20.6 s on 250 two-core VMs, and had not finished an allreduce at 60 s. The rest is the library's own work. The figures are of an earlier attempt at 256 x 8 on 32 such VMs.

| Cause | Evidence | At 2,000 x 8, extrapolated | Setting |
|---|---|---|---|
| UCX connects to every rank over TCP, and every rank receives 4 KiB per rank | 48 descriptors at 32 ranks, 144 at 128; not done at 30 s | a million sockets and 4.2 GB per VM | `MPIR_CVAR_CH4_NETMOD=ofi`, `FI_PROVIDER=tcp`: 7.8 s |
| The allgather of addresses is a ring | 9.7 s with the ring forced | 15 s | `MPIR_CVAR_ALLGATHERV_INTRA_ALGORITHM=brucks` |
| libfabric clears 16 MiB of buffers | 32 MiB resident, against 17 | 1 GB per VM | `FI_TCP_MAX_RX_SIZE=1024` |
| UCX patches `mmap` | 0.3 to 0.4 s | | `UCX_MEM_EVENTS=no` |
| `MPIDIU_avt_init` writes one page per peer | 255 page faults per rank at 256 ranks | 4.2 GB per VM | none |

With these settings, and the interface named by `FI_TCP_IFACE`, **2,000 x 8 verified its allreduce after 45.6 s** and ended at 48.5 s, in one launch. The ranks were started at 2.8 s, entered the barrier by 13.2 s,
and left it at 13.7 s and `MPI_Init` at 44.5 s. Each took 0.6 s of CPU time and 91 MB. 250 x 8 took 4.6 s.

At 24 x 8 on two CPUs a third of the samples are in `epoll_wait` and 5% in `nanosleep`: the progress throttle does not cover the wait for a libfabric connection.
banyan sets none of these variables, because they choose the transport and the algorithms of the program's own traffic.
