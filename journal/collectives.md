# Collectives

## Problem

Votes merge in any order, and the tree changes with the radix and with every view. A floating-point
sum would then differ between runs.

## Decisions

- **Exact sums.** A fixed merge order was rejected on paper, because it still depends on the tree, and
  so was sending all terms to the root, which is O(ranks). A 2,176-bit fixed-point accumulator is
  associative. It takes 280 bytes per element in a vote, hence the limit of 256 elements.
  [stream.md](stream.md#later-fences) has the time of one.
- **Shrink is a loop of fences** in the library, each without the ranks that the previous one lost.
  Survivors that have entered different numbers of failed fences may pass through different sets. They
  meet, because a set with a lost rank fails without waiting for the others.
