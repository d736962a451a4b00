#include "core/names/name_client.hpp"

namespace banyan {

NameClient::NameClient(ControlTree& tree, JobTable& job_table) : tree_(tree) {
  job_table.add_observer(*this);
  tree.announcer.get_dispatcher().add_handler<wire::NameResponseT>([this](const auto& response) {
    if (const auto entry = requests_.extract(response.request_id)) entry.mapped().second(response);
  });
}

void NameClient::send_request(JobId job_id, Rank rank, wire::NameRequestT request,
                              Completion completion) {
  request.request_id = ++request_count_;
  request.caller = {job_id, rank, tree_.mesh.get_self()};
  const Frame frame = make_frame(request);
  if (frame.header.size() > kMaxNameRequestBytes) {
    wire::NameResponseT response;
    response.status = wire::NameStatus::LimitExceeded;
    completion(response);
    return;
  }
  requests_[request.request_id] = {job_id, std::move(completion)};
  tree_.reporter.send_report(frame);
}

void NameClient::on_job_removed(const Job& job) {
  std::erase_if(requests_, [&](const auto& entry) { return entry.second.first == job.id; });
}

}  // namespace banyan
