# On AMD's GPUs, ranks got lists that select no device

A tester found it. Slurm sets `ROCR_VISIBLE_DEVICES` and `CUDA_VISIBLE_DEVICES`; rank 1 had 1 in both.

**Cause.** HIP takes the second list as indexes into the first, but the daemon divided them as if they were independent.

**Fix.** On a machine with only AMD's GPUs, it divides ROCr's list and numbers the others from 0. The vendor decides, because
Slurm sets the same variables on NVIDIA's nodes. Only a mock topology has checked this.

**Test.** The reproducer `amd_rank_gets_no_gpu`.

**Cost.** One run of `banyan-hwloc --gpus` per daemon.
