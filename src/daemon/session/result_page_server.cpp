#include "daemon/session/result_page_server.hpp"

#include <system_error>
#include <utility>

namespace banyan {

ResultPageServer::ResultPageServer(uint32_t slot_count) : remaining_rank_count_(slot_count) {
  const size_t size = slot_count * sizeof(ResultSlot);
  os::FileDescriptor file = os::create_sealed_file("banyan-result-page", size);
  if (file) mapping_ = os::map_shared_file(file.get(), size);
  if (!mapping_ || fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create the result page");
  }
  file_ = std::make_shared<os::FileDescriptor>(std::move(file));
}

std::shared_ptr<const os::FileDescriptor> ResultPageServer::take_descriptor() {
  return --remaining_rank_count_ == 0 ? std::exchange(file_, nullptr) : file_;
}

}  // namespace banyan
