#include "cli/resident/queue_takeover.hpp"

#include <filesystem>

#include "cli/resident/event_log.hpp"
#include "cli/resident/store_process.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "os/io/random.hpp"

namespace banyan::cli {
namespace {

constexpr uint32_t kFirstGeneration = 1;

// What a new queue must not destroy, if the store has any such thing.
std::optional<std::string> describe_remaining_content(const QueueDirectory& directory) {
  try {
    if (directory.has_foreign_entries()) return "files that are not banyan's";
    if (std::filesystem::is_empty(directory.get_path())) return std::nullopt;
    const size_t count = directory.read_queue(directory.find_owner()).count_unfinished_jobs();
    if (count == 0) return std::nullopt;
    return fmt::format("{} unfinished job(s) of an earlier tree", count);
  } catch (const std::runtime_error& error) {
    return fmt::format("an unreadable queue ({})", error.what());
  }
}

// A resume takes the results that the store lacks from the log beside it.
void copy_event_log(const std::string& tree_path, const std::string& other_tree_path) {
  const std::string other_log_path = get_event_log_path(other_tree_path);
  const std::string lines =
      os::read_log_file(get_event_log_path(tree_path), {.omits_untrusted_files = true});
  if (lines.empty()) return;
  if (os::append_to_log_file(other_log_path, lines, /*may_create=*/true) != lines.size() ||
      os::sync_log_file(other_log_path) != 0) {
    print_diagnostic("banyan: cannot copy the event log to {}\n", other_log_path);
  }
}

}  // namespace

QueueTakeover::QueueTakeover(std::string tree_path, std::optional<ResumedQueue> resumed,
                             wire::TreeSpecT& spec)
    : tree_path_(std::move(tree_path)),
      directory_(tree_path_),
      owner_{os::generate_random_id(), kFirstGeneration},
      spawn_method_(spec.options->spawn_method) {
  if (resumed) {
    owner_ = {resumed->previous_owner.queue_id, resumed->previous_owner.generation + 1};
    stale_incarnation_ = resumed->stale_incarnation;
    spec.resumed_records.assign(resumed->records.begin(), resumed->records.end());
  } else if (directory_.exists()) {
    try {
      directory_.check_access();
    } catch (const std::runtime_error& error) {
      throw UsageError("cannot store the queue: {}; or choose another --tree path", error.what());
    }
  }
  spec.queue_id = owner_.queue_id;
  spec.queue_generation = owner_.generation;
}

// Of concurrent commands only one proceeds: for a new queue the one that creates the tree file, and
// for a resumed one the one that adds the generation. No resumed job starts before both exist.
void QueueTakeover::publish_tree(const TreeFile& tree,
                                 const std::function<void()>& on_created) const {
  const auto complete_start = [&] {
    if (on_created) on_created();
    // Every root of a tree of local nodes is on this host.
    if (spawn_method_ != wire::SpawnMethod::Local && spawn_method_ != wire::SpawnMethod::Fork) {
      fork_store_process(tree, owner_);
    }
  };
  if (owner_.generation == kFirstGeneration) {
    create_tree_file(tree_path_, tree, [&] {
      replace_store(tree);
      complete_start();
    });
    return;
  }
  try {
    directory_.add_owner(owner_, format_tree_file(tree));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::file_exists) throw;
    throw std::runtime_error("another banyan start has resumed " + directory_.get_path());
  }
  if (stale_incarnation_ && holds_tree(tree_path_, *stale_incarnation_)) {
    std::filesystem::remove(tree_path_);
  }
  create_tree_file(tree_path_, tree, complete_start);
}

void QueueTakeover::replace_store(const TreeFile& tree) const {
  try {
    const auto content =
        directory_.exists() ? describe_remaining_content(directory_) : std::nullopt;
    if (content) {
      const std::string other_tree_path = fmt::format("{}.{:016x}", tree_path_, owner_.queue_id);
      const QueueDirectory other_directory(other_tree_path);
      copy_event_log(tree_path_, other_tree_path);
      std::filesystem::rename(directory_.get_path(), other_directory.get_path());
      print_diagnostic("banyan: {} had {}, and is now {}, for `start --tree {} --resume`\n",
                       directory_.get_path(), *content, other_directory.get_path(),
                       other_tree_path);
    } else {
      std::filesystem::remove_all(directory_.get_path());
    }
    directory_.add_owner(owner_, format_tree_file(tree));
  } catch (const std::runtime_error& error) {
    print_diagnostic("banyan: no detached job starts until the tree has a queue store: {}\n",
                     error.what());
  }
}

}  // namespace banyan::cli
