#pragma once

#include "core/children/child_job_requester.hpp"
#include "core/control/shutdown.hpp"
#include "core/fence/fence_participant.hpp"
#include "core/groups/group_fences.hpp"
#include "core/job/job_runner.hpp"
#include "core/messaging/messenger.hpp"
#include "core/names/name_client.hpp"
#include "core/store/store.hpp"

namespace banyan {

// The protocols on a compute node's main thread.
struct Node {
  struct Ports {
    SegmentFactory create_segment;
    size_t store_limit_bytes = SIZE_MAX;  // for all jobs together
    Transport* backup_transport = nullptr;
    StatisticsSource get_statistics;
    std::function<void()> wait_for_lease;
    Shutdown::Callbacks shutdown;
  };

  Node(Mesh& mesh, Ports ports)
      : mesh(mesh),
        wait_for_lease(std::move(ports.wait_for_lease)),
        job_table(mesh.get_self()),
        control_tree(mesh),
        job_runner(control_tree, job_table, std::move(ports.get_statistics)),
        child_jobs(control_tree, job_table),
        store(mesh, job_table, std::move(ports.create_segment), ports.store_limit_bytes),
        fence(
            control_tree, job_table, store,
            [this](JobId job_id, const IndexSet& ranks) {
              return job_runner.poll_ranks(job_id, ranks);
            },
            ports.backup_transport),
        messenger(mesh, job_table),
        shutdown(mesh, std::move(ports.shutdown)) {
    control_tree.announcer.get_dispatcher().add_handler<wire::ReleaseStoreT>(
        [this](const wire::ReleaseStoreT& request) { job_table.release_store(request.job_id); });
  }

  Mesh& mesh;
  // Precedes every result for a rank. Blocks while the root may have declared this node dead, and
  // never returns if it has.
  std::function<void()> wait_for_lease;
  JobTable job_table;
  ControlTree control_tree;
  JobRunner job_runner;
  ChildJobRequester child_jobs;
  Store store;
  FenceParticipant fence;
  Messenger messenger;
  Shutdown shutdown;
  RemoteJobs remote_jobs{control_tree, job_table};
  GroupFences group_fences{control_tree, job_table,
                           store,        fence,
                           remote_jobs,  std::bind_front(&JobRunner::poll_ranks, &job_runner)};
  NameClient names{control_tree, job_table};
};

}  // namespace banyan
