#pragma once

#include "core/store/fence_id.hpp"
#include "core/transfer/contribution.hpp"

namespace banyan {

// A TransferChunk with slice `index` of the contribution of `owner`. It refers to the segment.
inline Frame make_slice_frame(const JobStore& store, const FenceId& id, NodeIndex owner,
                              const Contribution& contribution, uint32_t index) {
  const auto& [slice, segment_offset] = contribution.slices[index];
  const wire::TransferChunkT chunk{.id = encode_fence_id(id),
                                   .prefixes = {contribution.get_prefix(owner, index + 1)},
                                   .slices = {slice}};
  return make_frame(chunk, store.get_bytes(segment_offset, slice.size()));
}

}  // namespace banyan
