# A program that was out of memory could not throw

A tester found that it exited with 127 before its handler of `std::bad_alloc`.

**Cause.** With an audit module, the loader gives the initial libraries dynamic thread-local storage. The first `throw` had to allocate that.

**Fix.** A [preloaded hook](../client-loader.md) replaces the module.

**Test.** The reproducer `audit_module_aborts_bad_alloc`.

**Cost.** One more library in each process, in place of the module.
