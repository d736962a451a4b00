// Runs bindings/python/sitecustomize.py in a Python interpreter, whatever its options and its
// PYTHONPATH are. CPython calls isatty while it creates sys.stderr, and can schedule a call by
// then.
#include <atomic>

#include "pmi/pmix/preload/libraries.hpp"

asm(".pushsection .rodata\n"
    "banyan_python_source: .incbin \"" BANYAN_PYTHON_SOURCE_PATH
    "\"\n"
    ".byte 0\n"
    ".popsection");
// NOLINTNEXTLINE(modernize-avoid-c-arrays): only the assembler knows the size
extern "C" [[gnu::visibility("hidden")]] const char kPythonSource[] asm("banyan_python_source");

namespace banyan::pmi::preload {
namespace {

// The program, or its libpython. The libraries after libc are not searched, because another thread
// may be unloading one.
const link_map* find_interpreter() {
  for (const link_map* library = get_program(); library != nullptr; library = library->l_next) {
    const LoadedLibrary tables(*library);
    if (is_equal(tables.get_soname(), "libc.so.6")) break;
    if (tables.find_symbol("Py_AddPendingCall") != nullptr) return library;
  }
  return nullptr;
}

template <typename Result, typename... Arguments>
Result call_python(const char* function_name, Arguments... arguments) {
  void* function = LoadedLibrary(*find_interpreter()).find_function(function_name);
  if (function == nullptr) return Result();
  return reinterpret_cast<Result (*)(Arguments...)>(function)(arguments...);
}

int run_python_source(void* /*argument*/);

// Returns false unless the interpreter is being initialized. Py_IsInitialized is also 0 during its
// finalization, whose test was private before Python 3.13.
bool defer_python_source() {
  if (call_python<int>("Py_IsInitialized") != 0 || call_python<int>("Py_IsFinalizing") != 0 ||
      call_python<int>("_Py_IsFinalizing") != 0) {
    return false;
  }
  call_python<int>("Py_AddPendingCall", &run_python_source, static_cast<void*>(nullptr));
  return true;
}

int run_python_source(void* /*argument*/) {
  constexpr int kFileInput = 257;  // Py_file_input
  if (defer_python_source()) return 0;
  if (void* globals = call_python<void*>("PyDict_New")) {
    call_python<int>("PyDict_SetItemString", globals, "__builtins__",
                     call_python<void*>("PyEval_GetBuiltins"));
    void* result = call_python<void*>("PyRun_StringFlags", &kPythonSource[0], kFileInput, globals,
                                      globals, static_cast<void*>(nullptr));
    call_python<void>("Py_DecRef", result);
    call_python<void>("Py_DecRef", globals);
  }
  // An exception would end the program.
  call_python<void>("PyErr_Clear");
  return 0;
}

}  // namespace
}  // namespace banyan::pmi::preload

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's name is reserved
[[gnu::visibility("default")]] int isatty(int descriptor) noexcept {
  using namespace banyan::pmi::preload;
  // Only a thread of an interpreter that has started has a state. Only its first call is CPython's.
  static std::atomic<bool> has_seen_interpreter = false;
  if (descriptor == STDERR_FILENO && !has_seen_interpreter && find_interpreter() != nullptr &&
      call_python<void*>("PyGILState_GetThisThreadState") != nullptr &&
      !has_seen_interpreter.exchange(true)) {
    defer_python_source();
  }
  return BANYAN_FIND_NEXT(isatty)(descriptor);
}
