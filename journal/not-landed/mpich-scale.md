> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/mpich-scale.md`; its commits and figures are not those of the product.

# MPICH 5 at 2,000 x 8

On 250 two-core VMs with 8 nodes each, conda-forge's MPICH 5.0.2 entered its barrier at 20.6 s, and had not finished an allreduce at 60 s.
The figures below are of `bench/peers/mpi_allreduce.c` at 256 x 8 on 32 such VMs, one launch each.

## Before the barrier: topology discovery

A third of the samples were in `read`. Each rank's hwloc reads the configuration space of every PCI device, which traps to the
hypervisor: 25 ms per rank. MPICH first gets `PMI_hwloc_xmlfile`, which Hydra supplies and banyan did not. `banyan-hwloc` now writes that file at the
first such get. MPICH 4.0 does not ask for it; `HWLOC_XMLFILE` would reach it, but also every other program that uses hwloc.

| Seconds until the last entry | Without the file | With it |
|---|---|---|
| 8 x 8 on two local cores | 3.54 | 1.67 |
| 32 VMs | 6.80 | 4.38; 7.41 in the VMs' first launch |
| MPICH 4.1.2, whose ranks spin, at 48 x 6 on two local cores; other changes included | 14.5, 14.4 | 2.6, 2.8 |

`4x16:mpi` on two cores of a loaded machine, medians of 3: MPICH 5 took 2.65 s against Hydra's 3.99, and MPICH 4.0 took 3.09 s against 2.71.
Nine more runs of the latter gave 3.01 s against 3.21.

Wrong guess: that ranks spin in shared-memory barriers. Those of 5.0 sleep, with the settings of mpi-oversubscription.md. The
`sched_yield` calls in the profile are UCX's, while it patches `mmap`; `UCX_MEM_EVENTS=no` saved 0.3 to 0.4 s.

## After the barrier: the library's own work

| Cause | Evidence | At 2,000 x 8, extrapolated | Setting |
|---|---|---|---|
| UCX connects to every rank over TCP | 48 descriptors at 32 ranks, 144 at 128. 256 x 8 was not done at 30 s | a million sockets per VM | `MPIR_CVAR_CH4_NETMOD=ofi`, `FI_PROVIDER=tcp`: 29 descriptors at 1,024 ranks, and 7.8 s at 256 x 8 |
| With UCX every rank receives 4 KiB per rank | the source | 4.2 GB per VM | the same |
| Every VM has the same address on `eth0` | | not run with it | `FI_TCP_IFACE` |
| The allgather of addresses is a ring, from 80 KiB on and unless the node count is a power of two | 9.7 s with the ring forced, against 7.8 s | 15 s | `MPIR_CVAR_ALLGATHERV_INTRA_ALGORITHM=brucks` |
| libfabric clears 16 MiB of buffers | 32 MiB resident, against 17 | 1 GB per VM | `FI_TCP_MAX_RX_SIZE=1024` |
| One allocation has 32 KiB per rank, of which a page is written | 1 MiB at 256 ranks, 4 MiB at 1,024 | 4.2 GB per VM | none |

With all of them, on other VMs, 5.0.2 took 7.7 s in the first launch, with 26 MiB per rank. conda-forge's 4.1.2, which has only libfabric, took 4.6 s with 19 MiB.

banyan sets none of these. They choose the transport and the algorithms of the program's own traffic, and the right values depend on the fabric.
