# Fence protocol

## Problem

Enter, confirm and decide is enough when every rank enters. Three things were open: how the root
learns of a fence whose ballot can never complete, how a failure names all lost ranks without a
message per node at the root, and how per-set sequence numbers can ever be forgotten.

## Decisions

- **Notices.** A node with a fence that has been open for 100 ms, or has a fault, sends a notice,
  which relays deduplicate. The root announces the fence, so nodes where no rank entered check their
  exits. Reporting every exit was rejected on paper: it is O(nodes) at the root in every job.
- **Failure reuses the confirm round.** The first notice names one node's ranks only, and the confirm
  ballot merges the rest. The root waits 250 ms for it, so a silent node cannot delay the failure.
- **Trims.** A node cannot drop a set's counter alone, because its next vote would carry another
  number than its peers'. The root moves all idle sets to a common number in one announcement.
- **Large fences take six traversals.** Confirming as soon as a node holds the data would save two,
  but a node could then die seconds before a success. The first two overlap with the transfer.

In the simulator a barrier on 300 nodes is exactly 1,200 frames, under 200 bytes on average. At
16,384 nodes, one success plus one failure that names 32,767 exited ranks cost the root at most 80
sent frames.

## What failed

- The first version trimmed at once after 256 new sets. A trim restarts young fences and their
  notice timers, so 10,000 new sets a second postponed an unrelated failure for as long as the load
  lasted. Trims are now at least 1 s apart.
- Random schedules passed 1,000 seeds and failed at seed 1,930: the 250 ms timeout named a rank
  whose death the root had not yet announced, so survivors did not find it in their dead set. The
  timeout now names announced deaths only.
- Seed 39 of the long schedules missed its deadline: every repeated fence over a set with an exited
  rank waited 100 ms for its notice. A set that has lost ranks now sends the notice at once.
- Of five planted bugs, two survived the first tests (notices not resent after a view change; stale
  ballots not removed by a trim). Each has a scripted test now.
