#include "spawn/agent.hpp"

#include <unistd.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <filesystem>
#include <map>

#include "net/tcp/network.hpp"
#include "os/process/descendants.hpp"
#include "os/process/kernel_features.hpp"
#include "os/process/resources.hpp"
#include "spawn/daemon_command.hpp"
#include "spawn/starter.hpp"
#include "wire/agent_generated.h"

namespace banyan::spawn {
namespace {

class Agent final : private LinkHandler {
 public:
  Agent(asio::io_context& context, const AgentOptions& options)
      : context_(context),
        executable_path_(std::filesystem::read_symlink("/proc/self/exe")),
        signals_(context, SIGCHLD, SIGINT, SIGTERM),
        network_(context, context,
                 {.key = read_key_file(options.key_file),
                  .incarnation = kAgentIncarnation,
                  .interface = options.interface,
                  .first_port = options.port,
                  .last_port = options.port,
                  .has_forward_secrecy = true}),
        transport_(network_.get_transport(net::Service::kLaunch)) {
    transport_.set_handler(this);
    wait_for_signal();
  }

 private:
  void wait_for_signal() {
    signals_.async_wait([this](asio::error_code /*error*/, int signal_number) {
      if (signal_number != SIGCHLD) {
        context_.stop();
        return;
      }
      os::reap_orphans();
      wait_for_signal();
    });
  }

  // The installation may have been replaced in place, or moved.
  std::string find_executable() const {
    if (::access(executable_path_.c_str(), F_OK) == 0) return executable_path_;
    return std::filesystem::read_symlink("/proc/self/exe");
  }

  void on_link_connected(LinkId /*link*/) override {}

  void on_frame(LinkId link, const Frame& frame) override {
    const auto request = unpack_header<wire::AgentRequestT>(frame);
    if (!request) {
      send_reply(link, "the agent received a malformed request");
      return;
    }
    starters_.try_emplace(link, context_, make_daemon_command(find_executable()), *request->ticket,
                          [this, link](const std::string& failure) { send_reply(link, failure); });
  }

  void on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& /*detail*/) override {
    starters_.erase(link);
  }

  void send_reply(LinkId link, const std::string& failure) {
    wire::AgentReplyT reply;
    reply.failure = failure;
    transport_.send_frame(link, make_frame(reply));
    transport_.close_link(link);
    starters_.erase(link);
  }

  asio::io_context& context_;
  std::string executable_path_;  // at the start of the agent
  asio::signal_set signals_;
  net::Network network_;
  Transport& transport_;
  std::map<LinkId, Starter> starters_;
};

}  // namespace

int run_agent(const AgentOptions& options) {
  os::check_kernel_features();
  os::raise_descriptor_limit();
  // A container's init process often does not reap, and every node leaves an orphaned watchdog.
  os::become_subreaper();
  asio::io_context context(1);
  Agent agent(context, options);
  context.run();
  return 0;
}

}  // namespace banyan::spawn
