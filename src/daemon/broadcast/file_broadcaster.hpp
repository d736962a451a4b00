// Brings the files of --broadcast to a job's nodes, while they prepare the job:
//
//   1. Each node reads an equal share of the files' parts. If it has no file with the launcher's
//      checksums, it gets that share from the launcher with FilePartRequests.
//   2. It puts the parts as values, and enters a fence for its ranks.
//   3. It writes the files from its store to a private directory, and checks them.
#pragma once

#include <map>

#include "core/job/rank_host.hpp"
#include "daemon/spawn_pool.hpp"
#include "os/io/temporary_path.hpp"

namespace banyan {

struct Node;

class FileBroadcaster : private JobObserver {
 public:
  // The files are removed with this object.
  struct Directory {
    explicit Directory(const std::string& path) : path(path), owner(path) {}

    std::string path;
    os::TemporaryPath owner;
  };
  // Gets the directory or an error. May run inline. Never runs after the job's removal.
  using Completion =
      std::function<void(std::shared_ptr<Directory>, const std::optional<LaunchError>&)>;

  explicit FileBroadcaster(Node& node);

  // `pool` must outlive the job.
  void copy_files(const Job& job, SpawnPool& pool, Completion completion);

 private:
  class Broadcast;

  void on_job_removed(const Job& job) override { broadcasts_.erase(job.id); }

  Node& node_;
  std::map<JobId, std::shared_ptr<Broadcast>> broadcasts_;
};

}  // namespace banyan
