#include "daemon/ranks/input_front_end.hpp"

#include <asio/posix/stream_descriptor.hpp>
#include <asio/write.hpp>
#include <deque>

#include "os/io/io.hpp"

namespace banyan {

struct InputFrontEnd::InputPipe {
  asio::posix::stream_descriptor write_end;
  std::deque<Bytes> chunks;  // the first is being written; an empty one is the end of the input
};

InputFrontEnd::InputFrontEnd(asio::io_context& context, StdioRelay& relay)
    : context_(context), relay_(relay) {
  relay.set_input_handler([this](JobId job_id, const Bytes& data) {
    const auto entry = pipes_.find(job_id);
    if (entry == pipes_.end()) return;
    entry->second->chunks.push_back(Bytes::copy_from(data.get_span()));
    if (entry->second->chunks.size() == 1) write_next_chunk(job_id, entry->second);
  });
}

void InputFrontEnd::attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) {
  if (rank != 0 || !job.spec.has_input) return;
  os::Pipe pipe = os::create_pipe();
  inheritance.standard_input = std::make_shared<os::FileDescriptor>(std::move(pipe.read_end));
  pipes_[job.id] = std::make_shared<InputPipe>(InputPipe{{context_, pipe.write_end.release()}});
}

void InputFrontEnd::detach_rank(JobId job_id, Rank rank) {
  if (rank != 0) return;
  if (const auto entry = pipes_.extract(job_id)) entry.mapped()->write_end.close();
}

void InputFrontEnd::write_next_chunk(JobId job_id, const std::shared_ptr<InputPipe>& pipe) {
  const Bytes& chunk = pipe->chunks.front();
  if (chunk.empty()) {
    pipe->write_end.close();
    return;
  }
  const std::function on_written = [this, job_id, pipe](std::error_code error, size_t size) {
    if (error) return;
    relay_.report_input_consumed(job_id, size);
    pipe->chunks.pop_front();
    if (!pipe->chunks.empty()) write_next_chunk(job_id, pipe);
  };
  asio::async_write(pipe->write_end, asio::buffer(chunk.data(), chunk.size()), on_written);
}

}  // namespace banyan
