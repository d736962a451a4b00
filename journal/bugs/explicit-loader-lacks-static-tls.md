# A program with large static TLS did not start through ld.so

A tester found it with a library of the TLS size of jemalloc.

**Cause.** The audit module had to execute such a program again, which it could not do there.

**Fix.** A [preloaded hook](../client-loader.md) replaces the module. Nothing is executed twice.

**Test.** The reproducer `explicit_loader_lacks_static_tls`.

**Cost.** One more library in each process, in place of the module.
