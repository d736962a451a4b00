#pragma once

#include <memory>

#include "os/memory/shared_memory.hpp"
#include "rank_abi/result_page.hpp"

namespace banyan {

// The daemon's side of one job's result page (rank_abi/result_page.hpp).
class ResultPageServer {
 public:
  // Throws std::system_error.
  explicit ResultPageServer(uint32_t slot_count);

  ResultSlot& get_slot(uint32_t index) const {
    return static_cast<ResultSlot*>(mapping_.get())[index];
  }
  // Call it once for each local rank. The file is closed when the last of them has started.
  std::shared_ptr<const os::FileDescriptor> take_descriptor();

 private:
  std::shared_ptr<const os::FileDescriptor> file_;
  os::SharedMapping mapping_;
  uint32_t remaining_rank_count_;
};

}  // namespace banyan
