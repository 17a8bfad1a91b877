#include "sequencer/execution_counts.h"

#include <utility>

#include "core/prefetch.h"

namespace kestrel {

void ExecutionCounts::apply_pending_indexes() const {
  for (std::size_t position = 0; position < pending_indexes_.size(); ++position) {
    if (position + kPrefetchBatchSize < pending_indexes_.size()) {
      prefetch_line(&std::as_const(counts_)[pending_indexes_[position + kPrefetchBatchSize]]);
    }
    ++counts_[pending_indexes_[position]];
  }
  pending_indexes_.clear();
}

}  // namespace kestrel
