#pragma once

#include "core/tree/announcer.hpp"
#include "core/tree/log_collector.hpp"
#include "core/tree/record_store.hpp"
#include "core/tree/reducer.hpp"
#include "core/tree/reporter.hpp"

namespace banyan {

// The primitives on which the job and fence protocols are built. They hide tree repair.
struct ControlTree {
  explicit ControlTree(Mesh& mesh)
      : mesh(mesh),
        reducer(mesh),
        announcer(mesh, reducer),
        reporter(mesh),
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
