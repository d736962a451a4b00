#include "cli/inherited/lsf_affinity.hpp"

#include "cli/request/binding_values.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/text_file.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/launch/host_name.hpp"

namespace banyan::cli {

std::map<std::string, std::vector<IndexSet>> read_lsf_affinity_file(const std::string& path) {
  std::map<std::string, std::vector<IndexSet>> task_cpus;
  parse_lines(read_text_file(path), path, [&](std::string_view line) {
    const auto fields = split_fields(line.substr(0, line.find('#')), " \t");
    if (fields.size() < 2) return;  // a task without affinity
    task_cpus[get_host_name(fields[0])].push_back(
        IndexSet::from_ranges(parse_index_ranges(fields[1], kMaxCpusPerRank - 1)));
  });
  return task_cpus;
}

}  // namespace banyan::cli
