# A model that reads a pipeline and uses `sigwait` missed its signal

**Found by** the independent tester of the clients; a regression from bugs/signal-kills-fifo-filter.md. No checkpoint was written, with status 0.

**Cause.** Only a caught signal counted as handled, so the model was spared as a filter.

**Fix.** A reader also gets the signal if its main thread blocks it or is in `sigwait`.

**Test.** The reproducer `waiting_reader_misses_signal`. **Cost:** such a filter gets the signal if it arrives while the filter briefly blocks it.
