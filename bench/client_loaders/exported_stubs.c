// Design "stubs": a preloaded library that defines every function of the client. The first call
// loads the client. FUNCTIONS is a list of DEFINE_STUB(NAME), and CLIENT_PATH the client's file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

typedef long Function(long, long, long, long, long, long, long, long);

static Function* find_function(const char* name) {
  static void* library;
  if (library == NULL) {
    library = dlopen("libpmix.so.2", RTLD_LAZY | RTLD_NOLOAD);
    void* client = dlopen(CLIENT_PATH, RTLD_LAZY);
    if (library != NULL && client != NULL) {
      ((void (*)(void*))dlsym(client, "banyan_install_pmix_client"))(library);
    }
  }
  return (Function*)dlsym(library == NULL ? RTLD_NEXT : library, name);
}

#define DEFINE_STUB(name)                                                     \
  long name(long a, long b, long c, long d, long e, long f, long g, long h) { \
    static Function* function;                                                \
    if (function == NULL) function = find_function(#name);                    \
    return function(a, b, c, d, e, f, g, h);                                  \
  }

FUNCTIONS
