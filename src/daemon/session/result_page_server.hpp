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
  const std::shared_ptr<const os::FileDescriptor>& get_descriptor() const { return file_; }

 private:
  std::shared_ptr<const os::FileDescriptor> file_;
  os::SharedMapping mapping_;
};

}  // namespace banyan
