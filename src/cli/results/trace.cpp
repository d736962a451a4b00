#include "cli/results/trace.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;
using Time = std::chrono::steady_clock::time_point;

class TraceBuilder {
 public:
  TraceBuilder(const LaunchPlan& plan, Time start_time) : plan_(plan), start_time_(start_time) {}

  void add_phases(const wire::JobSpecT& job, const std::vector<PhaseEnd>& phases) {
    const Track track{job.member_index + 1, 0};
    process_ids_[job.job_id] = track.process_id;
    add_name(track, "process_name",
             plan_.is_ensemble ? fmt::format("member {}", job.member_index) : "job");
    add_name(track, "thread_name", "phases");
    int64_t start_us = 0;
    for (const PhaseEnd& phase : phases) {
      if (phase.job_id != 0 && phase.job_id != job.job_id) continue;
      const int64_t end_us = get_elapsed_us(phase.time);
      add_span(track, phase.get_name(), std::exchange(start_us, end_us), end_us);
    }
  }

  // A report arrives after its span has ended, so the fastest one best estimates a clock's offset.
  void add_node_spans(const std::vector<ReceivedSpan>& spans) {
    std::map<NodeIndex, int64_t> offsets_us;
    for (const auto& [span, arrival_time] : spans) {
      const int64_t offset_us = get_elapsed_us(arrival_time) - span.end_time_us;
      int64_t& minimum_us = offsets_us.try_emplace(span.node, offset_us).first->second;
      minimum_us = std::min(minimum_us, offset_us);
    }
    std::set<Track> tracks;
    for (const auto& [span, arrival_time] : spans) {
      const Track track{process_ids_.at(span.job_id), span.node + 1};
      if (tracks.insert(track).second) {
        add_name(track, "thread_name", fmt::format("node {}", span.node));
      }
      const int64_t offset_us = offsets_us[span.node];
      add_span(track, span.name, span.start_time_us + offset_us, span.end_time_us + offset_us);
    }
  }

  std::string format_events() const { return Json{{"traceEvents", events_}}.dump(); }

 private:
  struct Track {
    uint32_t process_id;
    uint32_t thread_id;

    auto operator<=>(const Track&) const = default;
  };

  int64_t get_elapsed_us(Time time) const {
    return (time - start_time_) / std::chrono::microseconds(1);
  }

  Json& add_event(Track track, const char* type, const std::string& name) {
    return events_.emplace_back(
        Json{{"name", name}, {"ph", type}, {"pid", track.process_id}, {"tid", track.thread_id}});
  }

  void add_name(Track track, const char* kind, const std::string& name) {
    add_event(track, "M", kind)["args"]["name"] = name;
  }

  void add_span(Track track, const std::string& name, int64_t start_us, int64_t end_us) {
    Json& event = add_event(track, "X", name);
    event["ts"] = start_us;
    event["dur"] = end_us - start_us;
  }

  const LaunchPlan& plan_;
  Time start_time_;
  std::map<JobId, uint32_t> process_ids_;
  Json events_ = Json::array();
};

}  // namespace

std::string format_trace(const LaunchPlan& plan, const RunResult& result, Time start_time) {
  TraceBuilder builder(plan, start_time);
  for (const JobPlan& job : plan.jobs) builder.add_phases(job.spec, result.phases);
  builder.add_node_spans(result.node_spans);
  return builder.format_events();
}

}  // namespace banyan::cli
