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
  void on_job_removed(const Job& job) override { files_.erase(job.id); }

  const Mesh& mesh_;
  std::vector<uint8_t> key_;
  std::map<JobId, os::TemporaryPath> files_;
};

}  // namespace banyan
