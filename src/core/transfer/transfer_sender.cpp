#include "core/transfer/transfer_sender.hpp"

#include <algorithm>

#include "core/base/compression.hpp"

namespace banyan {
namespace {

// Leaves room for the short last slice of a block.
constexpr size_t kMaxChunkBytes = kMaxSliceSize + kMaxSliceSize / 4;

}  // namespace

void TransferSender::send_update(NodeIndex receiver, wire::TransferUpdateT& update) {
  send_message(receiver, update, {});
}

// A chunk takes slices for as long as they are adjacent in the segment.
void TransferSender::send_chunks(NodeIndex receiver, std::span<const wire::SliceRequest> ranges,
                                 bool is_pushed) {
  wire::TransferChunkT chunk;
  size_t offset = 0;
  size_t size = 0;
  const auto flush_chunk = [&] {
    chunk.is_pushed = is_pushed;
    send_chunk(receiver, chunk, store_.get_bytes(offset, std::exchange(size, 0)));
    chunk = {};
  };
  for (const wire::SliceRequest& range : ranges) {
    const Contribution* contribution = contributions_.find_value(range.owner());
    if (contribution == nullptr) continue;
    const std::vector<StoredSlice>& slices = contribution->slices;
    if (contribution->slice_count == 0) {
      chunk.prefixes.push_back(contribution->get_prefix(range.owner(), 0));
    }
    for (size_t index = range.first(); index < std::min<size_t>(range.end(), slices.size());
         ++index) {
      const auto& [slice, segment_offset] = slices[index];
      if (size > 0 && (segment_offset != offset + size || size + slice.size() > kMaxChunkBytes)) {
        flush_chunk();
      }
      if (size == 0) offset = segment_offset;
      size += slice.size();
      chunk.slices.push_back(slice);
      chunk.prefixes.push_back(contribution->get_prefix(range.owner(), index + 1));
    }
  }
  if (!chunk.prefixes.empty()) flush_chunk();
}

void TransferSender::send_chunk(NodeIndex receiver, wire::TransferChunkT& chunk, Bytes payload) {
  const NodeTable& table = mesh_.get_node_table();
  if (std::ranges::any_of(chunk.slices, &wire::BlockSlice::is_compressible) &&
      table.get_machine_index(receiver) != table.get_machine_index(mesh_.get_self())) {
    if (std::optional<Bytes> compressed = compress_bytes(payload.get_span())) {
      chunk.decompressed_size = static_cast<uint32_t>(payload.size());
      payload = std::move(*compressed);
    }
  }
  send_message(receiver, chunk, std::move(payload));
}

template <typename Message>
void TransferSender::send_message(NodeIndex receiver, Message& message, Bytes payload) {
  message.id = encode_fence_id(id_);
  if (!contacted_nodes_.contains(receiver)) {
    contacted_nodes_.insert(receiver);
    message.nodes = nodes_.to_wire();
  }
  mesh_.send_frame(receiver, channel_, make_frame(message, std::move(payload)));
}

}  // namespace banyan
