#include <fmt/format.h>

#include <list>
#include <set>

#include "cli/resident/commands.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/status/status_output.hpp"
#include "core/base/version.hpp"
#include "core/job/rank_host.hpp"
#include "net/local/frame_stream.hpp"
#include "net/local/status_socket.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::seconds kLocalRootTimeout{6};

using RankRequest = std::optional<wire::RankStatusRequestT>;

// One root's answers, which arrive in either order.
struct PendingSnapshot {
  // Returns whether the snapshot is complete.
  bool add_frame(const Frame& frame) {
    if (auto status = unpack_header<wire::TreeStatusT>(frame)) {
      snapshot.status = std::move(*status);
      for (wire::JobStatusT& job : excess_jobs) {
        snapshot.status.jobs.push_back(std::make_unique<wire::JobStatusT>(std::move(job)));
      }
      needs_status = false;
    } else if (auto job = unpack_header<wire::JobStatusT>(frame)) {
      excess_jobs.push_back(std::move(*job));
    } else if (auto ranks = unpack_header<wire::RankStatusT>(frame)) {
      snapshot.ranks = std::move(*ranks);
      needs_ranks = false;
    }
    return !needs_status && !needs_ranks;
  }

  TreeSnapshot snapshot;
  std::vector<wire::JobStatusT> excess_jobs;  // see make_status_frames
  bool needs_status = true;
  bool needs_ranks = false;
};

struct Answers {
  std::vector<TreeSnapshot> trees;
  size_t silent_root_count = 0;
  std::set<std::string> other_versions;
};

Answers query_local_roots(const RankRequest& rank_request, std::chrono::seconds timeout) {
  asio::io_context context;
  Answers answers;
  std::list<std::optional<net::FrameStream>> streams;
  for (os::FileDescriptor& socket : net::connect_status_sockets()) {
    const auto stream = streams.emplace(streams.end());
    const auto close_stream = [&streams, stream] { streams.erase(stream); };
    const auto on_frame = [&answers, close_stream, version = std::string(),
                           pending = PendingSnapshot{.needs_ranks = rank_request.has_value()}](
                              const Frame& frame) mutable {
      if (const auto tree = unpack_header<wire::TreeDescriptionT>(frame)) version = tree->version;
      if (version != get_version()) {
        answers.other_versions.insert(version.empty() ? "0.2.0 or earlier" : version);
      } else if (pending.add_frame(frame)) {
        answers.trees.push_back(std::move(pending.snapshot));
      } else {
        return;
      }
      close_stream();
    };
    stream->emplace(context, std::move(socket),
                    net::FrameStream::Callbacks{.on_frame = on_frame, .on_closed = close_stream});
    (*stream)->send_frame(make_frame(wire::ClientHelloT{.version = std::string(get_version())}));
    if (rank_request) (*stream)->send_frame(make_frame(*rank_request));
  }
  context.run_for(timeout);
  answers.silent_root_count = streams.size();
  std::ranges::sort(answers.trees, {}, [](const auto& tree) { return tree.status.root_pid; });
  return answers;
}

Answers query_tree(const std::string& tree_path, const RankRequest& rank_request) {
  std::vector<Frame> requests{make_frame(wire::StatusRequestT{})};
  if (rank_request) requests.push_back(make_frame(*rank_request));
  PendingSnapshot pending;
  const auto make_requests = [&] {
    // A new link repeats the whole answer.
    pending = {.needs_ranks = rank_request.has_value()};
    return requests;
  };
  TreeClient(tree_path).exchange_frames(make_requests,
                                        std::bind_front(&PendingSnapshot::add_frame, &pending));
  return {{std::move(pending.snapshot)}};
}

}  // namespace

int execute_status_command(const std::optional<std::string>& tree_path, StatusDetail detail,
                           bool is_json) {
  RankRequest rank_request;
  if (detail.has_ranks || detail.has_stacks) rank_request = {.has_stacks = detail.has_stacks};
  const auto timeout =
      detail.has_stacks ? kLocalRootTimeout + kStackTraceTimeout : kLocalRootTimeout;
  const auto [trees, silent_root_count, other_versions] =
      tree_path ? query_tree(*tree_path, rank_request) : query_local_roots(rank_request, timeout);
  fmt::print("{}", is_json ? format_status_json(trees) : format_status_table(trees));
  if (!other_versions.empty()) {
    throw std::runtime_error(
        fmt::format("a root on this machine runs banyan {}, but this is version {}; use the "
                    "command of that release to see its jobs",
                    fmt::join(other_versions, " and "), get_version()));
  }
  if (silent_root_count != 0) {
    throw std::runtime_error(fmt::format("{} root daemon(s) did not answer within {} s",
                                         silent_root_count, timeout.count()));
  }
  if (trees.empty() && !is_json) fmt::print("no job of this user has its root on this machine\n");
  return 0;
}

}  // namespace banyan::cli
