// PMIx events and log entries. The library delivers an event to the clients of its own node.
#pragma once

#include "core/base/index_set.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "wire/bytes.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The host module's `notify_event` and `log`.
pmix_status_t forward_event(pmix_status_t code, const pmix_proc_t* source, pmix_data_range_t range,
                            pmix_info_t* info, size_t info_count, pmix_op_cbfunc_t callback,
                            void* argument);
void forward_log(const pmix_proc_t* source, const pmix_info_t* entries, size_t entry_count,
                 const pmix_info_t* directives, size_t directive_count, pmix_op_cbfunc_t callback,
                 void* argument);

// These two run on the channel's thread.
void deliver_event(const wire::pmi::RankEventT& event, const Bytes& packed_info);
// Sends PMIX_ERR_PROC_TERM_WO_SYNC to the clients that have a handler for that code.
void report_lost_ranks(const IndexSet& ranks);

}  // namespace banyan::pmi
