#include "pmi/pmix/contact_file.hpp"

#include <fcntl.h>

#include "os/io/io.hpp"

namespace banyan::pmi {
namespace {

// Readers ask the daemon for the entries that are omitted.
constexpr size_t kMaxSizePerRank = size_t{64} << 10;

Bytes encode_contacts(const CommitTable& commits) {
  std::vector<EntryView> entries;
  for (const auto& [rank, data] : commits) {
    size_t size_bytes = 0;
    for (EntryView entry : data.list_entries(CommittedData::Scope::Local)) {
      if (!is_open_mpi_key(entry.key)) continue;
      size_bytes += entry.key.size() + entry.bytes.size();
      if (size_bytes > kMaxSizePerRank) break;
      entry.flags = rank;
      entries.push_back(entry);
    }
  }
  return encode_entries(entries);
}

}  // namespace

std::optional<std::string> ContactFile::update_file(const CommitTable& commits,
                                                    const std::string& directory) {
  uint64_t commit_count = 0;
  for (const auto& [rank, data] : commits) commit_count += data.get_version().commit_index;
  if (std::exchange(commit_count_, commit_count) == commit_count) return path_;
  if (path_) ::unlink(path_->c_str());
  path_ = directory + "/contacts." + std::to_string(commit_count);
  const os::FileDescriptor file(
      ::open(path_->c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  const Bytes data = encode_contacts(commits);
  if (!file || os::write_fully(file.get(), as_string_view(data.get_span())) != 0) {
    ::unlink(path_->c_str());
    path_.reset();
  }
  return path_;
}

}  // namespace banyan::pmi
