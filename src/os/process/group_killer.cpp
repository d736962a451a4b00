#include "os/process/group_killer.hpp"

#include <fcntl.h>

#include <csignal>

namespace banyan::os {

GroupKiller::GroupKiller() : pipe_(create_pipe()) {
  // A pipe's capacity counts against fs.pipe-user-pages-soft even if it is unused.
  ::fcntl(pipe_.read_end.get(), F_SETPIPE_SZ, 1);
  set_activity_signal(pipe_.read_end.get(), SIGKILL);
  set_activity_signal(pipe_.write_end.get(), SIGKILL);
}

void GroupKiller::set_group(pid_t group_id) const {
  ::fcntl(pipe_.read_end.get(), F_SETOWN, -group_id);
  ::fcntl(pipe_.write_end.get(), F_SETOWN, -group_id);
}

}  // namespace banyan::os
