#pragma once

namespace banyan {

// Prints one line for each GPU that this process may use, those of one runtime in its order:
//
//   LIST_VARIABLE UUID DEFAULT_INDEX TILE_COUNT ADDRESS CPU_NUMBER...
//
// For CUDA that order is PCI_BUS_ID, and DEFAULT_INDEX is the index in its default order, or -1 if
// the two are equal. TILE_COUNT is 1 except for Intel's GPUs. ADDRESS is unique on the machine. An
// unknown UUID or address is -. The CPUs are the GPU's nearest. Exits, or returns the status of a
// failure.
int print_gpus();

}  // namespace banyan
