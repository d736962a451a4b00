# A script that checks LD_PRELOAD executed itself for ever

A tester found it with `[ "$LD_PRELOAD" = "$library" ] || LD_PRELOAD=$library exec "$0"`.

**Cause.** The hook restored its entry at each `exec`, so the script never saw its own value.

**Fix.** The new process [removes a restored entry](../client-loader.md#what-a-program-sees-in-ld_preload) from its environment. `system` and `popen` restore it too.

**Test.** The reproducer `preload_check_reexecutes_forever`, `test_program_sees_the_value_that_its_caller_has_set` and `test_system_and_popen_keep_the_command_and_the_hook`. `test_each_exec_function_keeps_arguments_and_restores_the_hook` expected the entry in the variable; it now checks the wrapper's value and the client that a program gets.

**Cost.** After a replacement, `system` and `popen` execute the shell twice, and a Go wrapper does not pass the hook on.
