#pragma once

#include "core/control/announcer.hpp"
#include "core/control/record_store.hpp"
#include "core/control/reducer.hpp"
#include "core/control/reporter.hpp"
#include "core/control/spawn_shortcut.hpp"

namespace banyan {

// The primitives on which the job and fence protocols are built. They hide tree repair.
struct ControlTree {
  explicit ControlTree(Mesh& mesh)
      : mesh(mesh),
        reducer(mesh),
        records(mesh),
        announcer(mesh, records),
        reporter(mesh, announcer),
        shortcut(mesh, announcer, reducer) {}

  // On a new root, before the first frame is delivered. Ballots and reports wait until
  // `on_restored` has returned, and `on_resumed` follows them.
  void recover_state(std::function<void()> on_restored, std::function<void()> on_resumed) {
    reducer.hold_ballots();
    reporter.hold_reports();
    records.restore_records(
        [this, on_restored = std::move(on_restored), on_resumed = std::move(on_resumed)] {
          announcer.restore_announcements();
          on_restored();
          // Reports first: a job's last ballot must find all its failures recorded.
          reporter.release_reports();
          reducer.release_ballots();
          on_resumed();
        });
  }

  Mesh& mesh;
  Reducer reducer;
  RecordStore records;
  Announcer announcer;
  Reporter reporter;
  SpawnShortcut shortcut;
};

}  // namespace banyan
