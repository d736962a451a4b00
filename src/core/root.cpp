#include "core/root.hpp"

namespace banyan {

void Root::recover_state(std::function<void()> on_records_restored,
                         std::function<void()> on_recovered) {
  control_tree.recover_state(
      [this, on_records_restored = std::move(on_records_restored)] {
        groups.restore_watches();
        names.restore_names();
        on_records_restored();
        jobs.restore_jobs();
        fences.restart_fences();
      },
      std::move(on_recovered));
}

}  // namespace banyan
