// The audit module of 32-bit programs, which the loader unloads without a message. It is also the
// source of the placeholder that the client is linked with in place of libpmix.
extern "C" [[gnu::visibility("default")]] unsigned la_version(unsigned /*version*/) { return 0; }
