#include "daemon/session/result_page_server.hpp"

#include <system_error>

namespace banyan {

ResultPageServer::ResultPageServer(uint32_t slot_count) {
  const size_t size = slot_count * sizeof(ResultSlot);
  os::FileDescriptor file = os::create_sealed_file("banyan-result-page", size);
  if (file) mapping_ = os::map_shared_file(file.get(), size);
  if (!mapping_ || fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create the result page");
  }
  file_ = std::make_shared<os::FileDescriptor>(std::move(file));
}

}  // namespace banyan
