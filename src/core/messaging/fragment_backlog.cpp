#include "core/messaging/fragment_backlog.hpp"

#include "core/messaging/packet_body.hpp"

namespace banyan::messaging {
namespace {

constexpr size_t kMaxChunkBytes = 4 << 10;
// What a chunk may reserve for each of its fragments but the first, whose cost covers the chunk.
constexpr size_t kSpareBytesPerFragment = get_fragment_cost(0) - sizeof(MessageRecord);

void append_fragment(FragmentBacklog::Chunk& chunk, const MessageRecord& record, ByteSpan data) {
  std::vector<uint8_t>& body = chunk.body;
  if (const size_t size = body.size() + sizeof record + data.size(); size > body.capacity()) {
    const size_t spare_bytes = chunk.fragment_count * kSpareBytesPerFragment;
    body.reserve(std::max(size, std::min(size + spare_bytes, kMaxChunkBytes)));
  }
  const auto* record_bytes = reinterpret_cast<const uint8_t*>(&record);
  body.insert(body.end(), record_bytes, record_bytes + sizeof record);
  body.insert(body.end(), data.begin(), data.end());
  ++chunk.fragment_count;
}

}  // namespace

void FragmentBacklog::push_fragment(const MessageRecord& record, ByteSpan data) {
  Chunk* newest = chunks_.find_newest(record.source());
  if (newest != nullptr && newest->body.size() + sizeof record + data.size() <= kMaxChunkBytes) {
    append_fragment(*newest, record, data);
    return;
  }
  Chunk chunk;
  append_fragment(chunk, record, data);
  chunks_.push_item(record.source(), std::move(chunk));
}

std::optional<FragmentBacklog::Chunk> FragmentBacklog::pop_oldest_fragment(Rank source) {
  Chunk* oldest = chunks_.find_oldest(source);
  if (oldest == nullptr || oldest->fragment_count == 1) return chunks_.pop_item(source);
  // The rest is copied, since the credit of the first fragment no longer covers its memory.
  const std::vector<uint8_t> body = std::move(oldest->body);
  const auto first_end =
      body.begin() + sizeof(MessageRecord) + BodyReader(body).read_entry()->record.amount();
  *oldest = {{first_end, body.end()}, oldest->fragment_count - 1};
  return Chunk{{body.begin(), first_end}, 1};
}

}  // namespace banyan::messaging
