// The hook of 32-bit programs, which does nothing.
