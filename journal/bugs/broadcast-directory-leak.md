# Ending a job during `--broadcast` left its copies

The independent tester of the guards found it: 9 of 82 interrupts left a directory in `/dev/shm`.

**Cause.** The clean-up walked the directory once while a thread still wrote to it, and that thread could create the directory again.

**Fix.** Only the event loop creates the directory, and the clean-up repeats while it is not empty. Once it is gone, the thread's writes fail.

**Test.** The reproducer, and `TemporaryPathTest.RemovesADirectoryToWhichAThreadAddsFiles`.

**Cost.** None.
