#include "pmi/pmix/client/local_contacts.hpp"

#include <algorithm>

#include "os/memory/shared_memory.hpp"

namespace banyan::pmi {
namespace {

// Empty after a failure, as when a newer file has replaced that of `path`.
Bytes map_file(const std::string& path) {
  const os::FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return {};
  const size_t size = status.st_size;
  const std::shared_ptr<const void> mapping = os::map_shared_file(file.get(), size, PROT_READ);
  return mapping ? Bytes(mapping, {static_cast<const uint8_t*>(mapping.get()), size}) : Bytes();
}

}  // namespace

void LocalContacts::start_get(const ProgramHandle& caller, const ServiceClient::Get& get,
                              const ServiceClient::GetCompletion& completion) {
  if (fence_count_ == caller->ended_fence_count) {
    read_file(caller, get, completion);
    return;
  }
  service_.request_contact_file([this, fence_count = caller->ended_fence_count, caller, get,
                                 completion](const std::string& path) {
    fence_count_ = fence_count;
    contacts_ = EntryList(map_file(path));
    read_file(caller, get, completion);
  });
}

void LocalContacts::read_file(const ProgramHandle& caller, const ServiceClient::Get& get,
                              const ServiceClient::GetCompletion& completion) {
  const auto entries =
      std::ranges::equal_range(contacts_.get_entries(), get.owner, {}, &EntryView::flags);
  const auto entry = std::ranges::find(entries, get.key, &EntryView::key);
  if (entry == entries.end()) {
    service_.start_get(caller, get, completion);
    return;
  }
  const EntryView result{.key = entry->key, .type = entry->type, .bytes = entry->bytes};
  completion({.owner = get.owner, .data = EntryList(encode_entries({&result, 1}))});
}

}  // namespace banyan::pmi
