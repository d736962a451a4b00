#include "core/job/sync_points.hpp"

#include "wire/job_generated.h"

namespace banyan {
namespace {

// The drift within it is below kMinAgeLead.
constexpr Duration kMaxInterval = std::chrono::seconds(20);
// While the error is too large, the intervals begin with this one and grow by kBackoffFactor.
constexpr Duration kMinInterval = std::chrono::milliseconds(100);
constexpr uint32_t kBackoffFactor = 4;

VoteKey get_vote_key(JobId job_id, uint64_t sync_point_id) {
  return {.job_id = job_id, .subject = 0, .sequence = sync_point_id};
}

}  // namespace

void SyncPointSeries::start_series(std::optional<Duration> error) {
  if (!tree_.mesh.get_node_table().is_resident()) return;
  best_id_ = 0;
  best_time_ = tree_.mesh.get_scheduler().get_time();
  best_round_trip_ = error.value_or(kMaxInterval);
  schedule_sync_point();
}

Duration SyncPointSeries::get_error() const {
  return best_round_trip_ +
         (tree_.mesh.get_scheduler().get_time() - best_time_) / kClockDriftDivisor;
}

void SyncPointSeries::schedule_sync_point() {
  Duration interval = kMaxInterval;
  if (get_error() <= kMinAgeLead) {
    retry_count_ = 0;
  } else {
    interval = kMinInterval;
    for (uint32_t count = 0; count < retry_count_ && interval < kMaxInterval; ++count) {
      interval = std::min(interval * kBackoffFactor, kMaxInterval);
    }
    ++retry_count_;
  }
  if (get_error() > interval && interval < kMaxInterval) {
    send_sync_point();
  } else {
    timer_.start(interval, [this] { send_sync_point(); });
  }
}

// A further one could make the nodes forget the sync point of the recorded cause.
void SyncPointSeries::send_sync_point() {
  timer_.cancel();
  if (!failures_.empty()) return;
  pending_id_ = uint64_t{tree_.mesh.get_view().get_term()} << 32 | ++sent_count_;
  send_time_ = tree_.mesh.get_scheduler().get_time();
  tree_.announcer.announce_frame(
      job_.map.get_all_nodes(),
      make_frame(wire::SyncPointT{.job_id = job_.id, .id = pending_id_, .kept_id = best_id_}),
      Durability::kTransient);
}

void SyncPointSeries::handle_result(const VoteKey& key) {
  if (pending_id_ == 0 || key.sequence != pending_id_) return;
  pending_id_ = 0;
  const TimePoint now = tree_.mesh.get_scheduler().get_time();
  if (now - send_time_ <= get_error()) {
    best_id_ = key.sequence;
    best_time_ = now;
    best_round_trip_ = now - send_time_;
    failures_.set_sync_point(best_id_, now);
  }
  schedule_sync_point();
}

SyncPointTimes::SyncPointTimes(ControlTree& tree, JobTable& job_table) : tree_(tree) {
  job_table.add_observer(*this);
  tree.announcer.get_dispatcher().add_handler<wire::SyncPointT>(
      [this, &job_table](const wire::SyncPointT& announcement) {
        if (const Job* job = job_table.find_job(announcement.job_id)) {
          handle_sync_point(*job, announcement);
        }
      });
}

void SyncPointTimes::handle_sync_point(const Job& job, const wire::SyncPointT& announcement) {
  std::map<uint64_t, TimePoint>& times = times_[job.id];
  if (!times.empty()) tree_.reducer.retire_votes(get_vote_key(job.id, times.rbegin()->first));
  std::erase_if(times, [&](const auto& entry) { return entry.first != announcement.kept_id; });
  times[announcement.id] = tree_.mesh.get_scheduler().get_time();
  tree_.reducer.cast_vote(get_vote_key(job.id, announcement.id), job.map.get_all_nodes(),
                          make_frame(wire::SyncPointReachedT{}), VoteLifetime::kCurrentTerm);
}

std::vector<wire::SyncPointOffset> SyncPointTimes::get_offsets(JobId job_id, TimePoint time) const {
  std::vector<wire::SyncPointOffset> offsets;
  if (const auto entry = times_.find(job_id); entry != times_.end()) {
    for (const auto& [id, sync_time] : entry->second) {
      offsets.emplace_back(id, (time - sync_time).count());
    }
  }
  return offsets;
}

}  // namespace banyan
