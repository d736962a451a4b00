# Where tree repair lives

## Problem

Launch, fences, deaths and output all cross the control tree, and all must survive a relay's death,
a connection reset and a blackholed link. The starting design has each protocol vote again and
resend after a death, a reset or a failed link. That is four recovery paths times three causes.

## Options

These were compared on paper, before any code; only the chosen one was built.

1. **Every reset makes a new view.** One recovery path, but a flapping link anywhere makes all 2,000
   nodes resend their state, and the root is involved in every TCP reset.
2. **Lossless sessions between live nodes, and views only for membership** (chosen). `ReliableMesh`
   counts frames, reconnects and takes detours by itself. It costs the retention of unacknowledged
   frames, which are reference-counted slices, so bulk data is not copied.
3. For the root's decisions, **a log on every relay** that a new child pulls from. Rejected: a node
   that replaces a dead head gains children whose announcements it never saw, because announcements
   go only to subtrees that hold a recipient. Only the root keeps the log.

On top of the mesh, three primitives (announcer, reducer, reporter) drop frames of earlier views and
resend their own state.

## Tree shape after a death

Attaching orphans to their nearest live ancestor is simplest, but the root's degree then grows by
radix - 1 with each dead child. Promoting the group's first live node keeps the root at radix
children and moves at most radix links for one death. `tree_test` checks all 3^n assignments of
live, dead and bypassed for n up to 10.

## Bypassed nodes

A counterexample, found by reasoning: node A goes silent at 0 s and is declared at 5.1 s; interior
node B goes silent at 5.0 s and is declared at 10.1 s. B's descendants would learn of A's ranks only
at 10.1 s, past the promised 10 s. Carrying rank deaths on the heartbeat links would fix that, but not
a fence whose outcome is stuck behind B. So a view also names *bypassed* nodes, which become leaves of
the control tree soon after they fall silent. Messages and output follow a tree that ignores this
set, so a pause resends none of them.

## Lease freshness

A verdict takes 5 s and a lease lasts 8 s. A daemon that is paused for 6 s wakes with a valid lease
and perhaps a buffered successful outcome. The main thread therefore blocks before giving a rank a
success while the lease has less than 3.25 s left, until it is renewed or the process ends.
