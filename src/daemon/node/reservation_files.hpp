// Gives the script of each job that reserves slots a private file, from which its launchers learn
// the slots and how to reach the root. So steps need no tree file on a shared file system.
#pragma once

#include <map>

#include "core/mesh/mesh.hpp"
#include "daemon/ranks/rank_front_end.hpp"
#include "os/io/temporary_path.hpp"

namespace banyan {

class ReservationFiles : public RankFrontEnd, private JobObserver {
 public:
  ReservationFiles(const Mesh& mesh, JobTable& job_table, std::vector<uint8_t> key);

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) override;
  void detach_rank(JobId /*job_id*/, Rank /*rank*/) override {}

 private:
  struct File {
    explicit File(const std::string& path) : owner(path) {}

    os::TemporaryPath owner;
    os::FileDescriptor descriptor;  // launchers find it if a cleanup has removed the path
  };

  void on_job_removed(const Job& job) override { files_.erase(job.id); }

  const Mesh& mesh_;
  std::vector<uint8_t> key_;
  std::map<JobId, File> files_;
};

}  // namespace banyan
