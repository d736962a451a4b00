# An index of Level Zero's flat hierarchy reserved another GPU

- **Found** by a reader of the vendor's documents. With two tiles per GPU, `ZE_AFFINITY_MASK=1` is the second tile of GPU 0, but banyan reserved GPU 1. Two launches could share a tile.
- **Cause.** The daemon did not know how many tiles a GPU has.
- **Fix.** `banyan-hwloc` reports the count: hwloc's `LevelZeroSubdevices`, or else the directories of the driver xe or i915 in sysfs. The daemon converts an index to `DEVICE.TILE` unless
  the hierarchy is `COMPOSITE`. Intel's documents make `FLAT` the default, and its runtime reads the mask alike in `FLAT` and `COMBINED`.
- **Rejected.** To reserve every tile that an index could name: a job's own indexes would then conflict. A table of PCI ids would miss each new model.
- **Test.** `test_flat_index_names_a_tile_of_an_intel_gpu` and `test_default_index_counts_the_tiles_in_sysfs`. Only mocks have checked it.
- **Limit.** A runtime that predates `ZE_FLAT_DEVICE_HIERARCHY` numbers whole GPUs. Set the variable to `COMPOSITE` there.
