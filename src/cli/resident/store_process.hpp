// `banyan-store`: a client that writes the queue store whenever the root cannot (queue_store.fbs).
#pragma once

#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/tree_client.hpp"
#include "queue_store/queue_directory.hpp"

namespace banyan::cli {

QueueOwner get_queue_owner(const wire::TreeDescriptionT& tree);

// For `banyan start`, whose host may be the only one that has the store. The process lasts as long
// as the tree.
void fork_store_process(const TreeFile& tree, const QueueOwner& owner);

// For a command whose root has failed to store the queue: runs such a process until any writer has
// synced the changes so far. Returns why that has failed or timed out.
std::optional<std::string> wait_for_stored_queue(
    const TreeClient& tree, const EventLogSync& log_sync,
    std::chrono::seconds timeout = client_timing::kClientTimeout);

}  // namespace banyan::cli
