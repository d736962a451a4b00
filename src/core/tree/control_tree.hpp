#pragma once

#include "core/tree/announcer.hpp"
#include "core/tree/reducer.hpp"
#include "core/tree/reporter.hpp"

namespace banyan {

// The primitives on which the job and fence protocols are built. They hide tree repair.
struct ControlTree {
  explicit ControlTree(Mesh& mesh)
      : mesh(mesh), reducer(mesh), announcer(mesh, reducer), reporter(mesh) {}

  Mesh& mesh;
  Reducer reducer;
  Announcer announcer;
  Reporter reporter;
};

}  // namespace banyan
