#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/account/account_context.h"
#include "gateway/client_messages.h"
#include "gateway/orders/mass_cancel_table.h"
#include "gateway/orders/order_table.h"
#include "gateway/risk/release_bound.h"
#include "gateway/risk/reservation.h"

namespace kestrel::gateway {

/// A Cancel or a Modify.
struct Reduction {
  OrderId order_id{};
  Quantity quantity = 0;  // The open quantity to leave.
  RequestPosition position = 0;
  Side side{};  // Side{} for a Cancel.
  CancelReason reason = CancelReason::kUser;
};

/// The orders that a mass cancel selects. The default values select all.
struct OrderFilter {
  InstrumentId instrument_id = kNoInstrument;
  Side side{};

  [[nodiscard]] bool selects(const Order& order) const {
    return may_select(order) && (side == Side{} || side == order.get_final_side());
  }
  /// Returns whether it selects `order` before or after some Modify.
  [[nodiscard]] bool may_select(const Order& order) const {
    return (instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
           (side == Side{} || is_buy(side) == is_buy(order.side));
  }
};

/// An engine's response, with what the gateway knows of it.
struct EngineResponse {
  EngineId engine_id{};
  OrderResponse message;
  std::optional<PendingRequest> request;  // Which it completes.
  WallTime entry_time;
  WallTime commit_time;
};

/// One account's orders: sends its requests to engines under its epoch, applies their responses,
/// and reports those to the client. It makes no risk decision.
///
/// It never refuses a reduction. Yet once an overloaded engine refuses the session's orders, its
/// channel grows by at most two messages for each open order, because reductions are merged.
class OrderTracker {
 public:
  OrderTracker(const AccountContext& context, AccountId account_id, ClientAddress client)
      : client_{client},
        account_id_{account_id},
        context_{context},
        orders_{context.order_pool},
        rare_state_{std::make_unique<RareState>(context.engines.size())} {}

  /// `epoch` may send orders to `engines`.
  void set_epoch(Epoch epoch, EngineSet engines) {
    epoch_ = epoch;
    allowed_engines_ = engines;
  }
  [[nodiscard]] EngineSet get_allowed_engines() const { return allowed_engines_; }
  /// Ends all requests with an EpochTag, which must not follow a later fence of this gateway.
  void stop_reductions() { are_reductions_stopped_ = true; }

  void send_enter(const Order& order, const Reservation& reservation, SelfTradePrevention mode);
  /// `chain_quantity` includes the executions of `original`.
  void send_replace(const Order& order, const Order& original, Quantity chain_quantity,
                    const Reservation& reservation, SelfTradePrevention mode);
  /// Returns false if the order is unknown.
  bool reduce_order(const Reduction& reduction);

  // An engine gets a Mass Cancel as one request, so that it takes effect at one log position.

  /// Cancels at the engines that have a matching order, and calls confirm_mass_cancel. The request
  /// has its turn, and every engine has restated its orders.
  void start_mass_cancel(const ClientRequest& request, OrderFilter filter);
  /// Applies the Mass Cancel `order_id` at those of `engines` that have a matching order. They do
  /// not see its id, so a resend to a later session still reaches the other engines.
  void cancel_known_orders(OrderId order_id, OrderFilter filter, RequestPosition position,
                           EngineSet engines);
  /// Answers the client after every engine that has been sent `request`.
  void confirm_mass_cancel(const ClientRequest& request);
  /// Returns false only if no uncanceled order matches `filter`.
  [[nodiscard]] bool may_have_orders(OrderFilter filter);
  /// Also cancels the orders that have not been restated.
  void cancel_all_orders();
  /// Sends a Cancel or Modify to `engine_id`, which has yet to restate its orders.
  /// has_pending_requests ignores it, because the order's restatement causes a second copy.
  void send_unrestated_reduction(EngineId engine_id, const ClientRequest& request);

  /// Sends a request without effect to `engines`, and to each at which the account may have an
  /// order. Its answer follows every release that the engine has made so far, for the risk desk
  /// too.
  void send_barriers(EngineSet engines = {});
  [[nodiscard]] bool has_pending_barriers() const { return barrier_count_ > 0; }

  /// Returns the id of today's Replace that the response shows to be used up, or else 0.
  OrderId on_response(const EngineResponse& response);
  void restate_order(EngineId engine_id, const OpenOrder& open_order, WallTime entry_time);

  /// An engine answers kStaleEpoch after both a kill and a move, so on_response withholds such a
  /// reject. This sends them all, with `reason`.
  void send_withheld_rejects(RejectReason reason);
  /// Sends them with kUnavailable once the oldest has waited for `hold_timeout`.
  void expire_withheld_rejects();
  [[nodiscard]] bool has_withheld_rejects() const { return !rare_state_->withheld_rejects.empty(); }

  /// Takes the reject of an id that is not above get_highest_replacement_id. It is sent once the
  /// unanswered Replaces have left that id free; otherwise its request was a resend.
  void defer_reject(const ClientReport& report);

  /// Marks the orders at `engines`, whose last responses are in flight, and the unanswered mass
  /// cancels as yesterday's.
  void mark_previous_day_orders(EngineSet engines);

  void advance_day(std::uint32_t day_number) {
    day_number_ = std::max(day_number_, day_number);
    is_ahead_of_stream_ = day_number_ > context_.day.get_number();
  }
  /// Returns the newest day that the stream or a fence reply has shown.
  [[nodiscard]] std::uint32_t get_day_number() const { return day_number_; }
  /// Returns whether an engine has started a day that the gateway's stream has yet to reach.
  [[nodiscard]] bool is_ahead_of_stream() const { return is_ahead_of_stream_; }
  /// Returns whether the client has yet to be told of the day's new series of order ids.
  [[nodiscard]] bool is_ahead_of_client() const {
    return is_ahead_of_stream_ || client_.sink->get_day().is_start_due();
  }

  /// Returns null unless the order is today's.
  [[nodiscard]] const Order* find_order(OrderId order_id) const {
    const Order* const order = orders_.find(order_id);
    return order != nullptr && !order->is_of_previous_day ? order : nullptr;
  }
  void visit_current_orders(const std::function<void(const Order&)>& visit) {
    orders_.visit_entries([&](const Order& order) {
      if (!order.is_of_previous_day) {
        visit(order);
      }
    });
  }
  /// Includes the previous day's. Visits every order.
  [[nodiscard]] bool has_orders(EngineId engine_id) {
    bool has_order = false;
    orders_.visit_entries([&](const Order& order) { has_order |= order.engine_id == engine_id; });
    return has_order;
  }
  // See OrderTable.
  void prefetch_index(OrderId order_id) const { orders_.prefetch_index(order_id); }
  void prefetch_order(OrderId order_id) const { orders_.prefetch_order(order_id); }

  /// Returns the most that can still be released for the oldest undecided request, or std::nullopt
  /// if there is no bound.
  [[nodiscard]] std::optional<Usage> get_releasable() const;
  [[nodiscard]] Usage get_later_released() const { return bound_.get_later_released(); }
  [[nodiscard]] Money get_later_released(bool is_buy) const {
    return bound_.get_later_released(is_buy);
  }
  /// Returns the position of the reduction that has caused `response`, if it has overtaken a
  /// request that is still held. Call it before on_response.
  [[nodiscard]] std::optional<RequestPosition> find_later_position(
      const EngineResponse& response) const;
  /// Returns whether unanswered requests may close `order` or execute against it.
  [[nodiscard]] bool may_change_order(const Order& order) const;
  /// Returns whether an unanswered order may execute against the account's own orders.
  [[nodiscard]] bool has_pending_takers() const;
  /// Returns whether a request is pending at an engine that is not stalled.
  [[nodiscard]] bool expects_answers() const;
  /// No Enter or Replace may overtake them.
  [[nodiscard]] bool has_unsent_reductions(EngineId engine_id) const {
    return unbounded_count_ > 0 &&
           rare_state_->reduction_counts[to_underlying(engine_id)].unsent_count > 0;
  }
  /// Returns a bound of the ids of today's unanswered Replaces. An engine may yet leave them free.
  [[nodiscard]] OrderId get_highest_replacement_id() const { return highest_replacement_id_; }
  void on_request_held() { bound_.on_request_held(); }
  void on_held_request_decided() { bound_.on_oldest_request_decided(); }
  [[nodiscard]] RequestPosition get_arrival_position() const {
    return bound_.get_arrival_position();
  }
  [[nodiscard]] RequestPosition get_oldest_position() const { return bound_.get_oldest_position(); }

  [[nodiscard]] const AccountContext& get_context() const { return context_; }
  [[nodiscard]] AccountId get_account_id() const { return account_id_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] const ClientAddress& get_client() const { return client_; }
  [[nodiscard]] std::uint32_t get_order_count() const { return orders_.size(); }
  /// Counts an order and its unanswered Replaces once.
  [[nodiscard]] std::uint32_t get_chain_count() const {
    return orders_.size() - pending_replace_count_;
  }
  [[nodiscard]] bool has_pending_requests() const;
  [[nodiscard]] bool has_pending_requests(EngineId engine_id) const {
    return get_engine_counts(engine_id).pending_count > 0;
  }
  [[nodiscard]] bool has_previous_day_orders() const { return previous_day_count_ > 0; }

 private:
  struct DeferredReject {
    ClientReport report;
    OrderId max_replacement_id{};        // Of the Replaces that preceded its request.
    std::uint32_t unanswered_count = 0;  // Of those Replaces.
  };

  struct EngineCounts {
    std::uint32_t pending_count = 0;
    std::uint32_t taker_count = 0;  // Unanswered orders that may execute on arrival.
  };

  struct ReductionCounts {
    std::uint32_t unsent_count = 0;       // Orders with an unsent reduction.
    std::uint32_t mass_cancel_count = 0;  // Unanswered.
  };

  struct InstrumentOrders {
    std::array<std::uint32_t, 2> side_counts{};  // Of sells, and of buys.
    /// Those that have had an order since there was none. The reference data can lag behind a move.
    EngineSet engines;
  };

  static constexpr std::size_t kInlineEngineCount = 8;

  /// No ordinary request touches these, so they take no space among the accounts.
  struct RareState {
    explicit RareState(std::size_t engine_count)
        : later_engine_counts(engine_count - std::min(engine_count, kInlineEngineCount)),
          reduction_counts(engine_count) {}

    std::vector<EngineCounts> later_engine_counts;  // They continue `engine_counts_`.
    std::vector<ReductionCounts> reduction_counts;  // Indexed by EngineId.
    /// By InstrumentId, a bit for each side that may have an uncanceled order. Only an account that
    /// has sent a mass cancel or has had a large book maintains it.
    std::vector<std::uint8_t> side_masks;
    std::vector<InstrumentOrders> instrument_orders;  // By InstrumentId; maintained with them.
    MassCancelTable mass_cancels;
    std::vector<ClientReport> withheld_rejects;
    MonotonicTime withheld_reject_deadline;
    std::vector<DeferredReject> deferred_rejects;
  };

  [[nodiscard]] const EngineCounts& get_engine_counts(EngineId engine_id) const {
    const std::size_t index = to_underlying(engine_id);
    return index < kInlineEngineCount
               ? engine_counts_[index]
               : rare_state_->later_engine_counts[index - kInlineEngineCount];
  }
  [[nodiscard]] EngineCounts& get_engine_counts(EngineId engine_id) {
    return const_cast<EngineCounts&>(std::as_const(*this).get_engine_counts(engine_id));
  }
  /// Returns the sums over the engines.
  [[nodiscard]] EngineCounts sum_engine_counts() const;

  void send_request(EngineId engine_id, auto request, PendingRequest pending);
  /// Sends an Enter or Replace, as the `Extended` message if `order` needs that.
  template <typename Extended>
  void send_order(const Order& order, const auto& request, const PendingRequest& pending);
  /// Also counts the order if it is a taker.
  [[nodiscard]] PendingRequest add_pending_order(const Order& order, Usage max_release,
                                                 SelfTradePrevention mode);
  [[nodiscard]] Order* find_responding_order(const OrderResponse& response);
  void on_request_answered(const EngineResponse& response, Usage released);
  /// Returns whether the Replace has used up its id today.
  bool on_replace_answered(Order& order, const OrderResponse& response);
  void resolve_deferred_rejects(OrderId replacement_id, bool is_ignored);
  void insert_order(const Order& order);
  void erase_order(const Order& order);
  void reduce_order(Order& order, const Reduction& reduction);
  void send_reduction(Order& order, const Reduction& reduction, Quantity max_removed_quantity);
  void postpone_reduction(Order& order);
  void send_merged_reduction(Order& order);

  void send_mass_cancel(EngineId engine_id, const MassCancelRequest& request,
                        const PendingRequest& pending);
  /// Returns the engines that may have such an uncanceled order. kNoInstrument selects all.
  EngineSet find_matching_engines(InstrumentId instrument_id, std::uint8_t side_mask);
  void build_side_masks();
  void index_order(const Order& order);
  void count_order(const Order& order);
  void uncount_order(const Order& order);
  void on_mass_cancel_answered(const EngineResponse& response);
  void on_mass_cancel_release(const EngineResponse& response, Usage released);
  void send_mass_cancel_report(const ClientRequest& request) const;
  void send_or_withhold_report(ClientReport& report);

  void update_order(Order& order, const EngineResponse& response);
  [[nodiscard]] Symbol get_symbol(const Order& order) const;
  [[nodiscard]] ClientReport describe_order(ReportType type, const Order& order,
                                            std::uint64_t reference, WallTime time) const;

  // An order touches the members through `engine_counts_`. See Account::prefetch_order_fields.
  ReleaseBound bound_;
  [[no_unique_address]] ClientAddress client_;  // The next members use its padding.
  bool has_side_masks_ = false;
  bool are_reductions_stopped_ : 1 = false;
  bool has_deferred_rejects_ : 1 = false;
  bool is_ahead_of_stream_ = false;
  AccountId account_id_;
  const AccountContext& context_;
  Epoch epoch_{};
  std::uint32_t previous_day_count_ = 0;
  /// Unanswered requests that may cancel other orders, and unsent reductions.
  std::uint32_t unbounded_count_ = 0;
  std::uint32_t pending_replace_count_ = 0;
  OrderId highest_replacement_id_{};
  OrderTable orders_;
  std::array<EngineCounts, kInlineEngineCount> engine_counts_;  // Indexed by EngineId.
  std::unique_ptr<RareState> rare_state_;
  std::uint32_t broadcast_count_ = 0;  // Of the pending requests.
  std::uint32_t barrier_count_ = 0;
  std::uint32_t day_number_ = context_.day.get_number();
  EngineSet allowed_engines_ = context_.get_all_engines();
};

}  // namespace kestrel::gateway
