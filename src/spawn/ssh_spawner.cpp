#include "spawn/ssh_spawner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "os/io/random.hpp"
#include "spawn/daemon_command.hpp"

namespace banyan::spawn {
namespace {

constexpr uint32_t kMaxAttemptCount = 10;
// The delay before a retry is uniform up to this interval times the number of attempts so far.
constexpr Duration kRetryInterval = std::chrono::milliseconds(200);

// ssh joins its arguments and passes them to the remote user's shell.
std::string quote_for_shell(const std::string& word) {
  const auto is_literal = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("/._-").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (std::ranges::all_of(word, is_literal)) return word;
  std::string quoted = "'";
  for (const char character : word) {
    // csh expands ! and fish interprets \ even between single quotes.
    if (character == '\'' || character == '!' || character == '\\') {
      quoted += {'\'', '\\', character, '\''};
    } else {
      quoted += character;
    }
  }
  return quoted + "'";
}

bool is_dropped_connection(const std::string& failure) {
  constexpr std::array kMessages = {"_exchange_identification", "Connection closed by",
                                    "Connection reset by"};
  return std::ranges::any_of(
      kMessages, [&](const char* message) { return failure.find(message) != std::string::npos; });
}

}  // namespace

SshSpawner::SshSpawner(asio::io_context& context, Scheduler& scheduler,
                       std::optional<std::string> own_host)
    : context_(context),
      scheduler_(scheduler),
      own_host_(std::move(own_host)),
      local_spawner_(context) {}

void SshSpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  if (ticket.host == own_host_) {
    local_spawner_.start_spawn(ticket, std::move(on_failure));
    return;
  }
  Spawn& spawn = spawns_.try_emplace(ticket.slot, scheduler_).first->second;
  spawn.ticket = ticket;
  spawn.on_failure = std::move(on_failure);
  if (!ticket.host.starts_with('-')) {
    start_attempt(spawn);
    return;
  }
  // A wrapper around ssh might not honour "--".
  spawn.timer.start(Duration::zero(),
                    [this, &spawn] { finish_attempt(spawn, "a host name cannot start with '-'"); });
}

void SshSpawner::cancel_spawns() {
  spawns_.clear();
  local_spawner_.cancel_spawns();
}

std::vector<std::string> SshSpawner::make_ssh_command(const Spawn& spawn) const {
  const wire::TicketT& ticket = spawn.ticket;
  std::vector<std::string> command = ticket.options->ssh_command;
  if (command.empty()) command = {"ssh"};
  // ssh uses an option's first value, so --ssh-command takes precedence over these.
  command.insert(command.end(), {"-oBatchMode=yes", "-T", "-x"});
  // A firewall that drops ssh between compute nodes must leave time for the fallback to the root.
  if (own_host_) {
    command.push_back(fmt::format("-oConnectTimeout={}", kSpawnConnectTimeout.count()));
  }
  // Only this overrides -q, with which a dropped connection looks like a refused login.
  command.emplace_back("-v");
  command.insert(command.end(), {"--", ticket.host});
  std::ranges::transform(make_daemon_command(ticket.options->daemon_path),
                         std::back_inserter(command), quote_for_shell);
  return command;
}

void SshSpawner::start_attempt(Spawn& spawn) {
  ++spawn.attempt_count;
  spawn.starter.emplace(
      context_, make_ssh_command(spawn), spawn.ticket,
      [this, &spawn](const std::string& failure) { finish_attempt(spawn, failure); });
}

void SshSpawner::finish_attempt(Spawn& spawn, const std::string& failure) {
  if (is_dropped_connection(failure) && spawn.attempt_count < kMaxAttemptCount) {
    const Duration max_delay = kRetryInterval * spawn.attempt_count;
    spawn.timer.start(Duration(os::generate_random_id() % max_delay.count()),
                      [this, &spawn] { start_attempt(spawn); });
    return;
  }
  const auto entry = spawns_.extract(spawn.ticket.slot);
  if (!failure.empty()) entry.mapped().on_failure(failure);
}

}  // namespace banyan::spawn
