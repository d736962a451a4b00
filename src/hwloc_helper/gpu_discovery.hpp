#pragma once

namespace banyan {

// Prints one line for each GPU that this process may use, those of one runtime in its order:
//
//   LIST_VARIABLE UUID PCI_ADDRESS CPU_NUMBER...
//
// An unknown UUID or address is -. The CPUs are the GPU's nearest. Exits, or returns the status of
// a failure.
int print_gpus();

}  // namespace banyan
