# Ensembles

## Problem

One bad node may cost one member at most. Each member is an ordinary job on the same tree, so the job
protocol already contains failures after the commit. What remained was placement, and hosts that fail
before the commit.

## Placement

Packing ranks without gaps puts two members on a node whenever the member size is not a multiple of the
slots. The launcher takes the first layout that fits: each member starts on a new node; members share
a node only if they fit on it whole; no gaps.

## Hosts that fail before the commit

The first version failed all members when one host refused ssh and no spare was left. Entering such a
host in the node table as dead was considered, but every protocol assumes that the first view has no
dead node. The root instead commits a smaller table, renumbers each member's map, and fails the members
that needed a missing host.

A spare replaces a silent host after 0.8 s, which costs nothing if the host was only slow. Omitting it
costs a member, so the root waits for half of the launch timeout, and leaves the other half for the ranks.

## The index in arguments

`%m` would match the output patterns, but weather scripts pass `+%Y%m%d` to `date`. The placeholder is
`{member}`, expanded only with `--members`.
