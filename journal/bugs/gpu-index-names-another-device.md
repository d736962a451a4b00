# An index of a GPU list named another device than banyan had reserved

A reader of the vendors' documents found three cases. CUDA numbers different models fastest first, and NVML by PCI address. A
partitioned MI300 has several ROCm devices per PCI device. An Intel tile and its whole GPU had different reservations.

**Cause.** `banyan-hwloc` listed PCI devices in the order of the bus.

**Fix.** With several models it asks `libcuda` for the default order. It takes AMD's devices from the kernel's KFD topology, as
ROCm does. A whole Intel GPU reserves four tiles. Only mocks have checked these. Level Zero's `FLAT` hierarchy
had [a later fix](flat-index-reserves-another-gpu.md).

**Test.** `test_index_names_the_gpu_that_cuda_gives_it`, `test_each_partition_of_an_amd_gpu_is_a_gpu` and
`test_intel_tile_and_its_gpu_exclude_each_other`.

**Cost.** One `cuInit` per daemon on a machine with several models.
