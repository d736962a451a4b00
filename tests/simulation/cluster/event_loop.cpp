#include "simulation/cluster/event_loop.hpp"

#include <cstring>

namespace banyan::simulation {
namespace {

// Empty for an unknown type.
std::string_view find_type_name(uint32_t type) {
  static const auto names = [] {
    std::unordered_map<uint32_t, std::string_view> result;
    for (const char* name : {
#include "table_names.inc"
         }) {
      result.emplace(hash_type_name(fmt::format("banyan.wire.{}", name)), name);
    }
    return result;
  }();
  const auto entry = names.find(type);
  return entry == names.end() ? std::string_view() : entry->second;
}

// The type of `frame`, then those of the frames nested in its payload.
std::vector<std::string_view> get_type_names(const Frame& frame) {
  std::vector<std::string_view> names;
  for (std::optional<Frame> current = frame; current; current = decode_frame(current->payload)) {
    names.push_back(find_type_name(current->type));
    FramePrefix prefix{};
    if (current->payload.size() < sizeof prefix) break;
    std::memcpy(&prefix, current->payload.data(), sizeof prefix);
    if (prefix.reserved != 0 || find_type_name(prefix.type).empty()) break;
  }
  return names;
}

}  // namespace

Scheduler::TaskId EventLoop::schedule_task(Duration delay, std::function<void()> task) {
  const auto task_id = std::make_shared<TaskId>();
  *task_id = process_.schedule_task(delay, [this, task_id, task = std::move(task)] {
    if (!is_blocked_) {
      task();
      return;
    }
    held_events_.emplace_back(*task_id, task);
  });
  return *task_id;
}

void EventLoop::cancel_task(TaskId task_id) {
  process_.cancel_task(task_id);
  std::erase_if(held_events_, [&](const auto& event) { return event.first == task_id; });
}

void EventLoop::block_thread(std::function<void()> continuation) {
  is_blocked_ = true;
  held_events_.emplace_front(0, std::move(continuation));
}

void EventLoop::unblock_thread() {
  if (!is_blocked_) return;
  process_.schedule_task({}, [this] {
    is_blocked_ = false;
    while (!is_blocked_ && process_.is_alive() && has_held_events()) {
      const auto event = std::move(held_events_.front().second);
      held_events_.pop_front();
      event();
    }
  });
}

void ObservedTransport::set_handler(LinkHandler* handler) {
  handler_ = handler;
  transport_.set_handler(handler == nullptr ? nullptr : this);
}

LinkId ObservedTransport::open_link(const Endpoint& endpoint, uint64_t incarnation) {
  const LinkId link = transport_.open_link(endpoint, incarnation);
  const test::ProcessIndex peer = context_.network.find_process(endpoint)->get_index();
  peers_by_opened_link_.emplace(link, peer);
  context_.trace_event(TraceLevel::kFrames, "{} opens link {} to process {}", describe_node(node_),
                       link, peer);
  return link;
}

void ObservedTransport::send_frame(LinkId link, Frame frame) {
  constexpr uint64_t kFnvPrime = 0x100000001b3;
  for (const uint64_t word :
       {static_cast<uint64_t>(context_.get_time().time_since_epoch().count()), uint64_t{node_},
        uint64_t{frame.type}, frame.payload.size(),
        std::hash<std::string_view>()(as_string_view(frame.header.get_span()))}) {
    context_.result.digest = (context_.result.digest ^ word) * kFnvPrime;
  }
  ++context_.result.frame_count;
  const auto names = get_type_names(frame);
  if (context_.trace_level == TraceLevel::kFrames) {
    context_.trace_event(TraceLevel::kFrames, "{} sends {} on link {}", describe_node(node_),
                         fmt::join(names, "/"), link);
  }
  for (const auto name : names) context_.notify_observers(&Observer::on_frame_sent, name);
  context_.notify_observers(&Observer::on_bytes_sent, node_, names.back(), get_encoded_size(frame));
  if (const auto* batch = get_header<wire::PacketBatch>(frame)) {
    const auto peer = peers_by_opened_link_.extract(link);
    if (peer && used_route_links_.emplace(peer.mapped(), batch->lane()).second) {
      context_.notify_all_jobs(&Observer::on_route_link_used);
    }
  }
  transport_.send_frame(link, std::move(frame));
}

void ObservedTransport::close_link(LinkId link) {
  if (loop_.has_held_events()) closed_links_.insert(link);
  transport_.close_link(link);
}

void ObservedTransport::abort_link(LinkId link) {
  if (loop_.has_held_events()) closed_links_.insert(link);
  transport_.abort_link(link);
}

template <typename Event>
void ObservedTransport::run_event(LinkId link, const Event& event) {
  if (!loop_.is_blocked()) return event();
  loop_.hold_event([this, link, event] {
    if (handler_ != nullptr && !closed_links_.contains(link)) event();
  });
}

void ObservedTransport::on_link_connected(LinkId link) {
  run_event(link, [=, this] { handler_->on_link_connected(link); });
}

void ObservedTransport::on_frame(LinkId link, const Frame& frame) {
  run_event(link, [=, this] {
    if (context_.trace_level == TraceLevel::kFrames) {
      context_.trace_event(TraceLevel::kFrames, "{} receives {} on link {}", describe_node(node_),
                           fmt::join(get_type_names(frame), "/"), link);
    }
    handler_->on_frame(link, frame);
  });
}

void ObservedTransport::on_link_closed(LinkId link, CloseReason reason, const std::string& detail) {
  context_.trace_event(TraceLevel::kFrames, "{} loses link {} (CloseReason {})",
                       describe_node(node_), link, static_cast<int>(reason));
  run_event(link, [=, this] { handler_->on_link_closed(link, reason, detail); });
}

}  // namespace banyan::simulation
