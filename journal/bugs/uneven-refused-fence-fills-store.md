# Uneven refused fence fills store

Found by an independent tester. Tests: `tests/reproducers/store/uneven_refused_fence_fills_store.py` and
`TransferTest.LargerOfferStopsPullsThatPrecedeTheLimitCheck`. With the old estimate and gate, that test fails: nodes reserve
3,295,920 bytes, against a bound of 300,000.

On several machines, a refused fence filled the stores, and a later fence that fit failed. Nodes estimated the table from the first offer
only, and pulled before the root had checked the limit. Blocks are never freed.

The estimate now follows the largest offer, and each early pull needs it to be at most a quarter of the free space. So the pulls of a
refused fence can still take up to that quarter. Pushes and a stream's copies are unchanged.

**Cost.** A larger table is pulled only once all nodes have entered. Its time was not measured.
