#pragma once

#include "core/control/shutdown.hpp"
#include "core/coordinator/job_coordinator.hpp"
#include "core/fence/fence_coordinator.hpp"
#include "core/groups/group_coordinator.hpp"
#include "core/messaging/messenger.hpp"
#include "core/names/name_table.hpp"
#include "core/status/rank_collector.hpp"
#include "core/status/status_collector.hpp"

namespace banyan {

// The protocols on the root's main thread.
struct Root {
  Root(Mesh& mesh, JobCoordinator::Ports job_ports, Shutdown::Callbacks shutdown_callbacks)
      : job_table(kRootNode),
        control_tree(mesh),
        groups(control_tree, job_table, job_ports.get_host_name),
        names(control_tree, job_table),
        jobs(control_tree, job_table, std::move(job_ports)),
        fences(control_tree, job_table,
               [this](JobId job_id, std::string name) {
                 jobs.get_launcher_reporter().report_phase(job_id, wire::Phase::Fence,
                                                           std::move(name));
               }),
        messenger(mesh, job_table),
        status(control_tree, job_table, jobs),
        ranks(control_tree, job_table, jobs),
        shutdown(mesh, std::move(shutdown_callbacks)) {
    jobs.set_rank_describer(std::bind_front(&RankCollector::describe_job, &ranks));
  }

  // On a root that succeeds another, before the first frame is delivered. `on_recovered` runs once
  // this root is elected and has the records and jobs of its predecessors. A job may finish just
  // before that, after `on_records_restored`.
  void recover_state(std::function<void()> on_records_restored, std::function<void()> on_recovered);

  JobTable job_table;
  ControlTree control_tree;
  GroupCoordinator groups;
  NameTable names;
  JobCoordinator jobs;
  FenceCoordinator fences;
  Messenger messenger;
  StatusCollector status;
  RankCollector ranks;
  Shutdown shutdown;
};

}  // namespace banyan
