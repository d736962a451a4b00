#include "daemon/ranks/input_front_end.hpp"

#include <asio/posix/stream_descriptor.hpp>
#include <asio/write.hpp>
#include <deque>

#include "os/io/io.hpp"
#include "wire/launcher_generated.h"

namespace banyan {

struct InputFrontEnd::InputPipe {
  asio::posix::stream_descriptor write_end;
  std::deque<Bytes> chunks;  // the first is being written; an empty one is the end of the input
};

InputFrontEnd::InputFrontEnd(asio::io_context& context, Mesh& mesh)
    : context_(context), mesh_(mesh) {
  mesh.get_dispatcher().add_handler<wire::RankInput>(
      [this](const Sender&, const wire::RankInput& input, const Frame& frame) {
        const auto entry = pipes_.find(input.job_id());
        if (entry == pipes_.end()) return;
        entry->second->chunks.push_back(Bytes::copy_from(frame.payload.get_span()));
        if (entry->second->chunks.size() == 1) write_next_chunk(entry->first, entry->second);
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
    mesh_.send_frame(kRootNode, Channel::kMessage,
                     make_frame(wire::InputConsumedT{.job_id = job_id, .size_bytes = size}));
    pipe->chunks.pop_front();
    if (!pipe->chunks.empty()) write_next_chunk(job_id, pipe);
  };
  asio::async_write(pipe->write_end, asio::buffer(chunk.data(), chunk.size()), on_written);
}

}  // namespace banyan
