#pragma once

#include <flatbuffers/flatbuffers.h>

#include <span>

namespace banyan {

// The elements of a FlatBuffers vector of structs.
template <typename Struct>
std::span<const Struct> as_span(const flatbuffers::Vector<const Struct*>& vector) {
  return {reinterpret_cast<const Struct*>(vector.Data()), vector.size()};
}

}  // namespace banyan
