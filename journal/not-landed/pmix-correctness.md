> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/pmix-correctness.md`; its commits and figures are not those of the product.


## Review of the shared store and the throttle

Clients of OpenPMIx 3.2 and 4.2.2, on a loaded machine. Each row has a test that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| After put 1, fence, put 2, a reader's refresh, put 1 and a fence, the reader's whole node read 2 | The fence compared the new fenced data with the old, not with the published data | It also republishes after an unfenced replacement |
| Replacing 8 MiB per round, round 34 silently read round 33; release 3.2 ended the job | Replaced records were never freed, and at 512 MiB clients changed to private copies | `DstoreReclaimer`. After 5,000 replacements of 20 KB, with three concurrent readers that verified each, 1 of 96 MiB was allocated |
| Release 3.2 ignored `PMIX_GET_REFRESH_CACHE`, and deadlocked on `PMIX_RANK_UNDEF` | Without `PMIX_VERSION` it assumes a server of release 3.0 | The variable is set |
| Gets of keys that were put 0.1 s after the fence gave NOT-FOUND at 2 x 30 on one busy CPU | The throttle held the owner for longer than the get's 2 s | A get exempts its owner |
| 40 ranks that sleep 0.3 s took 13.1 s on one busy CPU, and 32 ranks 1.2 s | Only idle time raised the limit, so they slept one after the other | It also rises while no thread of an active client is runnable: 1.9 s |

Removing the limit on replaced values was rejected: local commits are in no other store, so nothing else bounds them.
A limit on the holding time was rejected too, because Open MPI's start-up on the work rig holds clients for as long.

Open MPI 4.1.4 at 4 x 64 on two shared cores took 7.6, 5.9 and 8.0 s before, and 6.9, 6.5 and 7.4 s after, alternating.

Not fixed: a full `/dev/shm` still changes clients of release 4 to private copies without a message. Ending the job would also end programs that refresh.

## A repeated event

In one run of `test_event_reaches_nodes_whose_clients_start_later` under ASan, the rank on the sender's node handled the event twice. It is not explained. My guess is that OpenPMIx
delivers it both directly and from its cache when it coincides with the handler's registration.
