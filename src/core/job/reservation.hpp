// A job that reserves slots has one rank, its script. The launchers that the script starts submit
// *steps*, which run in those slots (core/queue/job_admission.hpp).
#pragma once

#include <string_view>

namespace banyan {

// In the script's environment: the path of a file with a wire::Reservation.
inline constexpr std::string_view kReservationVariable = "BANYAN_RESERVATION";

}  // namespace banyan
