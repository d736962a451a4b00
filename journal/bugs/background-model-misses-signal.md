# Open: a background model with a finished input pipe gets no SIGTERM

The independent tester of the output fixes found this regression: the model runs 6 s longer, and a warning calls it a filter.

**Cause.** It looks like a filter that drains an earlier step's output. Sparing that filter stays, because killing it lost a log with status 0,
whereas a model without a handler only dies later. No further attempt.

**Test.** `background_model_misses_signal`, expected to fail.
