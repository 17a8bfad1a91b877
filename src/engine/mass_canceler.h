#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "engine/book_jobs.h"

namespace kestrel {

/// Cancels sets of orders. Each function only adds steps or jobs. An account's orders go oldest
/// first.
class MassCanceler {
 public:
  /// kNoInstrument and Side{} select all.
  struct Filter {
    InstrumentId instrument_id = kNoInstrument;
    Side side{};
  };

  MassCanceler(EngineAccountTable& accounts, OrderStore& orders, Matcher& matcher,
               CrossExecutor& crosses, BookJobs& jobs, StepQueue& steps)
      : accounts_{accounts},
        orders_{orders},
        matcher_{matcher},
        crosses_{crosses},
        jobs_{jobs},
        steps_{steps} {}

  /// Without a filter, a large book gets a job.
  void cancel_orders(AccountIndex account_index, Filter filter, CancelReason reason);
  void cancel_accounts(std::function<bool(AccountIndex)> is_selected, CancelReason reason);

  // The next three require that no job exists.

  /// Cancels the buys above the band and the sells below it. No other order can trade outside it,
  /// because a taker's limit is within it. Also cancels the market orders, which were reserved for
  /// the previous band. The instrument has no cross in progress.
  void cancel_outside_band(const Instrument& instrument, CancelReason reason);
  /// The instrument has no cross in progress.
  void cancel_instrument(InstrumentId instrument_id, CancelReason reason);
  /// Cancels the orders for an opening or a reopening. The instrument has no cross in progress.
  void cancel_auction_orders(InstrumentId instrument_id);

  void on_side_changed(const Order& order);
  /// Call when the order table is replaced.
  void clear_summaries() { summaries_.clear(); }

 private:
  /// An order that had some side and instrument. It may have changed or gone since.
  struct Candidate {
    std::uint64_t reference = 0;
    OrderId order_id{};
  };

  /// Lets a filtered mass cancel visit only the orders that it may select. Mass cancels build it,
  /// so that orders do not pay for it. It is derived state, and affects only speed.
  struct Summary {
    std::uint64_t last_reference = 0;  // It covers the account's orders up to this one.
    std::size_t candidate_count = 0;
    absl::btree_map<std::pair<Side, InstrumentId>, std::vector<Candidate>> candidates;

    void add_order(const Order& order);
    /// Removes and returns one candidate that `filter` selects.
    std::optional<Candidate> take_candidate(Filter filter);
  };

  void cancel_settled_orders(AccountIndex account_index, Filter filter, CancelReason reason);
  /// Cancels the best order of each of the instrument's books, as long as it `is_selected`.
  void cancel_best_orders(InstrumentId instrument_id, std::function<bool(const Order&)> is_selected,
                          CancelReason reason);
  void extend_summary(AccountIndex account_index, Summary& summary);
  /// Drops the summary if most of its candidates are gone, which bounds its size.
  void drop_stale_summary(AccountIndex account_index);
  void cancel_candidates(AccountIndex account_index, Summary& summary, Filter filter,
                         CancelReason reason);
  void cancel_from_order(OrderIndex first_index, Filter filter, CancelReason reason);
  /// Returns false if it has added a step that must first settle the order in its cross.
  bool try_cancel_order(OrderIndex index, CancelReason reason);
  void cancel_order(OrderIndex index, CancelReason reason);

  EngineAccountTable& accounts_;
  OrderStore& orders_;
  Matcher& matcher_;
  CrossExecutor& crosses_;
  BookJobs& jobs_;
  StepQueue& steps_;
  std::map<AccountIndex, Summary> summaries_;
};

}  // namespace kestrel
