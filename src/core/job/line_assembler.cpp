#include "core/job/line_assembler.hpp"

#include <algorithm>

namespace banyan {
namespace {

std::string label_lines(const OutputSource& source, std::string_view text, bool is_continuation) {
  std::string label = std::to_string(source.rank) + ": ";
  if (source.child_index != 0) label.insert(0, 'c' + std::to_string(source.child_index) + '.');
  if (source.member_index) label.insert(0, std::to_string(*source.member_index) + '.');
  std::string labelled;
  labelled.reserve(text.size() + label.size());
  for (; !text.empty(); is_continuation = false) {
    const size_t line_size = std::min(text.find('\n'), text.size() - 1) + 1;
    if (!is_continuation) labelled += label;
    labelled += text.substr(0, line_size);
    text.remove_prefix(line_size);
  }
  return labelled;
}

}  // namespace

void LineAssembler::add_output(const OutputSource& source, std::string_view data) {
  if (source.child_index != 0) options_.has_single_source = false;
  if (const size_t newline = data.rfind('\n'); newline != std::string_view::npos) {
    flush_source(source, data.substr(0, newline + 1));
    data.remove_prefix(newline + 1);
  }
  if (data.empty()) return;
  const size_t line_bytes = partial_lines_[source].append(data).size();
  buffered_bytes_ += data.size();
  if (options_.has_single_source || line_bytes > options_.max_line_bytes ||
      buffered_bytes_ > options_.max_total_bytes) {
    flush_source(source);
  }
}

void LineAssembler::end_source(const OutputSource& source) {
  flush_source(source);
  if (options_.has_labels && unterminated_sources_[source.stream] == source) {
    terminate_line(source.stream);
  }
}

void LineAssembler::end_job_sources(JobId job_id) {
  auto entry = partial_lines_.lower_bound({.job_id = job_id});
  while (entry != partial_lines_.end() && entry->first.job_id == job_id) {
    end_source(OutputSource((entry++)->first));
  }
  for (const auto& source : unterminated_sources_) {
    if (source && source->job_id == job_id) end_source(OutputSource(*source));
  }
}

void LineAssembler::end_all_sources() {
  while (!partial_lines_.empty()) end_source(OutputSource(partial_lines_.begin()->first));
  if (!options_.has_labels) return;
  terminate_line(kStdout);
  terminate_line(kStderr);
}

void LineAssembler::add_message(std::string_view message) {
  std::string line = "banyan: " + std::string(message);
  std::ranges::replace(line, '\n', ' ');
  add_lines(line + '\n');
}

void LineAssembler::add_lines(std::string_view text) {
  terminate_line(options_.has_merged_streams ? kStdout : kStderr);
  sink_(kStderr, text);
}

void LineAssembler::flush_source(const OutputSource& source, std::string_view text) {
  const auto entry = partial_lines_.extract(source);
  if (!entry.empty()) {
    buffered_bytes_ -= entry.mapped().size();
    text = entry.mapped().append(text);
  }
  if (!text.empty()) write_text(source, text);
}

void LineAssembler::write_text(const OutputSource& source, std::string_view text) {
  auto& unterminated_source = unterminated_sources_[source.stream];
  if (options_.has_labels) {
    const bool is_continuation = unterminated_source == source;
    if (!is_continuation) terminate_line(source.stream);
    sink_(source.stream, label_lines(source, text, is_continuation));
  } else {
    sink_(source.stream, text);
  }
  unterminated_source = text.ends_with('\n') ? std::nullopt : std::optional(source);
}

void LineAssembler::terminate_line(OutputStream stream) {
  if (unterminated_sources_[stream]) sink_(stream, "\n");
  unterminated_sources_[stream].reset();
}

}  // namespace banyan
