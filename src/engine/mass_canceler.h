#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "engine/book_jobs.h"
#include "wire/break_context.h"

namespace kestrel {

/// Cancels sets of orders. Each function only adds steps or jobs. An account's orders go oldest
/// first.
class MassCanceler {
 public:
  using Filter = OrderFilter;

  MassCanceler(EngineAccountTable& accounts, OrderStore& orders, Matcher& matcher,
               CrossExecutor& crosses, BookJobs& jobs, StepQueue& steps)
      : accounts_{accounts},
        orders_{orders},
        matcher_{matcher},
        crosses_{crosses},
        jobs_{jobs},
        steps_{steps} {}

  /// More than a page of orders get a job.
  void cancel_orders(AccountIndex account_index, Filter filter, CancelReason reason);
  void cancel_accounts(std::function<bool(AccountIndex)> is_selected, CancelReason reason);
  void cancel_after_break(AccountIndex account_index, const BreakCancel& cancel);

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
  void extend_summary(AccountIndex account_index, Summary& summary);
  /// Drops the summary if most of its candidates are gone, which bounds its size.
  void drop_stale_summary(AccountIndex account_index);
  void cancel_candidates(AccountIndex account_index, Summary& summary, Filter filter,
                         CancelReason reason);
  /// Returns kNoOrder unless `candidate` is an order that `filter` selects.
  [[nodiscard]] OrderIndex find_order(AccountIndex account_index, Candidate candidate,
                                      Filter filter) const;
  /// Adds a job if `filter` selects more than a page of orders.
  void cancel_or_add_job(AccountIndex account_index, Summary& summary, Filter filter,
                         CancelReason reason);
  void cancel_from_order(OrderIndex first_index, Filter filter, CancelReason reason);
  /// Returns false if it has added a step that must first settle the order in its cross.
  bool try_cancel_order(OrderIndex index, CancelReason reason);

  EngineAccountTable& accounts_;
  OrderStore& orders_;
  Matcher& matcher_;
  CrossExecutor& crosses_;
  BookJobs& jobs_;
  StepQueue& steps_;
  std::map<AccountIndex, Summary> summaries_;
};

}  // namespace kestrel
