#include "cli/report.hpp"

#include <cerrno>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/usage_error.hpp"
#include "core/base/index_set.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;

Json convert_statistics(const wire::Statistics& statistics) {
  return {{"bytes_sent", statistics.bytes_sent()},
          {"bytes_received", statistics.bytes_received()},
          {"connections_opened", statistics.connections_opened()},
          {"resent_messages", statistics.resent_messages()},
          {"peak_memory_bytes", statistics.peak_memory_bytes()}};
}

}  // namespace

ReportFile::ReportFile(std::string path) : path_(std::move(path)), file_(path_) {
  if (!file_) {
    throw UsageError("--report: cannot write {}: {}", path_,
                     std::generic_category().message(errno));
  }
}

void ReportFile::write_report(const Placement& placement, const RunResult& result,
                              std::chrono::steady_clock::time_point start_time) {
  Json phases = Json::object();
  for (const PhaseEnd& phase : result.phases) {
    phases[phase.name] = std::chrono::duration<double>(phase.time - start_time).count();
  }
  const auto job =
      result.finished_jobs.empty() ? wire::JobFinishedT{} : result.finished_jobs.back();
  const Json report{{"exit_status", result.outcome.exit_status},
                    {"reason", result.outcome.reason},
                    {"node_count", placement.node_hosts.size()},
                    {"rank_count", placement.rank_count},
                    {"phases", phases},
                    {"dead_ranks", IndexSet::from_wire(job.dead_ranks).to_vector()},
                    {"totals", convert_statistics(job.totals)},
                    {"root", convert_statistics(job.root)},
                    {"daemon_maximum", convert_statistics(job.daemon_maximum)}};
  // The reason may quote a path that is not UTF-8.
  file_ << report.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  file_.close();
  if (!file_) throw std::system_error(errno, std::generic_category(), "cannot write " + path_);
}

}  // namespace banyan::cli
