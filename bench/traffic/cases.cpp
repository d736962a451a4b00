#include "cases.hpp"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "core/messaging/routes.hpp"

namespace banyan::bench {
namespace {

pid_t get_daemon_pid() {
  const char* text = std::getenv("BANYAN_DAEMON_PID");
  const pid_t pid = text == nullptr ? 0 : std::stoi(text);
  if (pid <= 1) throw std::runtime_error("BANYAN_DAEMON_PID is not a process id");
  return pid;
}

uint64_t get_daemon_cpu_time_ns() {
  clockid_t clock{};
  if (clock_getcpuclockid(get_daemon_pid(), &clock) != 0) {
    throw std::runtime_error("cannot read the CPU clock of BANYAN_DAEMON_PID");
  }
  return get_time_ns(clock);
}

}  // namespace

Suite::Suite(Job& job, SuiteOptions options)
    : job_(job),
      info_(job.get_info()),
      options_(std::move(options)),
      random_(hash_pair(options_.seed, info_.rank)) {
  if (info_.node_count < 2 || info_.local_rank_count < TcpReference::kLocalRankCount ||
      info_.rank_count != info_.node_count * info_.local_rank_count) {
    throw std::runtime_error(
        fmt::format("the suite needs at least 2 full nodes and --ppn {} or more",
                    TcpReference::kLocalRankCount));
  }
  const messaging::Routes routes(info_.node_count, options_.radix, messaging::Lane::Express);
  for (NodeIndex node = 1; node < info_.node_count && !has_relay(); ++node) {
    if (routes.get_route(0, node).size() != 2) continue;
    relayed_node_ = node;
    relay_node_ = routes.choose_next_hop(0, node);
  }
}

IndexSet Suite::get_node_ranks(NodeIndex node) const {
  return IndexSet({job_.get_rank(node, 0), job_.get_rank(node + 1, 0)});
}

TcpReference& Suite::get_tcp_reference() {
  if (!tcp_reference_) tcp_reference_.emplace(job_, options_.interface, options_.first_port);
  return *tcp_reference_;
}

std::vector<Case> Suite::list_cases() {
  std::vector<Case> cases;
  add_route_cases(cases, "local", 0);
  add_route_cases(cases, "neighbour", 1);
  add_route_cases(cases, "farthest", info_.node_count - 1);
  add_barrier_cases(cases);
  add_cases_beside_bulk(cases, "bulk", info_.node_count - 1);
  add_cases_beside_bulk(cases, "near_bulk", 1);
  cases.push_back({"halo", std::bind_front(run_halo_exchange, std::ref(job_))});
  cases.push_back({"all_to_all", std::bind_front(run_all_to_all, std::ref(job_), 1024)});
  add_flood_cases(cases);
  return cases;
}

// In the ".tcp" cases a rank replaces each daemon of the route. The ".tcp_network" cases omit the
// hops between the two ends and their daemons.
void Suite::add_route_cases(std::vector<Case>& cases, const std::string& name, NodeIndex node) {
  const Rank destination = job_.get_rank(node, 1);
  const auto add_pattern = [&](const std::string& prefix, messaging::Lane lane, auto pattern,
                               auto reference) {
    std::vector<Rank> network_chain{job_.get_rank(0, 2)};
    for (const NodeIndex hop :
         messaging::Routes(info_.node_count, options_.radix, lane).get_route(0, node)) {
      network_chain.push_back(job_.get_rank(hop, 2));
    }
    std::vector<Rank> full_chain = network_chain;
    full_chain.insert(full_chain.begin(), 0);
    full_chain.push_back(destination);
    const auto run_reference = [this, reference](const std::vector<Rank>& chain,
                                                 uint64_t duration_ns) {
      return (get_tcp_reference().*reference)(chain, duration_ns);
    };
    cases.push_back({prefix + name, std::bind_front(pattern, std::ref(job_), 0, destination)});
    cases.push_back({prefix + name + ".tcp", std::bind_front(run_reference, full_chain)});
    if (node == 0) return;
    cases.push_back(
        {prefix + name + ".tcp_network", std::bind_front(run_reference, network_chain)});
  };
  add_pattern("ping_", messaging::Lane::Express, run_ping_pong, &TcpReference::run_ping_pong);
  add_pattern("bulk_", messaging::Lane::Bulk, run_bulk_stream, &TcpReference::run_bulk_stream);
}

void Suite::add_flood_cases(std::vector<Case>& cases) {
  const auto add_flood = [&](const char* name, Flood flood) {
    flood.ranks = job_.get_all_ranks();
    flood.max_probe_count = options_.max_probe_count;
    cases.push_back({name, std::bind_front(run_flood, std::ref(job_), std::move(flood))});
  };
  const auto draw_uniform = [this] {
    return static_cast<Rank>(random_.draw_uniform(info_.rank_count));
  };
  const auto draw_zipf = [this] {
    return permute_index(options_.seed, random_.draw_zipf(info_.rank_count), info_.rank_count);
  };
  Flood incast;
  if (info_.rank != 0) incast.choose_destination = [] { return Rank{0}; };
  if (has_relay()) cases.push_back({"relay", std::bind_front(&Suite::run_relay_flood, this)});
  add_flood("incast", incast);
  add_flood("zipf", {.choose_destination = draw_zipf});
  add_flood("random", {.choose_destination = draw_uniform});
  add_flood(
      "random_16k",
      {.choose_destination = draw_uniform, .message_size = kMediumMessageSize, .batch_size = 4});
  cases.push_back({"random_16k.tcp_network", [this](uint64_t duration_ns) {
                     return get_tcp_reference().run_random_flood(random_, kMediumMessageSize,
                                                                 duration_ns);
                   }});
}

void Suite::add_barrier_cases(std::vector<Case>& cases) {
  cases.push_back({"barrier", std::bind_front(run_barriers, job_.get_all_ranks())});
  for (const bool has_local_hops : {true, false}) {
    cases.push_back(
        {has_local_hops ? "barrier.tcp" : "barrier.tcp_network", [=, this](uint64_t duration_ns) {
           return get_tcp_reference().run_tree_traversals(options_.radix, has_local_hops,
                                                          duration_ns);
         }});
  }
  constexpr uint64_t kMemberCount = 50;
  const auto get_member = [&](Rank rank) { return rank * kMemberCount / info_.rank_count; };
  IndexRange member{info_.rank, info_.rank + 1};
  while (member.first > 0 && get_member(member.first - 1) == get_member(info_.rank)) --member.first;
  while (get_member(member.end) == get_member(info_.rank)) ++member.end;
  cases.push_back({"member_fences", std::bind_front(run_barriers, IndexSet(member))});
}

// The bulk stream and the ping-pong both run between node 0 and `node`.
void Suite::add_cases_beside_bulk(std::vector<Case>& cases, const std::string& name,
                                  NodeIndex node) {
  const Rank source = 2;
  const Rank destination = job_.get_rank(node, 2);
  const IndexSet bulk_ranks = IndexSet::from_indexes({source, destination});
  const auto add_case = [&](const char* prefix, const auto& pattern) {
    cases.push_back({prefix + name, [=, this](uint64_t duration_ns) {
                       if (!bulk_ranks.contains(info_.rank)) return pattern(duration_ns);
                       run_bulk_stream(job_, source, destination, duration_ns);
                       return Measurement{};
                     }});
  };
  add_case("ping_beside_", std::bind_front(run_ping_pong, std::ref(job_), 0, destination - 1));
  add_case("barrier_beside_", std::bind_front(run_barriers, job_.get_all_ranks() - bulk_ranks));
}

Measurement Suite::run_relay_flood(uint64_t duration_ns) {
  Flood flood{.ranks = get_node_ranks(0) | get_node_ranks(relayed_node_)};
  if (info_.node_index == 0) {
    flood.choose_destination = [this] { return job_.get_rank(relayed_node_, info_.local_rank); };
  }
  const uint64_t start_cpu_ns = get_daemon_cpu_time_ns();
  Group group(job_.get_all_ranks());
  group.run_barrier();
  Measurement measurement = run_flood(job_, flood, duration_ns);
  group.run_barrier();
  if (info_.node_index == relay_node_) {
    measurement.relay_cpu_ns = get_daemon_cpu_time_ns() - start_cpu_ns;
  }
  return measurement;
}

Measurement Suite::run_relay_crash(uint64_t duration_ns) {
  const std::vector<Rank> survivors = get_survivors().to_vector();
  const Flood flood{
      .ranks = get_survivors(),
      .choose_destination = [&] { return survivors[random_.draw_uniform(survivors.size())]; },
      .batch_size = 4};
  run_flood(job_, flood, duration_ns / 4);
  Group(job_.get_all_ranks()).run_barrier();
  if (info_.node_index != relay_node_) {
    const Measurement measurement = run_flood(job_, flood, duration_ns);
    check_status(banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT), "banyan_wait_for_failure");
    return measurement;
  }
  std::this_thread::sleep_for(std::chrono::nanoseconds(duration_ns / 3));
  if (info_.local_rank == 0) kill(get_daemon_pid(), SIGKILL);
  while (true) pause();  // until the watchdog ends this rank
}

}  // namespace banyan::bench
