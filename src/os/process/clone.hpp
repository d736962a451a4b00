#pragma once

// glibc's clone under its second name. ThreadSanitizer intercepts `clone` and treats it as fork,
// which corrupts its state under CLONE_VM.
extern "C" int clone_without_interceptor(int (*function)(void*), void* stack, int flags,
                                         void* argument, ...) __asm__("__clone");
