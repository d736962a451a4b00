#pragma once

#include "core/collectives/announcer.hpp"
#include "core/collectives/log_collector.hpp"
#include "core/collectives/record_store.hpp"
#include "core/collectives/reducer.hpp"
#include "core/collectives/reporter.hpp"

namespace banyan {

// The primitives on which the job and fence protocols are built. They hide tree repair.
struct ControlTree {
  explicit ControlTree(Mesh& mesh)
      : mesh(mesh),
        reducer(mesh),
        announcer(mesh, reducer),
        reporter(mesh, announcer),
        log_collector(mesh, announcer),
        records(mesh, announcer) {}

  Mesh& mesh;
  Reducer reducer;
  Announcer announcer;
  Reporter reporter;
  LogCollector log_collector;
  RecordStore records;
};

}  // namespace banyan
