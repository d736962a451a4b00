// FlatBuffers verifies the alignment of a vector's 4-byte length, but not that of 8-byte elements.
// cmake/layers.cmake therefore makes the generated verifiers call this function.
#pragma once

#include <flatbuffers/flatbuffers.h>

#include <cstdint>
#include <type_traits>

namespace banyan {

// `vector` is null or points into a buffer that is aligned to 8.
template <typename Element>
bool verify_vector(const flatbuffers::Verifier& verifier,
                   const flatbuffers::Vector<Element>* vector) {
  if (!verifier.VerifyVector(vector)) return false;
  // The builder does not align an empty vector.
  return vector == nullptr || vector->size() == 0 ||
         reinterpret_cast<uintptr_t>(vector->Data()) % alignof(std::remove_pointer_t<Element>) == 0;
}

}  // namespace banyan
