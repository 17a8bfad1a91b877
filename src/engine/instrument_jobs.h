#pragma once

#include <map>
#include <vector>

#include "core/serialization.h"
#include "engine/market_table.h"
#include "engine/order_store.h"

namespace kestrel {

/// The unfinished cancels of a halt, a band or a call: which orders they select, and how far they
/// have come. BookJobs cancels those orders.
class InstrumentJobs {
 public:
  struct Job {
    enum class Kind : std::uint8_t {
      kAll,
      /// The buys above `band` and the sells below it. No other order can trade outside it, because
      /// a taker's limit is within it. Also the market orders, which were reserved for another
      /// band.
      kOutsideBand,
      kAuctionOnly,  // The orders for an opening or a reopening.
    };

    Kind kind{};
    CancelReason reason{};
    std::uint16_t number = 0;  // Orders it among the account jobs; see BookJobs.
    std::uint32_t padding = 0;
    PriceRange band{};
    std::uint64_t last_reference = 0;  // It spares newer orders.
  };

  explicit InstrumentJobs(const OrderStore& orders) : orders_{orders} {}

  [[nodiscard]] bool is_empty() const { return queues_.empty(); }
  [[nodiscard]] bool has_jobs(InstrumentId instrument_id) const {
    return queues_.contains(instrument_id);
  }
  /// Returns the first instrument with jobs from `instrument_id` on, cyclically. One has jobs.
  [[nodiscard]] InstrumentId find_instrument(InstrumentId instrument_id) const {
    const auto entry = queues_.lower_bound(instrument_id);
    return (entry == queues_.end() ? queues_.begin() : entry)->first;
  }

  void add_job(InstrumentId instrument_id, const Job& job) {
    queues_[instrument_id].jobs.push_back(job);
  }
  /// Returns the next order that the instrument's first job must visit, and ends the jobs that have
  /// none. Returns kNoOrder if no job is left.
  [[nodiscard]] OrderIndex find_next_order(InstrumentId instrument_id);
  /// Call it before the resting order at `index` can leave its book. Returns the first job that
  /// selects it, or null.
  [[nodiscard]] const Job* visit_order(OrderIndex index);

  void clear() { queues_.clear(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, queues_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, queues_); }

 private:
  /// The first job visits each lane's bids and then its asks, by priority.
  struct Queue {
    void save_state(CheckpointWriter& checkpoint) const {
      save_fields(checkpoint, book_count, next_index, jobs);
    }
    void load_state(Bytes& checkpoint) { load_fields(checkpoint, book_count, next_index, jobs); }

    std::uint32_t book_count = 0;      // That it has entered.
    OrderIndex next_index = kNoOrder;  // In the last of them.
    std::vector<Job> jobs;
  };

  const OrderStore& orders_;
  std::map<InstrumentId, Queue> queues_;
};

}  // namespace kestrel
