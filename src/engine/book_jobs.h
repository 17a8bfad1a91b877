#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "engine/cross_executor.h"

namespace kestrel {

/// Restates or cancels a large account's orders in pages, between other commands. See
/// journal/paged-books.md.
///
/// A job takes effect at the log position of its command: before anything else reads or changes an
/// order, the caller *settles* it, which applies the account's jobs to that order out of turn. An
/// account's jobs finish in order. No job exists during a cross; see Auctioneer.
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
           ChannelTable& channels, StepQueue& steps, Handlers handlers);

  void set_rule_version(RuleVersion version) { is_enabled_ = version >= RuleVersion::kRelease040; }
  /// For tests. Every replica of the log needs the same value.
  void set_page_size(std::uint32_t page_size) { page_size_ = page_size; }

  [[nodiscard]] bool is_empty() const { return queues_.empty(); }
  [[nodiscard]] bool has_jobs(AccountIndex index) const { return queues_.contains(index); }
  [[nodiscard]] bool has_cancels(AccountIndex account_index) const;
  [[nodiscard]] bool has_large_book(AccountIndex account_index) const;
  /// Returns whether a cancel of the risk desk or of the close is unfinished.
  [[nodiscard]] bool has_desk_cancels() const { return desk_cancel_count_ > 0; }
  /// Returns the account's newest waiting fence, or null.
  [[nodiscard]] const Fence* find_fence(AccountIndex account_index) const;

  /// Cancels the orders that the account has now.
  void add_cancel(AccountIndex account_index, CancelReason reason);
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
    settle_order(ids.find_order(account_index, request.order_id));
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

  // These three only add steps.

  /// If `is_urgent`, a desk cancel gets a larger page, which does not wait for its gateway.
  void run_page(LogTime time, bool is_urgent);
  void finish_jobs(AccountIndex account_index);
  void finish_all_jobs();

  void clear();
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct Job {
    enum class Kind : std::uint8_t { kCancel, kAnswer, kFence };

    [[nodiscard]] bool is_desk_cancel() const {
      return kind == Kind::kCancel &&
             (reason == CancelReason::kSupervisory || reason == CancelReason::kExpired);
    }

    Kind kind{};
    CancelReason reason{};
    std::array<std::uint8_t, 2> padding{};
    OrderId order_id{};                // Of an answer's Mass Cancel.
    std::uint64_t last_reference = 0;  // Of a cancel's newest order.
    Fence fence;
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

  /// `index` is a resting order or kNoOrder. The order may be gone afterwards.
  void settle_order(OrderIndex index);
  void settle_makers(const Order& taker, ExecutionPolicy policy, SelfTradePrevention prevention);
  Queue& get_queue(AccountIndex account_index);
  [[nodiscard]] std::uint64_t get_last_reference(AccountIndex account_index) const;
  /// Handles one order or ends one job. Returns false if the account has no job.
  bool advance_jobs(AccountIndex account_index);
  void restate_next_order(Queue& queue);
  /// Returns false if the job has no order left.
  bool cancel_next_order(AccountIndex account_index, const Job& job);
  void end_job(AccountIndex account_index, const Job& job);
  void erase_finished_queue(AccountIndex account_index);

  const EngineAccountTable& accounts_;
  const OrderStore& orders_;
  Matcher& matcher_;
  const CrossExecutor& crosses_;
  ResponseWriter& responses_;
  ChannelTable& channels_;
  StepQueue& steps_;
  Handlers handlers_;
  Metric& page_count_;
  Metric& early_count_;
  bool is_enabled_ = true;
  std::uint32_t page_size_ = kPageSize;
  std::uint64_t maker_count_ = 0;  // 0 between requests.

  std::map<AccountIndex, Queue> queues_;
  std::uint32_t desk_cancel_count_ = 0;
  AccountIndex page_account_index_ = 0;  // Of the newest page. The accounts take turns.
  LogTime page_time_;
};

}  // namespace kestrel
