#include "queue_store/queue_directory.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "queue_store/file_names.hpp"
#include "queue_store/store_file.hpp"

namespace banyan {
namespace {

namespace fs = std::filesystem;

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
    return !parse_store_file_name(entry.path()) &&
           !entry.path().filename().string().starts_with(kTemporaryPrefix);
  });
}

QueueOwner QueueDirectory::find_owner() const {
  check_access();
  const std::vector<StoreFileName> names = list_store_files(path_, {"tree"});
  if (names.empty()) throw std::runtime_error(path_ + " has no file tree-N");
  return {read_store_file(names.back().path).queue_id,
          static_cast<uint32_t>(names.back().numbers.front())};
}

bool QueueDirectory::is_owned_by(const QueueOwner& owner, bool may_be_superseded) const {
  try {
    check_access();
    read_records(get_tree_path(owner.generation), owner);
    return may_be_superseded || !is_superseded(owner);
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
  revalidate_directory(path_);
  const std::string path = get_tree_path(owner.generation + 1);
  return fs::exists(path) && read_store_file(path).queue_id == owner.queue_id;
}

uint64_t QueueDirectory::compute_identity(const QueueOwner& owner) const {
  return compute_file_identity(get_tree_path(owner.generation));
}

// The store works without the record, so a failure does not undo the new owner.
void QueueDirectory::record_identity(const QueueOwner& owner) const try {
  create_store_file(
      fmt::format("{}/identity-{}-{}", path_, owner.generation, compute_identity(owner)),
      owner.queue_id, /*records=*/"", IfExists::kReplace);
} catch (const std::runtime_error&) {
  return;
}

std::optional<bool> QueueDirectory::is_original(const QueueOwner& owner) const {
  const uint32_t generation = find_tree_generation(owner);
  std::optional<bool> has_match;
  for (const StoreFileName& name : list_store_files(path_, {"identity"})) {
    if (name.numbers.front() != generation) continue;
    if (name.numbers.back() == compute_identity({owner.queue_id, generation})) return true;
    has_match = false;
  }
  return has_match;
}

bool QueueDirectory::is_outdated_copy_of(const QueueDirectory& original,
                                         const QueueOwner& owner) const {
  if (!original.is_owned_by(owner, /*may_be_superseded=*/true)) return false;
  const auto files = list_store_files(path_, {"jobs", "final"});
  const auto original_files = list_store_files(original.path_, {"jobs", "final"});
  if (files.empty() || original_files.empty()) return false;
  const StoreFileName& name = files.back();
  const StoreFileName& original_name = original_files.back();
  if (name.numbers != original_name.numbers) return name.numbers < original_name.numbers;
  if (fs::equivalent(name.path, original_name.path)) return false;
  // A backup may replace a damaged original.
  const StoreFileContent original_content = read_damaged_store_file(original_name.path);
  return original_content.damage.empty() &&
         !std::ranges::equal(read_records(name.path, owner).get_span(),
                             original_content.records.get_span());
}

std::string QueueDirectory::read_tree_file(const QueueOwner& owner) const {
  return read_only_record<wire::StoredTreeT>(get_tree_path(owner.generation), owner).tree_file;
}

bool QueueDirectory::is_stopped(const QueueOwner& owner) const {
  return fs::exists(get_stop_path(owner.generation));
}

uint32_t QueueDirectory::find_tree_generation(const QueueOwner& owner) const {
  const QueueOwner previous_owner{owner.queue_id, owner.generation - 1};
  const bool is_claim = fs::exists(get_tree_path(previous_owner.generation)) &&
                        read_tree_file(previous_owner) == read_tree_file(owner);
  return is_claim ? previous_owner.generation : owner.generation;
}

StoredQueue QueueDirectory::read_queue(const QueueOwner& owner) const {
  const std::vector<StoreFileName> snapshots = list_store_files(path_, {"jobs", "final"});
  if (snapshots.empty()) throw std::runtime_error(path_ + " is incomplete: it has no file jobs-*");
  StoredQueue queue = read_jobs(snapshots.back().path, owner);
  // The generation, term and last order that `queue` covers.
  std::vector<uint64_t> position = snapshots.back().numbers;
  position.insert(position.end(), {queue.last_order, UINT64_MAX});
  // Those of an earlier tree, whose successor has stored nothing.
  if (position.front() != find_tree_generation(owner)) queue.dead_nodes = {};
  // A plain stop has ended all jobs up to its generation.
  uint64_t discarded_generation = 0;
  for (const StoreFileName& name : list_store_files(path_, {"stop"})) {
    if (read_only_record<wire::StoredStopT>(name.path, owner).keeps_queue) continue;
    discarded_generation = name.numbers.front();
  }
  if (position.front() <= discarded_generation) {
    std::erase_if(queue.jobs, [](const auto& job) { return job.second.spec != nullptr; });
  }
  for (const StoreFileName& name : list_store_files(path_, {"submission"})) {
    if (name.numbers <= position || name.numbers.front() <= discarded_generation) continue;
    queue.append_jobs(read_jobs(name.path, owner));
  }
  return queue;
}

StoredOutcomes QueueDirectory::find_outcomes(const std::set<JobId>& job_ids) const {
  const QueueOwner owner = find_owner();
  std::vector<StoreFileName> names = list_store_files(path_, {"results"});
  if (const auto jobs = list_store_files(path_, {"jobs", "final"}); !jobs.empty()) {
    names.push_back(jobs.back());
  }
  StoredOutcomes outcomes;
  for (const StoreFileName& name : names) {
    visit_records(read_records(name.path, owner), [&](const Frame& record) {
      collect_outcomes(
          record, [&](JobId job_id) { return job_ids.contains(job_id); }, outcomes);
    });
  }
  return outcomes;
}

// The set-group-ID bit, which a project's quota may require, is inherited and stays.
void QueueDirectory::create_directory() const {
  if (::mkdir(path_.c_str(), S_IRWXU) == 0) {
    // Only after an unusual umask, because it clears that bit for a user outside the group.
    if ((fs::status(path_).permissions() & fs::perms::owner_all) != fs::perms::owner_all) {
      fs::permissions(path_, fs::perms::owner_all, fs::perm_options::add);
    }
    sync_directory(fs::absolute(path_).parent_path());
  } else if (errno != EEXIST) {
    throw std::system_error(errno, std::generic_category(), path_);
  }
  check_access();
}

void QueueDirectory::write_tree_file(const QueueOwner& owner, const std::string& tree_file,
                                     IfExists if_exists) const {
  create_store_file(get_tree_path(owner.generation), owner.queue_id,
                    encode_record(make_frame(wire::StoredTreeT{.tree_file = tree_file})),
                    if_exists);
}

void QueueDirectory::remove_temporary_files() const {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (entry.path().filename().string().starts_with(kTemporaryPrefix)) {
      ::unlink(entry.path().c_str());
    }
  }
}

void QueueDirectory::add_owner(const QueueOwner& owner, const std::string& tree_file) const {
  if (owner.generation == 1) {
    create_directory();
    // A store that has an owner always has a snapshot: the empty one precedes the first owner, and
    // a writer removes a snapshot only after it has synced a later one.
    create_store_file(path_ + "/jobs-0-0", owner.queue_id, /*records=*/"", IfExists::kFail);
  } else if (!is_owned_by({owner.queue_id, owner.generation - 1}, /*may_be_superseded=*/true)) {
    throw std::runtime_error(path_ + " has been replaced or removed since this command read it");
  }
  write_tree_file(owner, tree_file, IfExists::kFail);
  record_identity(owner);
  remove_temporary_files();
}

QueueOwner QueueDirectory::claim_queue(const QueueOwner& owner) const {
  if (find_tree_generation(owner) != owner.generation) return owner;
  const QueueOwner claim{owner.queue_id, owner.generation + 1};
  const std::string tree_file = read_tree_file(owner);
  try {
    write_tree_file(claim, tree_file, IfExists::kFail);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::file_exists || read_tree_file(claim) != tree_file) throw;
  }
  return claim;
}

void QueueDirectory::restore_owner(const QueueOwner& owner, const std::string& tree_file) const {
  create_directory();
  if (!list_store_files(path_, {"tree"}).empty()) {
    const QueueOwner last_owner = find_owner();
    if (last_owner.queue_id != owner.queue_id || last_owner.generation >= owner.generation) return;
  }
  write_tree_file(owner, tree_file, IfExists::kFail);
  record_identity(owner);
}

void QueueDirectory::add_stop(const QueueOwner& owner, bool keeps_queue) const {
  check_owner(owner);
  if (is_stopped(owner)) return;
  create_store_file(get_stop_path(owner.generation), owner.queue_id,
                    encode_record(make_frame(wire::StoredStopT{.keeps_queue = keeps_queue})),
                    IfExists::kFail);
  remove_temporary_files();  // a writer that was killed may have left environments in one
}

void QueueDirectory::rewrite_tree_files(
    const QueueOwner& owner, const std::function<std::string(const std::string&)>& convert) const {
  for (const StoreFileName& name : list_store_files(path_, {"tree"})) {
    if (name.numbers.front() > owner.generation) return;
    const QueueOwner file_owner{owner.queue_id, static_cast<uint32_t>(name.numbers.front())};
    const std::string tree_file = read_tree_file(file_owner);
    const std::string new_tree_file = convert(tree_file);
    if (new_tree_file != tree_file) write_tree_file(file_owner, new_tree_file, IfExists::kReplace);
  }
}

void QueueDirectory::add_final_jobs(const QueueOwner& owner, uint32_t term,
                                    std::string_view records) const {
  check_owner(owner);
  create_store_file(fmt::format("{}/final-{}-{}", path_, owner.generation, term), owner.queue_id,
                    records, IfExists::kReplace);
}

}  // namespace banyan
