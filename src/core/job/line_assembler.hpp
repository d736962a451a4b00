#pragma once

#include <array>
#include <compare>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/types.hpp"
#include "core/job/output_stream.hpp"

namespace banyan {

struct OutputSource {
  JobId job_id = 0;
  Rank rank = 0;
  OutputStream stream = kStdout;
  std::optional<uint32_t> member_index;  // in an ensemble
  uint32_t child_index = 0;              // not 0: `rank` is one of this spawned job

  auto operator<=>(const OutputSource&) const = default;
};

struct LineOptions {
  bool has_labels = false;
  // An incomplete line that would exceed one of these limits is written without waiting for its
  // end, so other ranks' lines may split it.
  size_t max_line_bytes = size_t{16} << 20;
  size_t max_total_bytes = size_t{256} << 20;
  // Stdout also carries stderr and shares its destination, so a message ends its incomplete line.
  bool has_merged_streams = false;
  // The job has one rank, whose incomplete lines are written at once until a child has output.
  bool has_single_source = false;
};

// Merges the ranks' output, which arrives split at any byte, into whole lines. Without labels it
// adds no byte to the ranks' output. With labels every line has one label and a final newline.
class LineAssembler {
 public:
  using Sink = std::function<void(OutputStream, std::string_view)>;

  LineAssembler(LineOptions options, Sink sink) : options_(options), sink_(std::move(sink)) {}

  void add_output(const OutputSource& source, std::string_view data);
  // Writes the source's incomplete line.
  void end_source(const OutputSource& source);
  void end_job_sources(JobId job_id);
  void end_all_sources();
  // Writes a message of the launcher to stderr, on a line of its own.
  void add_message(std::string_view message);
  // Writes whole lines to stderr as they are.
  void add_lines(std::string_view text);

 private:
  // Writes the source's buffered bytes followed by `text`, in one call to the sink.
  void flush_source(const OutputSource& source, std::string_view text = {});
  void write_text(const OutputSource& source, std::string_view text);
  void terminate_line(OutputStream stream);

  LineOptions options_;
  Sink sink_;
  std::map<OutputSource, std::string> partial_lines_;
  size_t buffered_bytes_ = 0;
  // The source of each stream's last byte, unless that was a newline.
  std::array<std::optional<OutputSource>, kOutputStreamCount> unterminated_sources_;
};

}  // namespace banyan
