// The queue store's disk, and the `banyan-store` of the launch host.
#pragma once

#include "core/stored_queue/stored_queue.hpp"
#include "simulation/admission/processes.hpp"

namespace banyan::simulation::admission {

// Mirrors queue_store/queue_file_writer.cpp. A write reaches the disk when it completes.
class SimulatedStore {
 public:
  // Returns false for an append to a file that a later snapshot has removed.
  bool write_update(uint32_t generation, const QueueUpdate& update);
  StoredQueue read_queue() const;

 private:
  std::map<std::pair<uint32_t, uint64_t>, std::string>
      job_records_;  // by generation and file number
  std::string result_records_;
};

// Mirrors cli/resident/store_process.cpp.
class StoreProcess {
 public:
  StoreProcess(test::SimulatedProcess& process, const NodeTable& table,
               QueueWriterSet::WriteFunction write_update);

 private:
  void handle_frame(const Frame& frame);

  test::SimulatedProcess& process_;
  QueueWriterSet::WriteFunction write_update_;
  RootConnection connection_;
  uint32_t link_count_ = 0;
};

}  // namespace banyan::simulation::admission
