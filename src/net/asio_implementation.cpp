// The one translation unit that ASIO_SEPARATE_COMPILATION requires.
#include <asio/impl/src.hpp>
