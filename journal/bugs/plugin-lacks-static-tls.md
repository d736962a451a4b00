# A plugin with initial-exec TLS did not load

A tester found that `dlopen` failed with "cannot allocate memory in static TLS block".

**Cause.** With an audit module, the loader gives the initial libraries dynamic thread-local storage. glibc cannot make that static once it is in use.

**Fix.** A [preloaded hook](../client-loader.md) replaces the module.

**Test.** The reproducer `plugin_lacks_static_tls`.

**Cost.** One more library in each process, in place of the module.
