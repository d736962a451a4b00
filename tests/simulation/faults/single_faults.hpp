// The single faults, and the selections of their targets, of which cases are composed.
#pragma once

#include "simulation/faults/scenario_builder.hpp"

namespace banyan::simulation {

using Builder = ScenarioBuilder;
using Case = std::function<void(Builder&)>;
using Selector = IndexSet (*)(Builder&);

struct SingleFault {
  const char* name;
  FaultKind kind;
  Selector select_targets;
  Duration detection_timeout = 7s;  // if it is the only fault
};

IndexSet select_nothing(Builder& builder);
IndexSet select_root(Builder& builder);
IndexSet select_node_zero(Builder& builder);
IndexSet select_rank(Builder& builder);
IndexSet select_node(Builder& builder);
IndexSet select_leaf(Builder& builder);
IndexSet select_rack(Builder& builder);
IndexSet select_link(Builder& builder);
IndexSet select_tenth(Builder& builder);
IndexSet select_twentieth(Builder& builder);
IndexSet select_all_but_one(Builder& builder);
IndexSet select_all(Builder& builder);
IndexSet select_interior(Builder& builder);
IndexSet select_chain(Builder& builder);

const std::vector<SingleFault>& get_single_faults();
void add_single_fault(Builder& builder, const SingleFault& fault);
void add_random_faults(Builder& builder, uint32_t fault_count, uint32_t following_percent);

}  // namespace banyan::simulation
