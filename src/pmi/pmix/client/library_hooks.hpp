// Replacements of two functions of libc, each within one library, which spare CPU time in MPI_Init.
// They have no effect on a program that has not loaded that library.
#pragma once

namespace banyan::pmi {

// Open MPI waits for a non-blocking PMIx call by polling, with usleep(100) between the polls. With
// more ranks than CPUs, the ranks that wait take the CPU time of those that they wait for.
//
// A sleep may last longer than its argument. So libmpi's usleep gets an exponential backoff while
// a call is pending, and ends when a callback has run. No call blocks, and the polling continues.
// After MPI_Init the polls may have messages to move, so they keep their rate.
void enable_polling_backoff();

// libfabric's verbs provider reads all of /proc/kallsyms, 70 ms of CPU time, before it looks for a
// device. On a machine without RDMA devices it then declines, so there that fopen call fails.
void skip_kernel_symbol_search();

}  // namespace banyan::pmi
