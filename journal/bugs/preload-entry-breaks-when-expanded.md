# make and eval expanded the hook's entry

A tester found loader errors after `export LD_PRELOAD += library` in a Makefile, and a failed `eval` under `set -u`.

**Cause.** The entry contains `$PLATFORM`, for 32-bit programs.

**Fix.** Only the loader gets that form. [Programs see a path without a dollar sign](../client-loader.md#what-a-program-sees-in-ld_preload).

**Test.** The reproducer `preload_entry_breaks_when_expanded`, and `test_32_bit_program_gets_no_message` behind wrappers.

**Cost.** A 32-bit program prints a loader error if a Go program executes it, or a wrapper with a tool after the hook that intercepts `execv` or `execvp`.
