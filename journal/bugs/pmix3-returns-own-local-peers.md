# libpmix 3.2 returns the caller's PMIX_LOCAL_PEERS for a remote rank

An independent tester listed it as a lead, and a developer reproduced it. On 2 x 2 ranks, rank 0 got `0,1` for rank 2, with success.
libpmix 4.2 and 5.0 return `2,3`.

**Cause,** from the source of OpenPMIx 3.2.3. `pmix_check_node_info` classifies the key as a node's. `hash_fetch` then calls `fetch_nodeinfo`,
which takes the directives but no rank. The client answers from its own memory, and sends the server no request.

**Open: no server can fix it for a client with the hash store.** The lookup has the same result for every specific rank. Omitting the key from the node's
description would turn the wrong answer into an error, but also the correct answers for the caller and its neighbours.

**Test.** `pmix3_returns_own_local_peers`.
