#include "pmi/pmix/rank_data.hpp"

#include <algorithm>
#include <array>

namespace banyan::pmi {
namespace {

std::string_view get_text(const flatbuffers::String* text) {
  return text == nullptr ? std::string_view() : std::string_view(text->data(), text->size());
}

}  // namespace

std::string make_delta_key(uint32_t generation, uint32_t delta_index) {
  return std::string(kRankDataKey) + std::to_string(generation) + '.' + std::to_string(delta_index);
}

std::string make_group_data_key(uint64_t context_id) {
  return std::string(kRankDataKey) + std::to_string(context_id);
}

bool is_open_mpi_key(std::string_view key) {
  return std::ranges::any_of(std::array{"btl.", "mtl.", "pml.", "smsc."},
                             [&](const char* prefix) { return key.starts_with(prefix); });
}

std::optional<std::string> check_commit_size(Rank rank, size_t size_bytes) {
  if (size_bytes <= kMaxValueSize) return std::nullopt;
  return "rank " + std::to_string(rank) + " committed " + std::to_string(size_bytes) +
         " bytes of PMIx data, but the limit is " + std::to_string(kMaxValueSize >> 20) + " MiB";
}

Bytes encode_entries(std::span<const EntryView> entries, const DataVersion& version) {
  flatbuffers::FlatBufferBuilder builder;
  std::vector<flatbuffers::Offset<wire::pmi::Entry>> offsets;
  for (const EntryView& entry : entries) {
    const auto add_text = [&](std::string_view text) {
      return text.empty() ? 0 : builder.CreateString(text.data(), text.size());
    };
    const auto key = add_text(entry.key);
    const auto bytes = add_text(entry.bytes);
    offsets.push_back(wire::pmi::CreateEntry(builder, key, bytes, entry.flags, entry.type));
  }
  builder.Finish(wire::pmi::CreateEntryListDirect(builder, &offsets, version.program_index,
                                                  version.generation, version.commit_index));
  return Bytes::copy_from({builder.GetBufferPointer(), builder.GetSize()});
}

Bytes encode_entries(std::span<const Entry> entries) {
  std::vector<EntryView> views;
  views.reserve(entries.size());
  for (const Entry& entry : entries) views.push_back(entry.get_view());
  return encode_entries(views);
}

void EntryList::append_list(ByteSpan data) {
  if (data.empty()) return;
  flatbuffers::Verifier verifier(data.data(), data.size(), /*max_depth=*/2,
                                 /*max_tables=*/UINT32_MAX);
  if (!verifier.VerifyBuffer<wire::pmi::EntryList>(nullptr)) return;
  const auto* list = flatbuffers::GetRoot<wire::pmi::EntryList>(data.data());
  version_ = {list->program_index(), list->generation(), list->commit_index()};
  if (list->entries() == nullptr) return;
  for (const wire::pmi::Entry* entry : *list->entries()) {
    entries_.push_back(
        {get_text(entry->key()), entry->type(), entry->flags(), get_text(entry->bytes())});
  }
}

const EntryView* EntryList::find_entry(std::string_view key) const {
  for (size_t index = entries_.size(); index-- > 0;) {
    if (key.empty() || entries_[index].key == key) return &entries_[index];
  }
  return nullptr;
}

}  // namespace banyan::pmi
