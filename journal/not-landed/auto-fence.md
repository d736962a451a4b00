> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/auto-fence.md`; its commits and figures are not those of the product.

3. **The first 32 misses of a rank are free** (until the [sample](demand-sampling.md) replaced it). They cost less than its start. I chose 32 knowing that `sparse` reads 33 values, and that
