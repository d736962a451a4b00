# Two launches got the same exclusive GPU

A tester found it. One of them ran in a cgroup that had only GPU 1.

**Cause.** The daemon replaced a UUID by the GPU's index among those that it sees, and reserved that number.

**Fix.** It goes the other way: an index is resolved to a UUID, or else a PCI address.

**Test.** The reproducer `launches_share_exclusive_gpu`.

**Cost.** A daemon runs `banyan-hwloc --gpus` once, also for a list of indexes and for shared GPUs. Daemons of 0.4.0 on the same
machine use other names.
