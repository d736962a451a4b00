// The sizes that recent ensembles took from the tree's slots. A rerun of some members needs them,
// because deaths and drains change the slots.
#pragma once

#include "core/control/record_store.hpp"
#include "core/stored_queue/stored_queue.hpp"
#include "wire/resident_generated.h"

namespace banyan {

wire::EnsembleSizesT load_ensemble_sizes(const RecordStore& records);
// Replaces the entry with the same command_hash, or else the oldest if the record is full.
void save_ensemble_size(RecordStore& records, const wire::EnsembleSize& size);
// Saves those of the submissions of a resumed queue.
void import_ensemble_sizes(RecordStore& records, const StoredQueue& queue);

}  // namespace banyan
