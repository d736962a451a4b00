# A signal killed a filter on a FIFO or another descriptor

**Found by** the independent tester of the output fixes: the whole log was lost at a SIGUSR1, with status 0.

**Cause.** The first fix spared only readers of an ancestor's stdout or stderr.

**Fix.** A reader of any process's stdout or stderr is also spared if an ancestor holds the pipe on any descriptor, or if the writer handles the
signal and the reader does not.

**Still open** (`signal_kills_pipeline_filter`). If neither handles it, or both do, `model | gzip` cannot be told from `zcat input | model`, where
sparing the reader would let the model finish on truncated input or miss its checkpoint. The same holds for a pipe that is no stdout, as with Python's
`Popen(stdin=PIPE)`.

**Test.** The reproducer `signal_kills_fifo_filter`. **Cost:** none expected.
