#include "core/names/name_table.hpp"

#include "core/base/job_name_format.hpp"
#include "core/base/open_mpi_port.hpp"
#include "core/control/record_key.hpp"
#include "core/groups/members.hpp"

namespace banyan {
namespace {

using Persistence = wire::NamePersistence;
using wire::NameStatus;

std::string get_record_key(uint64_t index) { return make_record_key("name/", index); }

std::string get_request_id_key(NodeIndex node) { return make_record_key("named/", node); }

size_t get_size_bytes(const wire::PublishedNameT& name) {
  return name.key.size() + name.value.size() + name.job_name.size();
}

size_t get_size_bytes(const wire::NameRequestT& request) {
  size_t size_bytes = 0;
  for (const auto& name : request.names) size_bytes += get_size_bytes(*name);
  for (const std::string& key : request.keys) size_bytes += sizeof(std::string) + key.size();
  return size_bytes;
}

bool share_range(wire::NameRange range, const wire::NameCaller& left,
                 const wire::NameCaller& right) {
  switch (range) {
    case wire::NameRange::Node:
      return left.node() == right.node();
    case wire::NameRange::Job:
      return left.job_id() == right.job_id();
    case wire::NameRange::Rank:
      return left.job_id() == right.job_id() && left.rank() == right.rank();
    default:
      return true;
  }
}

bool is_publisher(const wire::NameCaller& caller, const wire::PublishedNameT& name) {
  return share_range(wire::NameRange::Rank, caller, name.publisher);
}

bool is_read_once(const wire::PublishedNameT& name) {
  return name.persistence == Persistence::FirstRead || name.persistence == Persistence::Exchange;
}

// Such a job stays until its children have finished.
bool have_all_ranks_ended(const Job& job) {
  return (job.dead_ranks | job.finished_ranks).contains(job.map.get_all_ranks());
}

// The peer of an answered exchange relies on the value, and would otherwise wait for it.
bool outlives_publisher(const wire::PublishedNameT& name, bool has_job_ended) {
  switch (name.persistence) {
    case Persistence::Job:
      return !has_job_ended;
    case Persistence::Rank:
      return false;
    case Persistence::Exchange:
      return name.is_answered;
    default:
      return true;
  }
}

}  // namespace

NameTable::NameTable(ControlTree& tree, JobTable& job_table) : tree_(tree), job_table_(job_table) {
  job_table.add_observer(*this);
  tree.reporter.get_dispatcher().add_handler<wire::NameRequestT>(
      [this](NodeIndex origin, const auto& request) { handle_request(origin, request); });
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (!newly_dead_nodes.empty()) forget_dead_nodes();
  });
}

void NameTable::restore_names() {
  std::map<uint64_t, wire::PublishedNameT> names;
  for (const auto& [key, record] : tree_.records.get_records()) {
    if (auto name = unpack_header<wire::PublishedNameT>(record.frame)) {
      last_index_ = std::max(last_index_, name->index);
      names[name->index] = *name;
    } else if (auto request = unpack_header<wire::NameRequestT>(record.frame)) {
      last_index_ = std::max(last_index_, request->index);
      add_waiter(*request, tree_.records.get_age(key));
    } else if (const auto handled = unpack_header<wire::HandledNameRequestT>(record.frame)) {
      handled_request_ids_[handled->node] = handled->request_id;
    }
  }
  for (const auto& [index, name] : names) {
    size_bytes_ += get_size_bytes(name);
    names_.emplace(name.key, name);
  }
  forget_dead_nodes();
}

void NameTable::forget_dead_nodes() {
  std::erase_if(handled_request_ids_, [this](const auto& entry) {
    if (!tree_.mesh.get_view().dead_nodes.contains(entry.first)) return false;
    tree_.records.erase_record(get_request_id_key(entry.first));
    return true;
  });
}

bool NameTable::has_rank_ended(JobId job_id, Rank rank) const {
  const Job* job = job_table_.find_job(job_id);
  return job == nullptr || job->dead_ranks.contains(rank) || job->finished_ranks.contains(rank);
}

// Sets request.peer_job_id if the request names a port's job.
bool NameTable::has_peer_ended(wire::NameRequestT& request) const {
  if (request.port_job_id) {
    const auto& jobs = job_table_.get_jobs();
    const auto job = std::ranges::find_if(jobs, [&](const auto& entry) {
      return is_open_mpi_job_id(*request.port_job_id,
                                format_job_name(entry.first, entry.second.spec.name_secret));
    });
    if (job == jobs.end()) return true;
    request.peer_job_id = job->first;
  }
  if (request.peer_job_id != 0) {
    const Job* job = job_table_.find_job(request.peer_job_id);
    if (job == nullptr || have_all_ranks_ended(*job)) return true;
  }
  return std::ranges::any_of(decode_members(request.peer_ranks), [this](const auto& part) {
    const Job* job = job_table_.find_job(part.first);
    return job == nullptr || !((job->dead_ranks | job->finished_ranks) & part.second).empty();
  });
}

void NameTable::handle_request(NodeIndex origin, wire::NameRequestT request) {
  if (tree_.mesh.get_view().dead_nodes.contains(origin)) return;
  uint64_t& handled_id = handled_request_ids_[origin];
  if (request.request_id <= handled_id || request.caller.node() != origin ||
      has_rank_ended(request.caller.job_id(), request.caller.rank())) {
    return;
  }
  handled_id = request.request_id;
  tree_.records.set_record(
      get_request_id_key(origin),
      make_frame(wire::HandledNameRequestT{.node = origin, .request_id = request.request_id}));
  if (!try_request(request)) {
    if (has_peer_ended(request)) {
      send_response(request, NameStatus::PeerEnded);
    } else if (!make_room(1, get_size_bytes(request))) {
      send_response(request, NameStatus::LimitExceeded);
    } else {
      request.index = ++last_index_;
      tree_.records.set_record(get_record_key(request.index), make_frame(request));
      add_waiter(request, Duration::zero());
    }
  }
  retry_waiters();
}

bool NameTable::try_request(const wire::NameRequestT& request) {
  if (request.operation == wire::NameOperation::Publish) return try_publication(request);
  if (request.operation == wire::NameOperation::Lookup) return try_lookup(request);
  unpublish_names(request);
  return true;
}

bool NameTable::try_publication(const wire::NameRequestT& request) {
  std::set<std::string_view> keys;
  for (const auto& name : request.names) {
    bool is_duplicate = !keys.insert(name->key).second;
    for (auto [entry, end] = names_.equal_range(name->key); entry != end; ++entry) {
      const wire::PublishedNameT& other = entry->second;
      if (other.range != request.range ||
          !share_range(other.range, request.caller, other.publisher)) {
        continue;
      }
      if (name->persistence == Persistence::Exchange && is_read_once(other)) return false;
      is_duplicate = true;
    }
    if (is_duplicate) {
      send_response(request, NameStatus::Duplicate);
      return true;
    }
  }
  if (!make_room(request.names.size(), get_size_bytes(request))) {
    send_response(request, NameStatus::LimitExceeded);
    return true;
  }
  for (const auto& source : request.names) {
    const wire::PublishedNameT name{.key = source->key,
                                    .type = source->type,
                                    .value = source->value,
                                    .job_name = source->job_name,
                                    .persistence = source->persistence,
                                    .range = request.range,
                                    .publisher = request.caller,
                                    .index = ++last_index_};
    size_bytes_ += get_size_bytes(name);
    names_.emplace(name.key, name);
    changed_keys_.insert(name.key);
    save_name(name);
  }
  send_response(request, NameStatus::Ok);
  return true;
}

// Of several names with one key, it finds that of the narrowest range.
bool NameTable::try_lookup(const wire::NameRequestT& request) {
  const std::set<std::string> keys(request.keys.begin(), request.keys.end());
  std::vector<Names::iterator> matches;
  size_t size_bytes = 0;
  for (const std::string& key : keys) {
    auto match = names_.end();
    for (auto [entry, end] = names_.equal_range(key); entry != end; ++entry) {
      const wire::PublishedNameT& name = entry->second;
      if (!name.is_read && share_range(name.range, request.caller, name.publisher) &&
          share_range(request.range, request.caller, name.publisher) &&
          (match == names_.end() || name.range > match->second.range)) {
        match = entry;
      }
    }
    if (match == names_.end()) continue;
    matches.push_back(match);
    size_bytes += get_size_bytes(match->second);
  }
  if (matches.size() < std::min<size_t>(request.wait_count, keys.size())) return false;
  if (matches.empty() || size_bytes > kMaxNameRequestBytes) {
    send_response(request, matches.empty() ? NameStatus::NotFound : NameStatus::LimitExceeded);
    return true;
  }
  std::vector<std::unique_ptr<wire::PublishedNameT>> names;
  for (const Names::iterator match : matches) {
    wire::PublishedNameT& name = match->second;
    names.push_back(std::make_unique<wire::PublishedNameT>(name));
    if (name.persistence == Persistence::Exchange && !name.is_answered) {
      name.is_read = true;
      save_name(name);
    } else if (is_read_once(name)) {
      erase_name(match);
    }
  }
  send_response(request, NameStatus::Ok, std::move(names));
  return true;
}

// Any rank of the publisher's job may remove a name, and any rank at all once that job has ended.
void NameTable::unpublish_names(const wire::NameRequestT& request) {
  const size_t old_count = names_.size();
  const auto has_range = [&](const wire::PublishedNameT& name) {
    return !request.has_range || name.range == request.range;
  };
  for (const std::string& key : request.keys) {
    for (auto [entry, end] = names_.equal_range(key); entry != end;) {
      const wire::PublishedNameT& name = entry->second;
      const JobId job_id = name.publisher.job_id();
      const bool may_remove =
          has_range(name) && share_range(name.range, request.caller, name.publisher) &&
          (job_id == request.caller.job_id() || job_table_.find_job(job_id) == nullptr);
      entry = may_remove ? erase_name(entry) : std::next(entry);
    }
  }
  for (auto entry = names_.begin(); request.keys.empty() && entry != names_.end();) {
    const bool may_remove = has_range(entry->second) && is_publisher(request.caller, entry->second);
    entry = may_remove ? erase_name(entry) : std::next(entry);
  }
  const bool is_missing = !request.keys.empty() && names_.size() == old_count;
  send_response(request, is_missing ? NameStatus::NotFound : NameStatus::Ok);
}

void NameTable::send_response(const wire::NameRequestT& request, NameStatus status,
                              std::vector<std::unique_ptr<wire::PublishedNameT>> names) {
  wire::NameResponseT response;
  response.request_id = request.request_id;
  response.status = status;
  response.names = std::move(names);
  tree_.announcer.announce_frame(IndexSet::from_indexes({request.caller.node()}),
                                 make_frame(response));
  if (request.operation != wire::NameOperation::Lookup || request.wait_count == 0) return;
  for (auto entry = names_.begin(); entry != names_.end();) {
    wire::PublishedNameT& name = entry->second;
    if (name.persistence != Persistence::Exchange || name.is_answered ||
        !is_publisher(request.caller, name)) {
      ++entry;
    } else if (name.is_read || status != NameStatus::Ok) {
      entry = erase_name(entry);
    } else {
      name.is_answered = true;
      save_name(name);
      ++entry;
    }
  }
}

void NameTable::add_waiter(const wire::NameRequestT& request, Duration age) {
  const uint64_t index = request.index;
  size_bytes_ += get_size_bytes(request);
  Waiter& waiter = waiters_.try_emplace(index, tree_.mesh.get_scheduler(), request).first->second;
  if (waiter.request.timeout_s == 0) return;
  const Duration timeout = std::chrono::seconds(waiter.request.timeout_s);
  waiter.timer.start(std::max(timeout - age, Duration::zero()), [this, index] {
    send_response(take_waiter(index), NameStatus::Timeout);
    retry_waiters();
  });
}

wire::NameRequestT NameTable::take_waiter(uint64_t index) {
  const auto entry = waiters_.extract(index);
  size_bytes_ -= get_size_bytes(entry.mapped().request);
  tree_.records.erase_record(get_record_key(index));
  return std::move(entry.mapped().request);
}

void NameTable::retry_waiters() {
  while (!changed_keys_.empty()) {
    const std::set<std::string> keys = std::exchange(changed_keys_, {});
    const auto is_changed = [&](const std::string& key) { return keys.contains(key); };
    for (auto entry = waiters_.begin(); entry != waiters_.end();) {
      const wire::NameRequestT& request = (entry++)->second.request;
      const bool is_affected = std::ranges::any_of(request.keys, is_changed) ||
                               std::ranges::any_of(request.names, [&](const auto& name) {
                                 return is_changed(name->key);
                               });
      if (is_affected && try_request(request)) take_waiter(request.index);
    }
  }
}

void NameTable::end_ranks(JobId job_id, const std::optional<IndexSet>& ranks) {
  const auto has_ended = [&](JobId other_job_id, Rank rank) {
    return other_job_id == job_id && (!ranks || ranks->contains(rank));
  };
  const bool has_job_ended = !ranks || have_all_ranks_ended(*job_table_.find_job(job_id));
  const auto has_ended_rank = [&](const auto& part) {
    return part->job_id == job_id &&
           (!ranks || !(*ranks & IndexSet::from_wire(part->ranks)).empty());
  };
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const wire::NameRequestT& request = (entry++)->second.request;
    if (has_ended(request.caller.job_id(), request.caller.rank())) {
      take_waiter(request.index);
    } else if ((request.peer_job_id == job_id && has_job_ended) ||
               std::ranges::any_of(request.peer_ranks, has_ended_rank)) {
      send_response(take_waiter(request.index), NameStatus::PeerEnded);
    }
  }
  for (auto entry = names_.begin(); entry != names_.end();) {
    wire::PublishedNameT& name = entry->second;
    if (!has_ended(name.publisher.job_id(), name.publisher.rank())) {
      ++entry;
    } else if (outlives_publisher(name, /*has_job_ended=*/!ranks)) {
      if (!std::exchange(name.is_orphan, true)) save_name(name);
      ++entry;
    } else {
      entry = erase_name(entry);
    }
  }
  retry_waiters();
}

bool NameTable::make_room(size_t entry_count, size_t size_bytes) {
  const auto has_room = [&] {
    return get_entry_count() + entry_count <= kMaxNameCount &&
           size_bytes_ + size_bytes <= kMaxNameTableBytes;
  };
  for (auto entry = names_.begin(); entry != names_.end() && !has_room();) {
    const bool is_evictable = entry->second.is_orphan && is_read_once(entry->second);
    entry = is_evictable ? erase_name(entry) : std::next(entry);
  }
  return has_room();
}

void NameTable::save_name(const wire::PublishedNameT& name) {
  tree_.records.set_record(get_record_key(name.index), make_frame(name));
}

NameTable::Names::iterator NameTable::erase_name(Names::iterator entry) {
  size_bytes_ -= get_size_bytes(entry->second);
  changed_keys_.insert(entry->first);
  tree_.records.erase_record(get_record_key(entry->second.index));
  return names_.erase(entry);
}

}  // namespace banyan
