# The tree's key stayed in the store after `stop`

- **Found** by a tester. `tree-1` had it.
- **Cause.** The store keeps the whole tree file, for a resume's probe.
- **Fix.** A `stop` that has seen the tree end replaces the key with zeros. A resume compares incarnations instead.
- **Test.** The reproducer `queue_store/key_outlives_stop`.
