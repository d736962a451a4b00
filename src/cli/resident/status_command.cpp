#include <fmt/format.h>

#include <list>

#include "cli/resident/commands.hpp"
#include "cli/resident/status_output.hpp"
#include "cli/resident/tree_client.hpp"
#include "net/local/frame_stream.hpp"
#include "net/local/status_socket.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::seconds kLocalRootTimeout{6};

struct Answers {
  std::vector<wire::TreeStatusT> trees;
  size_t silent_root_count = 0;

  bool add_frame(const Frame& frame) {
    auto status = unpack_header<wire::TreeStatusT>(frame);
    if (!status) return false;
    trees.push_back(std::move(*status));
    return true;
  }
};

Answers query_local_roots() {
  asio::io_context context;
  Answers answers;
  std::list<std::optional<net::FrameStream>> streams;
  for (os::FileDescriptor& socket : net::connect_status_sockets()) {
    const auto stream = streams.emplace(streams.end());
    const auto close_stream = [&streams, stream] { streams.erase(stream); };
    const auto on_frame = [&answers, close_stream](const Frame& frame) {
      if (answers.add_frame(frame)) close_stream();
    };
    stream->emplace(context, std::move(socket),
                    net::FrameStream::Callbacks{.on_frame = on_frame, .on_closed = close_stream});
  }
  context.run_for(kLocalRootTimeout);
  answers.silent_root_count = streams.size();
  std::ranges::sort(answers.trees, {}, &wire::TreeStatusT::root_pid);
  return answers;
}

Answers query_tree(const std::string& tree_path) {
  Answers answers;
  TreeClient(tree_path).exchange_frames({make_frame(wire::StatusRequestT{})},
                                        std::bind_front(&Answers::add_frame, &answers));
  return answers;
}

}  // namespace

int execute_status_command(const std::optional<std::string>& tree_path, bool is_json) {
  const auto [trees, silent_root_count] = tree_path ? query_tree(*tree_path) : query_local_roots();
  fmt::print("{}", is_json ? format_status_json(trees) : format_status_table(trees));
  if (silent_root_count != 0) {
    throw std::runtime_error(fmt::format("{} root daemon(s) did not answer within {} s",
                                         silent_root_count, kLocalRootTimeout.count()));
  }
  if (trees.empty() && !is_json) fmt::print("no job of this user has its root on this machine\n");
  return 0;
}

}  // namespace banyan::cli
