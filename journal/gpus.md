# GPUs and ML frameworks

## Problem

`--gpu-bind` shared GPUs, with a warning, when too few were free, so an ensemble on a resident tree overloaded them. JAX needed an address and a port by hand, which members of one node could not share.

## Admission

Which GPUs a job may use depends on its variables, on each node's login or Slurm step, and on other launches. Only the node knows all three.

| Design | Result |
|---|---|
| An inventory in the node table | Not built. Every launch would pay for the discovery, and it is wrong for a job with its own list |
| The node waits while it prepares the job | Not built. The launch timeout expires, and the job cannot move to a free node |
| The node refuses, and the root retries after any job's end | Not built. With 64 slots and 4 GPUs, each end would start 60 runs that are refused |
| The same, but a node that has refused prepares one such run at a time, and limits apply per class of jobs | Chosen. At most about one refusal per job, and a large job is not overtaken |

The root keeps nothing in its log: a new one learns the limits again. 72 random launches by 6 clients, of 7 shapes on 4 GPUs, made 117 jobs and 58 refusals on one node. On three nodes of one machine,
with a failover, they made 132 jobs and 151 refusals. No GPU had two users. A tree whose N nodes all lack GPUs refuses a job N times before it fails.

A node's reservation may belong to another launch, whose end the root does not see, so such limits expire after 0.25 to 8 s. Failing at once would have broken trees with several nodes on one machine.
A second reservation names the holder's job, so that a job never waits for its own other nodes or for its parent.

Bound CPUs use the same refusal, but only for the node's own jobs: for anything else the ranks still run unbound.

## Discovery

The PCI bus also shows the GPUs that a cgroup withholds, so its indexes need not be CUDA's. NVIDIA's GPUs therefore come from NVML, as UUIDs. hwloc's `AMDUUID` has two formats, depending
on its backend, so AMD's are given as indexes. CPUs are chosen before GPUs; choosing them near the free GPUs is not built.

## Frameworks

A random port from the launcher can be in use, and is equal for a retry. So rank 0's node binds one, and the port travels in the existing vote and start announcement, without another round trip.
The socket stays bound but does not listen. With `SO_REUSEADDR`, PyTorch's and gRPC's servers can listen there, while the kernel gives the port to nobody else.

JAX reads its rank and size only through a cluster type. Slurm's variables would make other libraries believe in a Slurm job. Open MPI's type needs one more variable, which
Open MPI 4.1 and 5.0 tolerate under banyan.

PyTorch programs call `set_device(LOCAL_RANK)`, which fails if a rank sees one GPU. `LOCAL_RANK=0` would break those that let local rank 0 prepare data, so ranks see all of the job's GPUs on their node.

## On a real GPU

One NVIDIA H200 in a VM, with 5f8a7ff3 and a CUDA program that runs a kernel, checks its result, and prints the device's UUID and its own start and end.

| Case | Result |
|---|---|
| `--gpus-per-rank 1`, also with `--bind-to core` | The rank got the UUID that `nvidia-smi -L` prints, and the right result |
| Three members, cold and resident; two concurrent launches | They ran one after another, 0.11 to 0.13 s apart, and never overlapped |
| Two ranks, two GPUs per rank, or an empty `CUDA_VISIBLE_DEVICES` | Refused with 125, naming the usable devices |
| `CUDA_VISIBLE_DEVICES=0` | Passed on as 0 |
| `--framework torch`, one rank | `init_process_group("nccl")` and an allreduce succeeded |

Nothing failed. One GPU cannot show the choice of near devices.

## The reservations by UUID, on real hardware

One NVIDIA H200, after [the origins of variables](variable-origins.md) and the reservations by UUID. Discovery, a step and a nested launch all gave the GPU's UUID, and `cuInit` then found one device.
A launch that named the GPU by its UUID, and one in another batch job, both waited for one that named it by index, and the GPU was free afterwards.

Only mocks have checked several GPUs, different models, MIG, AMD's GPUs and partitions, and Intel's tiles.
