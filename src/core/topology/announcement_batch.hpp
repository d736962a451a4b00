// Announcements that travel with the heartbeats as well as along the control tree
// (control/announcer.hpp).
#pragma once

#include "core/topology/node_set.hpp"
#include "wire/control_tree_generated.h"
#include "wire/frame.hpp"

namespace banyan {

struct AnnouncementBatch {
  Frame to_frame(uint32_t term) const {
    wire::AnnouncementBatchT header;
    header.nodes = encode_node_set(nodes);
    header.term = term;
    return make_frame(header, envelopes);
  }

  IndexSet nodes;   // that may lack an urgent one
  Bytes envelopes;  // encoded frames, in order
};

}  // namespace banyan
