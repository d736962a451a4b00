#include "queue_store/queue_directory.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>

#include "queue_store/store_file.hpp"

namespace banyan {
namespace {

namespace fs = std::filesystem;

// KIND-NUMBER-NUMBER...: the generation, and then as far as the kind has them the root's term, the
// last order, and the submission id.
struct FileName {
  std::string kind;
  std::vector<uint64_t> numbers;
  std::string path;
};

// A final snapshot follows the jobs file of the same root.
const std::map<std::string, size_t> kNumberCounts{{"tree", 1},  {"stop", 1},    {"jobs", 2},
                                                  {"final", 2}, {"results", 2}, {"submission", 4}};

std::optional<FileName> parse_file_name(const fs::path& path) {
  const std::string text = path.filename();
  FileName name{.kind = text.substr(0, text.find('-')), .path = path};
  const char* const end = text.data() + text.size();
  for (const char* position = text.data() + name.kind.size(); position != end;) {
    const auto result = std::from_chars(position + 1, end, name.numbers.emplace_back());
    if (*position != '-' || result.ec != std::errc{}) return std::nullopt;
    position = result.ptr;
  }
  const auto count = kNumberCounts.find(name.kind);
  if (count == kNumberCounts.end() || count->second != name.numbers.size()) return std::nullopt;
  return name;
}

// In ascending order of their numbers.
std::vector<FileName> list_files(const std::string& directory,
                                 const std::set<std::string_view>& kinds) {
  std::vector<FileName> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    auto name = parse_file_name(entry.path());
    if (name && kinds.contains(name->kind)) names.push_back(std::move(*name));
  }
  std::ranges::sort(names, {}, [](const FileName& name) {
    return std::pair(name.numbers, name.kind == "final");
  });
  return names;
}

Bytes read_records(const std::string& path, const QueueOwner& owner) {
  StoreFileContent content = read_store_file(path);
  if (content.queue_id == owner.queue_id) return std::move(content.records);
  throw std::runtime_error(fmt::format("{} belongs to another queue: {:016x}, not {:016x}", path,
                                       content.queue_id, owner.queue_id));
}

StoredQueue read_jobs(const std::string& path, const QueueOwner& owner) {
  const Bytes records = read_records(path, owner);
  StoredQueue queue;
  try {
    queue.add_records(records);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
  return queue;
}

template <typename Message>
Message read_only_record(const std::string& path, const QueueOwner& owner) {
  auto message = unpack_header<Message>(decode_frame(read_records(path, owner)).value_or(Frame{}));
  if (!message) throw std::runtime_error(path + " has a record of the wrong type");
  return std::move(*message);
}

std::string encode_record(const Frame& frame) {
  std::string record;
  append_record(record, frame);
  return record;
}

}  // namespace

std::string QueueDirectory::get_tree_path(uint32_t generation) const {
  return fmt::format("{}/tree-{}", path_, generation);
}

std::string QueueDirectory::get_stop_path(uint32_t generation) const {
  return fmt::format("{}/stop-{}", path_, generation);
}

bool QueueDirectory::exists() const {
  std::error_code error;
  return fs::exists(fs::symlink_status(path_, error));
}

void QueueDirectory::check_access() const {
  struct stat status {};
  if (::lstat(path_.c_str(), &status) != 0) {
    throw std::system_error(errno, std::generic_category(), path_);
  }
  if (!S_ISDIR(status.st_mode)) throw std::runtime_error(path_ + " is not a directory");
  if (status.st_uid != ::geteuid()) throw std::runtime_error(path_ + " belongs to another user");
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) == 0) return;
  throw std::runtime_error(
      fmt::format("the permissions {:04o} of {} give group or others access; run chmod 700",
                  status.st_mode & ALLPERMS, path_));
}

bool QueueDirectory::has_foreign_entries() const {
  return std::ranges::any_of(fs::directory_iterator(path_), [](const fs::directory_entry& entry) {
    return !parse_file_name(entry.path()) &&
           !entry.path().filename().string().starts_with(kTemporaryPrefix);
  });
}

QueueOwner QueueDirectory::find_owner() const {
  check_access();
  const std::vector<FileName> names = list_files(path_, {"tree"});
  if (names.empty()) throw std::runtime_error(path_ + " has no file tree-N");
  return {read_store_file(names.back().path).queue_id,
          static_cast<uint32_t>(names.back().numbers.front())};
}

bool QueueDirectory::is_owned_by(const QueueOwner& owner) const {
  try {
    check_owner(owner);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void QueueDirectory::check_owner(const QueueOwner& owner) const {
  check_access();
  read_records(get_tree_path(owner.generation), owner);
  if (is_superseded(owner)) throw std::runtime_error("another tree has resumed " + path_);
}

bool QueueDirectory::is_superseded(const QueueOwner& owner) const {
  const std::string path = get_tree_path(owner.generation + 1);
  return ::access(path.c_str(), F_OK) == 0 && read_store_file(path).queue_id == owner.queue_id;
}

std::string QueueDirectory::read_tree_file(const QueueOwner& owner) const {
  return read_only_record<wire::StoredTreeT>(get_tree_path(owner.generation), owner).tree_file;
}

bool QueueDirectory::is_stopped(const QueueOwner& owner) const {
  return fs::exists(get_stop_path(owner.generation));
}

StoredQueue QueueDirectory::read_queue(const QueueOwner& owner) const {
  const std::vector<FileName> snapshots = list_files(path_, {"jobs", "final"});
  if (snapshots.empty()) throw std::runtime_error(path_ + " is incomplete: it has no file jobs-*");
  StoredQueue queue = read_jobs(snapshots.back().path, owner);
  // The generation, term and last order that `queue` covers.
  std::vector<uint64_t> position = snapshots.back().numbers;
  position.insert(position.end(), {queue.last_order, UINT64_MAX});
  // Those of an earlier tree, whose successor has stored nothing.
  if (position.front() != owner.generation) queue.dead_nodes = {};
  // A plain stop has ended all jobs up to its generation.
  uint64_t discarded_generation = 0;
  for (const FileName& name : list_files(path_, {"stop"})) {
    if (read_only_record<wire::StoredStopT>(name.path, owner).keeps_queue) continue;
    discarded_generation = name.numbers.front();
  }
  if (position.front() <= discarded_generation) {
    std::erase_if(queue.jobs, [](const auto& job) { return job.second.spec != nullptr; });
  }
  for (const FileName& name : list_files(path_, {"submission"})) {
    if (name.numbers <= position || name.numbers.front() <= discarded_generation) continue;
    queue.append_jobs(read_jobs(name.path, owner));
  }
  return queue;
}

StoredOutcomes QueueDirectory::find_outcomes(const std::set<JobId>& job_ids) const {
  const QueueOwner owner = find_owner();
  std::vector<FileName> names = list_files(path_, {"results"});
  if (const auto jobs = list_files(path_, {"jobs", "final"}); !jobs.empty()) {
    names.push_back(jobs.back());
  }
  StoredOutcomes outcomes;
  for (const FileName& name : names) {
    visit_records(read_records(name.path, owner), [&](const Frame& record) {
      collect_outcomes(
          record, [&](JobId job_id) { return job_ids.contains(job_id); }, outcomes);
    });
  }
  return outcomes;
}

void QueueDirectory::add_owner(const QueueOwner& owner, const std::string& tree_file) const {
  if (::mkdir(path_.c_str(), S_IRWXU) == 0) {
    ::chmod(path_.c_str(), S_IRWXU);  // whatever the umask is
    sync_directory(fs::absolute(path_).parent_path());
  }
  check_access();
  // A store that has an owner always has a snapshot: the empty one precedes the first owner, and a
  // root removes a snapshot only after it has synced a later one.
  if (owner.generation == 1) {
    create_store_file(path_ + "/jobs-0-0", owner.queue_id, /*records=*/"", IfExists::kFail);
  }
  create_store_file(get_tree_path(owner.generation), owner.queue_id,
                    encode_record(make_frame(wire::StoredTreeT{.tree_file = tree_file})),
                    IfExists::kFail);
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (entry.path().filename().string().starts_with(kTemporaryPrefix)) {
      ::unlink(entry.path().c_str());
    }
  }
}

void QueueDirectory::add_stop(const QueueOwner& owner, bool keeps_queue) const {
  check_owner(owner);
  create_store_file(get_stop_path(owner.generation), owner.queue_id,
                    encode_record(make_frame(wire::StoredStopT{.keeps_queue = keeps_queue})),
                    IfExists::kFail);
}

void QueueDirectory::add_submission(const QueueOwner& owner, uint32_t term, uint64_t last_order,
                                    uint64_t submission_id, std::string_view records) const {
  check_owner(owner);
  create_store_file(fmt::format("{}/submission-{}-{}-{}-{}", path_, owner.generation, term,
                                last_order, submission_id),
                    owner.queue_id, records, IfExists::kReplace);
  check_owner(owner);  // a resume may have read the directory meanwhile
}

void QueueDirectory::add_final_jobs(const QueueOwner& owner, uint32_t term,
                                    std::string_view records) const {
  check_owner(owner);
  create_store_file(fmt::format("{}/final-{}-{}", path_, owner.generation, term), owner.queue_id,
                    records, IfExists::kReplace);
}

void QueueFileWriter::write_update(const QueueDirectory& directory, const QueueUpdate& update) {
  const auto get_path = [&](std::string_view kind) {
    return fmt::format("{}/{}-{}-{}", directory.get_path(), kind, owner_.generation, term_);
  };
  if (update.is_snapshot) directory.check_owner(owner_);
  append_results(get_path("results"), update);
  if (!update.is_snapshot) {
    jobs_size_bytes_ = append_to_store_file(get_path("jobs"), owner_.queue_id, jobs_size_bytes_,
                                            update.job_records, Sync::kNow);
    return;
  }
  jobs_size_bytes_ =
      create_store_file(get_path("jobs"), owner_.queue_id, update.job_records, IfExists::kReplace);
  remove_obsolete_files(directory);
}

// The jobs file has a result until the next snapshot, so only that must wait for a sync.
void QueueFileWriter::append_results(const std::string& path, const QueueUpdate& update) {
  if (update.is_snapshot && !fs::exists(path)) results_size_bytes_ = 0;
  if (results_size_bytes_ == 0) {
    if (update.result_records.empty()) return;
    results_size_bytes_ =
        create_store_file(path, owner_.queue_id, update.result_records, IfExists::kReplace);
  } else if (update.is_snapshot || !update.result_records.empty()) {
    results_size_bytes_ =
        append_to_store_file(path, owner_.queue_id, results_size_bytes_, update.result_records,
                             update.is_snapshot ? Sync::kNow : Sync::kLater);
  }
}

// The snapshot has all that the earlier roots had confirmed.
void QueueFileWriter::remove_obsolete_files(const QueueDirectory& directory) const {
  const std::vector<uint64_t> position{owner_.generation, term_};
  for (const FileName& name : list_files(directory.get_path(), {"jobs", "final", "submission"})) {
    if (name.numbers < position) ::unlink(name.path.c_str());
  }
}

}  // namespace banyan
