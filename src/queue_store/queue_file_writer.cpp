#include "queue_store/queue_file_writer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "os/io/io.hpp"
#include "queue_store/file_names.hpp"

namespace banyan {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTreeFileSizeBytes = size_t{16} << 20;

void add_outcomes(const Bytes& records, StoredOutcomes& outcomes) {
  visit_records(records, [&](const Frame& record) {
    collect_outcomes(
        record, [](JobId) { return true; }, outcomes);
  });
}

void erase_outcomes(const Bytes& records, StoredOutcomes& outcomes) {
  visit_records(records, [&](const Frame& record) {
    const auto* results = get_header<wire::StoredResults>(record);
    if (results == nullptr || results->statuses() == nullptr) return;
    for (const wire::StoredStatus* status : *results->statuses()) outcomes.erase(status->job_id());
  });
}

std::string encode_outcomes(const StoredOutcomes& outcomes) {
  std::string records;
  wire::StoredResultsT results;
  for (const auto& [job_id, outcome] : outcomes) append_result(job_id, outcome, results, records);
  flush_results(results, records);
  return records;
}

}  // namespace

QueueFileWriter::QueueFileWriter(QueueOwner owner, ByteSpan tree_key, Location location)
    : owner_(owner),
      key_text_(fmt::format("{:02x}", fmt::join(tree_key, ""))),
      is_path_trusted_(location == Location::kStoreHost) {}

QueueWriteResult QueueFileWriter::write_update(const std::string& tree_path,
                                               const QueueUpdate& update) {
  const QueueDirectory directory(tree_path);
  QueueWriteResult result;
  try {
    result.is_superseded = directory.exists() && directory.is_superseded(owner_);
    if (!result.is_superseded) {
      result.store_identity = verify_store(tree_path, update);
      write_files(directory.get_path(), update);
      // A resume reads the queue after its claim, so it has every update that passes this.
      result.is_superseded = directory.is_superseded(owner_);
    }
    if (!result.is_superseded) return result;
    result.failure = "another tree has resumed " + directory.get_path();
  } catch (const std::system_error& error) {
    result.failure = error.what();
    result.error_number = error.code().value();
  } catch (const std::exception& error) {
    result.failure = error.what();
  }
  jobs_file_.reset();
  results_file_.reset();
  return result;
}

uint64_t QueueFileWriter::verify_store(const std::string& tree_path, const QueueUpdate& update) {
  const QueueDirectory directory(tree_path);
  if (update.is_snapshot && is_path_trusted_ &&
      !fs::exists(directory.get_tree_path(owner_.generation)) && fs::exists(tree_path)) {
    const std::string tree_file = os::read_private_file(tree_path, kMaxTreeFileSizeBytes);
    if (tree_file.find(key_text_) != std::string::npos) directory.restore_owner(owner_, tree_file);
  }
  const uint64_t identity = directory.compute_identity(owner_);
  if (!is_path_trusted_ && update.store_identity != 0 && identity != update.store_identity) {
    throw std::runtime_error(directory.get_path() + " is only a copy of the queue store");
  }
  if (update.is_snapshot || identity != verified_identity_) directory.check_owner(owner_);
  verified_identity_ = identity;
  is_path_trusted_ = true;
  return identity;
}

void QueueFileWriter::write_files(const std::string& directory, const QueueUpdate& update) {
  if (jobs_file_ && update.file_number == file_number_) {
    append_results(directory, update);
  } else if (update.is_snapshot) {
    recover_results(directory, update);
  } else {
    throw std::runtime_error("the writer has no snapshot to append to");
  }
  file_number_ = update.file_number;
  const std::string name = fmt::format("jobs-{}-{}", owner_.generation, file_number_);
  const std::string path = fmt::format("{}/{}", directory, name);
  FileVersion version = jobs_file_.value_or(File{}).version;
  if (update.is_snapshot) {
    version = create_store_file(path, owner_.queue_id, update.job_records, IfExists::kReplace);
  } else if (!update.job_records.empty()) {
    version = append_to_store_file(path, owner_.queue_id, version, update.job_records, Sync::kNow);
  }
  check_file_version(path, version);
  jobs_file_ = {name, version};
  if (!update.is_snapshot) return;
  // The snapshot has all that the earlier writers had confirmed.
  const std::vector<uint64_t> position{owner_.generation, file_number_};
  for (const StoreFileName& other : list_store_files(directory, {"jobs", "final", "submission"})) {
    if (other.numbers < position) ::unlink(other.path.c_str());
  }
}

// The jobs file has a result until the next snapshot, so only that must wait for a sync.
void QueueFileWriter::append_results(const std::string& directory, const QueueUpdate& update) {
  if (!results_file_) {
    create_results_file(directory, update.file_number, update.result_records);
  } else if (update.is_snapshot || !update.result_records.empty()) {
    results_file_->version =
        append_to_store_file(fmt::format("{}/{}", directory, results_file_->name), owner_.queue_id,
                             results_file_->version, update.result_records,
                             update.is_snapshot ? Sync::kNow : Sync::kLater);
  }
}

void QueueFileWriter::create_results_file(const std::string& directory, uint64_t file_number,
                                          std::string_view records) {
  if (records.empty()) return;
  for (const StoreFileName& name : list_store_files(directory, {"results"})) {
    if (name.numbers.front() != owner_.generation) continue;
    file_number = std::max(file_number, name.numbers.back() + 1);
  }
  const std::string name = fmt::format("results-{}-{}", owner_.generation, file_number);
  results_file_ = {name, create_store_file(fmt::format("{}/{}", directory, name), owner_.queue_id,
                                           records, IfExists::kFail)};
  last_results_name_ = name;
}

// Creates a file with the results that no file has synced, so a repeated attempt adds nothing.
void QueueFileWriter::recover_results(const std::string& directory, const QueueUpdate& update) {
  results_file_.reset();
  StoredOutcomes outcomes;
  add_outcomes(Bytes::copy_from(as_byte_span(update.result_records)), outcomes);
  // The snapshot replaces this file, and omits the jobs that the root has forgotten.
  if (const auto names = list_store_files(directory, {"jobs", "final"}); !names.empty()) {
    const StoreFileContent content = read_damaged_store_file(names.back().path);
    if (content.queue_id == owner_.queue_id) add_outcomes(content.records, outcomes);
  }
  // A resume refuses a damaged file, so this writer's own is replaced.
  std::string damaged_path;
  if (const std::string path = fmt::format("{}/{}", directory, last_results_name_);
      fs::is_regular_file(path)) {
    const StoreFileContent content = read_damaged_store_file(path);
    if (content.queue_id == owner_.queue_id) add_outcomes(content.records, outcomes);
    if (!content.damage.empty()) damaged_path = path;
  }
  for (const StoreFileName& name : list_store_files(directory, {"results"})) {
    if (outcomes.empty()) break;
    if (name.path == damaged_path) continue;
    const StoreFileContent content = read_damaged_store_file(name.path);
    if (content.queue_id == owner_.queue_id) erase_outcomes(content.synced_records, outcomes);
  }
  create_results_file(directory, update.file_number, encode_outcomes(outcomes));
  if (!damaged_path.empty()) fs::remove(damaged_path);
}

}  // namespace banyan
