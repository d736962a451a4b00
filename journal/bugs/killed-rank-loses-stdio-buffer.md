# Open: a killed C rank loses its buffered stdout

**Found by** the review of the project's records (item 7); it now has a reproducer.

**Cause.** libc buffers a pipe, and the bytes never leave the process.

**Fix.** None by default. output-buffering.md has the attempt: a pseudo-terminal keeps the lines, but makes `gzip` and `tar` refuse to write, which
loses more. It is `--unbuffered`.

**Test.** `killed_rank_loses_stdio_buffer`, expected to fail. **Cost:** none expected.
