#include "client/pmi/direct_reader.hpp"

#include "client/parse_integer.hpp"
#include "rank_abi/rank_protocol.hpp"

namespace banyan::client {

bool DirectReader::open_store(uint64_t inode) {
  if (is_open_) return true;
  const int descriptor = parse_variable<int>(kStoreDescriptorVariable).value_or(-1);
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || status.st_ino != inode) {
    return false;
  }
  is_open_ = store_.open_file(descriptor, /*own_rank=*/UINT32_MAX);
  return is_open_;
}

std::optional<size_t> DirectReader::read_value(std::string_view key, std::span<char> output) {
  const StoreReader reader = store_.get_reader();
  const pmi1::OwnerCandidates owners(key, reader.get_rank_count());
  for (const uint32_t owner : owners.get_ranks()) {
    if (reader.is_stale(owner)) return std::nullopt;
  }
  return text_packing::unpack_text(pmi1::find_packed_text(store_, owners, pmi1::RecordKey(key)),
                                   output);
}

}  // namespace banyan::client
