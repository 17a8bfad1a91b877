#pragma once

#include <bit>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "engine/cross_executor.h"
#include "engine/instrument_jobs.h"
#include "engine/order_filter.h"

namespace kestrel {

/// Restates or cancels many orders of an account or an instrument in pages, between other commands.
/// See journal/paged-books.md.
///
/// A job takes effect at the log position of its command: before anything else reads or changes an
/// order, the caller *settles* it, which applies the jobs to that order out of turn. The jobs of
/// one account or instrument finish in order. No account has a job during a cross, and neither has
/// the cross's instrument; see Auctioneer.
class BookJobs {
 public:
  /// The size of a page, and of the largest book that needs no job. It decides replicated output,
  /// so it belongs to the rule version.
  static constexpr std::uint32_t kPageSize = 1024;

  struct Fence {
    FenceRequest request;
    GatewayId gateway_id = kNoGateway;  // kNoGateway for the sequencer's kill.
    Flag expects_reply = true;
    std::array<std::uint8_t, 5> padding{};
  };

  struct Handlers {
    /// Gets a fence once the account's earlier jobs have finished.
    std::function<void(AccountIndex, const Fence&)> on_fence_due;
    /// Is called when has_desk_cancels becomes false.
    std::function<void()> on_desk_cancels_finished;
  };

  BookJobs(Metrics& metrics, const EngineAccountTable& accounts, const OrderStore& orders,
           Matcher& matcher, const CrossExecutor& crosses, ResponseWriter& responses,
           ChannelTable& channels, StepQueue& steps, const std::uint64_t& last_order_reference,
           Handlers handlers);

  void set_rule_version(RuleVersion version) { rule_version_ = version; }
  /// Returns whether a filtered cancel or that of an instrument can become a job.
  [[nodiscard]] bool pages_selections() const { return rule_version_ >= RuleVersion::kRelease041; }
  /// For tests. Every replica of the log needs the same value.
  void set_page_size(std::uint32_t page_size) { page_size_ = page_size; }
  [[nodiscard]] std::uint32_t get_page_size() const { return page_size_; }

  [[nodiscard]] bool is_empty() const { return queues_.empty() && instrument_jobs_.is_empty(); }
  [[nodiscard]] bool has_account_jobs() const { return !queues_.empty(); }
  /// kNoInstrument selects all.
  [[nodiscard]] bool has_instrument_jobs(InstrumentId instrument_id = kNoInstrument) const {
    return instrument_id == kNoInstrument ? !instrument_jobs_.is_empty()
                                          : instrument_jobs_.has_jobs(instrument_id);
  }
  [[nodiscard]] bool has_jobs(AccountIndex index) const { return queues_.contains(index); }
  [[nodiscard]] bool has_cancels(AccountIndex account_index) const;
  [[nodiscard]] bool has_large_book(AccountIndex account_index) const;
  /// Returns whether a cancel of the risk desk or of the close is unfinished.
  [[nodiscard]] bool has_desk_cancels() const { return desk_cancel_count_ > 0; }
  /// Returns the account's newest waiting fence, or null.
  [[nodiscard]] const Fence* find_fence(AccountIndex account_index) const;

  /// Cancels the orders that the account has now.
  void add_cancel(AccountIndex account_index, CancelReason reason, OrderFilter filter = {});
  /// Returns whether the account can take no further filtered cancel, each of which makes the
  /// settling of its orders slower.
  [[nodiscard]] bool has_max_job_count(AccountIndex account_index) const;
  /// Gives the instrument cancels of the command that follows one page in all, before they yield.
  void start_instrument_command() { immediate_count_ = page_size_; }
  /// Cancels the orders that `job` selects now. The instrument has no cross in progress. It only
  /// adds a step.
  void cancel_instrument_orders(InstrumentId instrument_id, InstrumentJobs::Job job);
  /// Applies the instruments' jobs to the account's orders, in a step or a job of the account.
  void settle_account(AccountIndex account_index);
  /// These two wait for the account's jobs, of which it has one. A fence refuses the account's
  /// waiting login, as if that had arrived later.
  void add_answer(AccountIndex account_index, const MassCancelRequest& request);
  void add_fence(AccountIndex account_index, const Fence& fence);
  /// Restates a large book to its owner, ahead of the account's other jobs.
  void start_restatement(AccountIndex account_index);
  void restate_order(OrderIndex index);
  /// Drops the output that the gateway's ended session awaited.
  void on_channel_closed(GatewayId gateway_id);

  /// Settles the orders that `request` names and, if it `meets_makers`, those that it can meet. It
  /// adds a step only if it outlasts the slice.
  void settle_request(AccountIndex account_index, const auto& request, bool meets_makers) {
    const OrderIdIndex& ids = orders_.get_ids();
    const OrderIndex named_index = ids.find_order(account_index, request.order_id);
    settle_order(named_index);
    if constexpr (std::same_as<decltype(request), const ModifyRequest&>) {
      if (named_index != kNoOrder && orders_.read_order(named_index).side != request.side) {
        finish_side_cancels(account_index);
      }
    }
    if constexpr (requires { request.price; }) {
      Order taker{.account_index = account_index,
                  .open_quantity = request.quantity,
                  .price = request.price};
      if constexpr (requires { request.original_order_id; }) {
        const OrderIndex index = ids.find_order(account_index, request.original_order_id);
        if (index == kNoOrder) {
          return;
        }
        taker.instrument_id = orders_.read_order(index).instrument_id;
        taker.side = orders_.read_order(index).side;
        settle_order(index);
      } else {
        taker.instrument_id = request.instrument_id;
        taker.side = unpack_side(request.side);
      }
      if (meets_makers) {
        settle_makers(taker, request.policy, request.self_trade_prevention);
      }
    }
  }
  /// Returns how many makers the newest settle_request has visited and left in the book.
  [[nodiscard]] std::uint64_t take_maker_count() { return std::exchange(maker_count_, 0); }
  /// Returns whether settle_request has stopped before a maker that a job cancels. The engine must
  /// then refuse the request.
  [[nodiscard]] bool has_unsettled_maker() const { return has_unsettled_maker_; }
  void end_request() { has_unsettled_maker_ = false; }

  /// `index` is a resting order or kNoOrder. The order may be gone afterwards.
  void settle_order(OrderIndex index);

  // These only add steps.

  /// If `is_urgent`, a desk cancel gets a larger page, which does not wait for its gateway.
  void run_page(LogTime time, bool is_urgent);
  void finish_jobs(AccountIndex account_index);
  void finish_instrument_jobs(InstrumentId instrument_id);
  void finish_account_jobs();
  void finish_all_jobs();

  void clear();
  /// The accounts' queues. See save_selections.
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);
  /// Writes a section with the state that RuleVersion::kRelease041 has added, if there is any.
  void save_selections(CheckpointWriter& checkpoint) const;
  /// Follows load_state or clear.
  void load_selections(Bytes& checkpoint);

 private:
  struct Job {
    enum class Kind : std::uint8_t {
      kCancel,
      kAnswer,
      kFence,
      kFilteredCancel,
      kScannedCancel,  // A filtered one that the account's Scan covers.
    };

    [[nodiscard]] bool is_cancel() const { return kind != Kind::kAnswer && kind != Kind::kFence; }
    [[nodiscard]] bool is_filtered() const { return is_cancel() && kind != Kind::kCancel; }
    [[nodiscard]] bool is_desk_cancel() const {
      return is_cancel() &&
             (reason == CancelReason::kSupervisory || reason == CancelReason::kExpired);
    }
    [[nodiscard]] bool is_selected(const Order& order) const {
      return order.order_reference <= last_reference &&
             (kind == Kind::kCancel || get_filter().is_selected(order));
    }
    [[nodiscard]] OrderFilter get_filter() const { return std::bit_cast<OrderFilter>(operand); }

    Kind kind{};
    CancelReason reason{};
    std::uint16_t instrument_job_number = 0;  // Of the newest one that precedes this cancel.
    std::uint32_t operand = 0;         // An answer's OrderId, or a filtered cancel's OrderFilter.
    std::uint64_t last_reference = 0;  // Of a cancel's newest order.
    Fence fence;
  };

  /// One pass over an account's orders, which settles them for all filtered cancels at its start.
  struct Scan {
    std::uint64_t last_reference = 0;
    OrderIndex next_index = kNoOrder;
    std::uint32_t padding = 0;
  };

  struct Queue {
    void save_state(CheckpointWriter& checkpoint) const;
    void load_state(Bytes& checkpoint);

    // The restatement, which precedes `jobs`.
    std::uint64_t last_reference = 0;  // Of its newest order; 0 without a restatement.
    OrderIndex next_index = kNoOrder;  // Its oldest unsettled order.
    std::map<std::uint64_t, Flag> settled_references;  // Of newer orders than that.

    std::vector<Job> jobs;
  };

  /// Moves each position past the resting order, and cancels it if a job selects it. Returns
  /// whether it did.
  bool apply_cancels(OrderIndex index);
  /// A filter selects by the side that an order had at its command, so no side may change
  /// meanwhile.
  void finish_side_cancels(AccountIndex account_index);
  /// Returns the size of a page of the risk desk's cancels, which grows with their age.
  [[nodiscard]] std::int64_t update_desk_page_size(LogTime time);
  void run_account_page(std::int64_t due_count, std::int64_t desk_page_size, bool is_urgent);
  void run_instrument_page(std::int64_t due_count, std::int64_t page_size);
  /// Returns how many more messages a page may send to the account's owner.
  [[nodiscard]] std::int64_t get_free_count(AccountIndex account_index,
                                            std::int64_t page_size) const;
  /// Visits one order. Returns false if the instrument has no job.
  bool advance_instrument_jobs(InstrumentId instrument_id);
  void settle_makers(const Order& taker, ExecutionPolicy policy, SelfTradePrevention prevention);
  Queue& get_queue(AccountIndex account_index);
  [[nodiscard]] std::uint64_t get_last_reference(AccountIndex account_index) const;
  /// Handles one order or ends one job. Returns false if the account has no job.
  bool advance_jobs(AccountIndex account_index);
  void restate_next_order(Queue& queue);
  /// Returns false if the job has no order left.
  bool cancel_next_order(AccountIndex account_index, const Job& job);
  /// Likewise, for the first job of `queue`, which is filtered.
  bool scan_next_order(AccountIndex account_index, Queue& queue);
  void end_job(AccountIndex account_index, const Job& job);
  void erase_finished_queue(AccountIndex account_index);
  void clear_if_finished();

  const EngineAccountTable& accounts_;
  const OrderStore& orders_;
  Matcher& matcher_;
  const CrossExecutor& crosses_;
  ResponseWriter& responses_;
  ChannelTable& channels_;
  StepQueue& steps_;
  const std::uint64_t& last_order_reference_;  // Of the engine.
  Handlers handlers_;
  Metric& page_count_;
  Metric& early_count_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
  std::uint32_t page_size_ = kPageSize;
  std::uint64_t maker_count_ = 0;      // 0 between requests.
  bool has_unsettled_maker_ = false;   // False between requests.
  std::uint32_t immediate_count_ = 0;  // See start_instrument_command.

  std::map<AccountIndex, Queue> queues_;
  std::uint32_t desk_cancel_count_ = 0;
  AccountIndex page_account_index_ = 0;  // Of the newest page. The accounts take turns.
  LogTime page_time_;

  InstrumentJobs instrument_jobs_{orders_};
  std::map<AccountIndex, Scan> scans_;
  InstrumentId page_instrument_id_{};  // The first of the next page.
  std::uint16_t instrument_job_number_ = 0;
  std::uint32_t canceled_maker_count_ = 0;    // By requests, since the newest page.
  LogTime desk_start_time_ = LogTime::max();  // Since when each page has had a desk's cancel.
};

}  // namespace kestrel
