# Ended job's store exceeds node limit

Found by an independent tester. Test: `tests/reproducers/store/ended_job_store_exceeds_node_limit.sh`.

Consecutive jobs that each fit the limit got a daemon killed for lack of memory. Transfer chunks refer into the store's segment, and the
mesh retains the last ones for a lazy acknowledgement. One such frame kept the whole segment, although its budget had been returned.

When a node erases a store, the mesh now copies the retained payloads that refer into it. A frame that the transport has yet to write
to its socket still keeps the segment, until it is written or the link closes.

A first version copied for every store. That raised a daemon's heap by about 350 KiB after many small jobs and failed
`test_1000_jobs_leak_nothing`. So a store with less than 1 MiB of records still stays until the acknowledgement.

**Cost.** One pass over the mesh's sessions per larger store. Its time was not measured.
