// One checker per promise of docs/fault-model.md. Each calls report_violation.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation {

std::unique_ptr<Observer> make_launch_checker(Context& context);   // P1, and the end of the job
std::unique_ptr<Observer> make_fence_checker(Context& context);    // P2
std::unique_ptr<Observer> make_message_checker(Context& context);  // P3
std::unique_ptr<Observer> make_death_checker(Context& context);    // P4
std::unique_ptr<Observer> make_pause_checker(Context& context);    // P5
// The children and links of every process are bounded.
std::unique_ptr<Observer> make_load_checker(Context& context);
// The order of views, the end of a minority, and the first cause of a job's failure.
std::unique_ptr<Observer> make_failover_checker(Context& context);

}  // namespace banyan::simulation
