# The audit module crashed programs with a malloc wrapper

A tester found that `banyan run memusage ls` died of SIGSEGV.

**Cause.** With an audit module, the loader gives the initial libraries dynamic thread-local storage. Its first access calls `malloc`, and so the wrapper again.

**Fix.** A [preloaded hook](../client-loader.md) replaces the module.

**Test.** The reproducer `audit_module_crashes_malloc_wrapper`.

**Cost.** One more library in each process, in place of the module.
