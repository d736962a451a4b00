// Open MPI waits for a non-blocking PMIx call by polling, with usleep(100) between the polls. With
// more ranks than CPUs, the ranks that wait take the CPU time of those that they wait for.
//
// A sleep may last longer than its argument. So libmpi's usleep gets an exponential backoff while
// a call is pending, and ends when a callback has run. No call blocks, and the polling continues.
// After MPI_Init the polls may have messages to move, so they keep their rate.
#pragma once

namespace banyan::pmi {

// It has no effect on a program without a shared libmpi.
void enable_polling_backoff();

}  // namespace banyan::pmi
