#include "pmi/pmi1/rank_socket.hpp"

#include <algorithm>
#include <csignal>

#include "os/process/descendants.hpp"
#include "pmi/pmix/pmix_library.hpp"

namespace banyan::pmi {

void stop_job_process(pid_t pid, std::string_view job_name) {
  if (pid > 0 &&
      (is_job_process(pid, job_name) || std::ranges::count(os::list_descendants(), pid) > 0)) {
    ::kill(pid, SIGSTOP);
  }
}

}  // namespace banyan::pmi
