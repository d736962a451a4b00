# A shell's loop went on after Ctrl-C

**Found by** a review. **Cause.** The launcher exited with 130, which tells a shell that the command has handled the signal.

**Fix.** If the launcher has received `SIGINT` and its status is 130, it ends by that signal after all cleanup.

**Test.** `test_interrupt_ends_the_loop_of_a_shell`. **Cost:** a caller that is no shell sees a signal in place of the status.
