#include "pmi/job_description.hpp"

#include <sys/utsname.h>

#include <filesystem>

#include "core/job/job_table.hpp"
#include "os/io/system_error.hpp"
#include "pmi/job_layout.hpp"
#include "pmi/job_name.hpp"

namespace banyan::pmi {

wire::pmi::JobDescriptionT describe_job(const wire::JobSpecT& spec, const JobMap& map,
                                        NodeIndex node) {
  utsname system{};
  os::check_result(::uname(&system), "uname");
  wire::pmi::JobDescriptionT description;
  description.own_host_name = system.nodename;
  description.process_mapping = format_process_mapping(map, SIZE_MAX).value();
  description.job_id = spec.job_id;
  description.host_names = spec.host_names;
  description.job_name = format_job_name(spec.job_id, spec.name_secret);
  description.node = node;
  description.may_share_nodes = spec.shared_rank_count != 0;
  description.universe_size = std::max(spec.universe_size, map.get_rank_count());
  if (is_spawned(spec)) {
    description.parent_name = format_job_name(spec.child->parent_run_id, spec.name_secret);
    description.parent_rank = spec.child->parent_rank;
  }
  description.map = map.get_blocks();
  for (const auto& program : spec.programs) {
    auto& copy = *description.programs.emplace_back(std::make_unique<wire::ProgramT>());
    copy.ranks = program->ranks;
    copy.arguments = program->arguments;
    copy.working_directory =
        program->working_directory.empty()
            ? spec.working_directory
            : (std::filesystem::path(spec.working_directory) / program->working_directory).string();
  }
  return description;
}

}  // namespace banyan::pmi
