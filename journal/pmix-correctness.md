# Wrong results of the PMIx server

Sources read: OpenPMIx 3.2, 4.2.2 and 5.0.8, Open MPI 4.1.6 and 5.0.11.

## NOT-FOUND after a successful fence

At 2,000 x 64 with `table`, one node's `PMIx_Get` gave NOT-FOUND and the job ended with status 125.

A client whose connection closes during a get returns NOT-FOUND: `_getnb_cbfunc` starts with that status and keeps it for
an empty response. At 128 x 16, from `sparse` to `table`, a node's `banyan-pmix` grew from 4,792 to 10,444 KiB and each rank
from 1,236 to 1,572 KiB (medians of anonymous memory). That is 3.7 KiB in the server and 3.5 KiB in the reader per 2 KiB value,
so with the store 1.3 GB per node at 128,000 ranks. Four nodes shared 4 GiB, and the server was the largest process. So the
kernel's OOM killer very likely ended it; this is an extrapolation, and the VM's log was not kept.

The other ways to a NOT-FOUND that the sources show:

| Cause | On a healthy node | Now |
|---|---|---|
| A rank's data exceeds 16 MiB, and the store's status was ignored | yes | ends the job with the limit |
| A node's collection of replaced values exceeds 16 MiB: stale values | yes | no longer needed: the server keeps no copies |
| The library stores a response through its first client, which has exited | no: it keeps the peer | tested |
| Two readers share one request for an owner, and the response predates the second one's fence | only with gets before a fence, which are new | the get is repeated if the store has changed |
| The server dies | no | status 125, and the server is named |

The launcher could blame a rank, because the kernel may close the clients' sockets before the daemon's. Deferring failed
exits until the server responds would let a stalled server delay a death. The daemon reads `PF_EXITING` instead.

## Open MPI 4.1 with PMIx 3.2

Wrong guess: the forced `gds=hash`. `pmix_pending_resolve` packs the response to a deferred get for the server's own peer,
so in the `v41` encoding, and a `v3` client cannot read it. Launchers whose fences return all data never defer a get.
The encodings have no priority parameter, so the server loads only the one in its first client's handshake.

## Gets without a fence

| Option | Outcome |
|---|---|
| Relay the request to the owner's `banyan-pmix` | Not built: that process starts late, and ends with its node's ranks |
| The owner's daemon answers from the store, which its server refreshes on request and at finalization | Chosen |

The library reports only a rank's first commit, so a reader polls for a later key. To know whether data has a key, we
search for the key's packed form: `pmix_kval_t` is private, and its layout differs between releases.

### A late rank of the same node

Open MPI 4.1.4's asynchronous start-up failed twice out of two at 2,000 x 32 with "PML add procs failed: Not found". Without
collection, each rank gets every local peer's `pml.base` key with no fence. `pmix_server_get` gives a local owner 2 s if it has
connected, or if the job has one node. A delay of 4 s before one rank's `PMIx_Commit` gave that message at 2 x 3, and `mpirun`
gave it with a rank that started 5 s late. Wrong guess: an owner that has not started; on several nodes, the library waits for that one.

| Option | Outcome |
|---|---|
| Add a long `PMIX_TIMEOUT` to the request | Not built: the get must also end when the owner exits |
| Wait in the daemon, like a remote get, and answer from the inspected commit | Chosen, for Open MPI's keys: a commit above 64 KiB is not inspected, so another client could miss its local keys |

On one node the server's encoding is `v41`, so a PMIx 3.2 client's requests are not inspected and keep the 2 s. The large job was not repeated.

## PMIX_IMMEDIATE

The library answers such a get without calling its host. The first fix returned the fence's data in jobs of up to 256 ranks.
Now `banyan-pmix` answers remote gets itself at every size (pmix-speed.md). Open MPI
4.1.6 and 5.0.11 use `PMIX_IMMEDIATE` only for the topology (`hwloc_base_util.c`) and for ranks of the same node (`btl_sm_module.c`,
`smsc_cma_module.c`, `smsc_xpmem_module.c`, `dpm.c`). MPICH and Intel MPI use PMI-1.

## Events, logs and unsupported calls

Returning an error was no option: 4.2.2 and 5.0.8 turn a host's NOT_SUPPORTED for an event into success, and so does 4.2.2
for a log entry without a channel. Open MPI 5 sends its help messages through `PMIx_Log`, and prints them itself only after an error.

With `MPI_ERRORS_RETURN`, the root of Open MPI's connect or accept returns before the broadcast that the other ranks wait
in. `MPIPoolExecutor` spawns in a thread whose exception nobody sees. Both now end the job. A local `PMIx_Connect` without a
host function answered only its last caller; it is now a fence.
