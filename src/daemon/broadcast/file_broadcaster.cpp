#include "daemon/broadcast/file_broadcaster.hpp"

#include <fmt/format.h>

#include <deque>

#include "core/node.hpp"
#include "daemon/broadcast/file_copies.hpp"
#include "rank_abi/store_reader.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {
namespace {

constexpr Rank kSourceRank = 0;
constexpr size_t kMaxPendingRequestCount = 8;

// The NUL keeps it apart from every key of banyan_put.
std::string get_part_key(size_t file_index, uint64_t offset) {
  return fmt::format("file{}{}+{}", '\0', file_index, offset);
}

}  // namespace

class FileBroadcaster::Broadcast : public std::enable_shared_from_this<Broadcast> {
 public:
  Broadcast(Node& node, const Job& job, SpawnPool& pool, Completion completion)
      : node_(node), job_(job), pool_(pool), completion_(std::move(completion)) {}

  void start_transfer() {
    if (node_.store.find_job_store(job_.id) == nullptr) {
      report_error("cannot create the key-value store (check ulimit -f and ulimit -v)");
    } else if (job_.local_ranks.contains(kSourceRank)) {
      read_file(0);
    } else {
      enter_fence();
    }
  }

  void handle_part(const Bytes& part) {
    if (missing_parts_.empty() || !completion_) return;
    const auto [file_index, request] = missing_parts_.front();
    if (part.size() != request.size) {
      report_error(fmt::format("the launcher can no longer read '{}'", request.source_path));
      return;
    }
    missing_parts_.pop_front();
    --pending_request_count_;
    put_part(file_index, request.offset, part);
    request_parts();
  }

 private:
  struct MissingPart {
    uint32_t file_index = 0;
    wire::FilePartRequestT request;
  };

  // Returns a function that calls handler(Broadcast&, ...) unless the job has been removed.
  template <typename Handler>
  auto bind_weakly(Handler handler) {
    return [weak_self = weak_from_this(), handler](const auto&... arguments) {
      if (const auto self = weak_self.lock()) std::invoke(handler, *self, arguments...);
    };
  }

  void report_error(std::string_view reason) {
    if (!completion_) return;
    std::exchange(completion_, nullptr)(
        nullptr, LaunchError{kLaunchFailureStatus, fmt::format("--broadcast: {}", reason)});
  }

  void read_file(uint32_t file_index) {
    if (file_index == job_.spec.broadcast_files.size()) {
      request_parts();
      return;
    }
    pool_.submit_tasks(
        job_.id, {[file = *job_.spec.broadcast_files[file_index], file_index,
                   on_read = bind_weakly(&Broadcast::handle_file)](os::DescriptorSlots&) {
          return [=, parts = read_identical_file(file)] { on_read(file_index, parts); };
        }});
  }

  void handle_file(uint32_t file_index, const std::vector<Bytes>& parts) {
    const wire::BroadcastFileT& file = *job_.spec.broadcast_files[file_index];
    // The launcher of such a job may have exited.
    if (parts.empty() && file.size > 0 && node_.mesh.get_node_table().is_resident()) {
      report_error(
          fmt::format("on a resident tree, the node of rank 0 must have the launcher's '{}'",
                      file.source_path));
      return;
    }
    for (uint64_t offset = 0; offset < file.size; offset += os::kFilePartSize) {
      if (parts.empty()) {
        missing_parts_.push_back(
            {file_index,
             {.job_id = job_.id,
              .source_path = file.source_path,
              .offset = offset,
              .size = static_cast<uint32_t>(std::min(os::kFilePartSize, file.size - offset))}});
      } else {
        put_part(file_index, offset, parts[offset / os::kFilePartSize]);
      }
    }
    read_file(file_index + 1);
  }

  // If the store is full, the fence fails.
  void put_part(uint32_t file_index, uint64_t offset, const Bytes& part) {
    node_.store.put_value(job_.id, kSourceRank, get_part_key(file_index, offset), part.get_span());
  }

  void request_parts() {
    while (pending_request_count_ < std::min(missing_parts_.size(), kMaxPendingRequestCount)) {
      node_.mesh.send_frame(kRootNode, Channel::kMessage,
                            make_frame(missing_parts_[pending_request_count_++].request));
    }
    if (missing_parts_.empty()) enter_fence();
  }

  void enter_fence() {
    node_.fence.disable_streaming(job_.id);
    const Rank first_rank = *job_.local_ranks.find_next(0);
    for (const Rank rank : job_.local_ranks.to_vector()) {
      FenceCompletion completion = [](Status, const IndexSet&) {};
      if (rank == first_rank) completion = bind_weakly(&Broadcast::handle_outcome);
      node_.fence.enter_fence(job_.id, rank, job_.map.get_all_ranks(), std::move(completion));
    }
  }

  void handle_outcome(Status status, const IndexSet& /*lost_ranks*/) {
    node_.fence.restore_streaming(job_.id);
    if (status != Status::kOk) {
      report_error(status == Status::kLimitExceeded ? "the files exceed --store-limit"
                                                    : "a node was lost");
      return;
    }
    try {
      write_files();
    } catch (const std::runtime_error& error) {
      report_error(error.what());
    }
  }

  std::vector<FileContent> find_contents() const {
    const JobStore& store = *node_.store.find_job_store(job_.id);
    const uint8_t* segment = store.get_segment().get_memory().data();
    const StoreReader reader(segment, UINT32_MAX);
    std::vector<FileContent> contents;
    for (const auto& file : job_.spec.broadcast_files) {
      std::vector<Bytes> parts;
      for (uint64_t offset = 0; offset < file->size; offset += os::kFilePartSize) {
        const auto part = reader.find_value(kSourceRank, get_part_key(contents.size(), offset));
        if (part.data != nullptr) parts.push_back(store.get_bytes(part.data - segment, part.size));
      }
      contents.push_back({*file, std::move(parts)});
    }
    return contents;
  }

  void write_files() {
    uint64_t byte_count = 0;
    for (const auto& file : job_.spec.broadcast_files) byte_count += file->size;
    auto task = [directory = std::make_shared<Directory>(select_copy_directory(byte_count)),
                 contents = find_contents(),
                 on_written =
                     bind_weakly(&Broadcast::handle_files_written)](os::DescriptorSlots&) mutable {
      std::optional<std::string> reason;
      try {
        write_file_copies(directory->path, contents);
      } catch (const std::runtime_error& error) {
        reason = error.what();
      }
      // The directory and the segment must be released on the event loop's thread.
      return [on_written, reason, directory = std::move(directory),
              contents = std::move(contents)] { on_written(directory, reason); };
    };
    std::vector<SpawnPool::Task> tasks;
    tasks.emplace_back(std::move(task));
    pool_.submit_tasks(job_.id, std::move(tasks));
  }

  void handle_files_written(const std::shared_ptr<Directory>& directory,
                            const std::optional<std::string>& reason) {
    if (reason) {
      directory->owner.remove_files();
      report_error(*reason);
    } else {
      std::exchange(completion_, nullptr)(directory, std::nullopt);
    }
  }

  Node& node_;
  const Job& job_;
  SpawnPool& pool_;
  Completion completion_;
  std::deque<MissingPart> missing_parts_;
  size_t pending_request_count_ = 0;  // at the front of missing_parts_
};

FileBroadcaster::FileBroadcaster(Node& node) : node_(node) {
  node.job_table.add_observer(*this);
  node.mesh.get_dispatcher().add_handler<wire::FilePart>(
      [this](const Sender&, const wire::FilePart& part, const Frame& frame) {
        const auto entry = broadcasts_.find(part.job_id());
        if (entry != broadcasts_.end()) entry->second->handle_part(frame.payload);
      });
}

void FileBroadcaster::copy_files(const Job& job, SpawnPool& pool, Completion completion) {
  const auto broadcast = std::make_shared<Broadcast>(node_, job, pool, std::move(completion));
  broadcasts_[job.id] = broadcast;
  broadcast->start_transfer();
}

}  // namespace banyan
