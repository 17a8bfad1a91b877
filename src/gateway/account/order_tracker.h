#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "gateway/account/account_context.h"
#include "gateway/account/order_table.h"
#include "gateway/account/release_bound.h"
#include "gateway/account/reservation.h"
#include "gateway/client_messages.h"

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
};

/// An engine's response, with what the gateway knows of it.
struct EngineResponse {
  OrderResponse message;
  std::optional<PendingRequest> request;  // Which it completes.
  WallTime commit_time;
};

/// One account's orders: sends its requests to engines under its epoch, applies their responses,
/// and reports those to the client. It makes no risk decision.
///
/// It never refuses a reduction, yet an overloaded channel grows by at most two messages for each
/// open order, because reductions that can have no further effect are dropped or merged.
class OrderTracker {
 public:
  OrderTracker(const AccountContext& context, AccountId account_id, ClientAddress client)
      : context_{context}, account_id_{account_id}, client_{client} {}

  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  /// Ends all requests with an EpochTag, which must not follow a later fence of this gateway.
  void stop_reductions() { are_reductions_stopped_ = true; }

  void send_enter(const Order& order, const Reservation& reservation, SelfTradePrevention mode);
  /// `chain_quantity` includes the executions of `original`.
  void send_replace(const Order& order, const Order& original, Quantity chain_quantity,
                    const Reservation& reservation, SelfTradePrevention mode,
                    RequestPosition position);
  /// Returns false if the order is unknown.
  bool reduce_order(const Reduction& reduction);

  /// Cancels at the engines that have a matching order, and answers the client after all of them.
  void start_mass_cancel(const ClientRequest& request, OrderFilter filter);
  /// Cancels, one by one, the matching orders that precede `end_order_id`.
  void cancel_known_orders(OrderFilter filter, OrderId end_order_id, RequestPosition position);
  /// Also cancels the orders that have not been restated.
  void cancel_all_orders();

  /// Returns whether the response leaves the id of an ignored Replace free for another request.
  bool on_response(const EngineResponse& response);
  void restate_order(EngineId engine_id, const OpenOrder& open_order, WallTime commit_time);

  /// An engine answers kStaleEpoch after both a kill and a move, so on_response withholds such a
  /// reject. This sends them all, with `reason`.
  void send_withheld_rejects(RejectReason reason);
  /// Sends them with kUnavailable once the oldest has waited for `hold_timeout`.
  void expire_withheld_rejects();
  [[nodiscard]] bool has_withheld_rejects() const { return !withheld_rejects_.empty(); }

  /// Marks the orders at `engines`, whose last responses are in flight, as yesterday's.
  void mark_previous_day_orders(EngineSet engines);

  /// An engine that has started a day refuses every request until the gateway's stream has too. The
  /// reductions that it refused are sent again then.
  void set_ahead_of_stream(bool is_ahead);
  [[nodiscard]] bool is_ahead_of_stream() const { return is_ahead_of_stream_; }

  /// Returns null unless the order is today's.
  [[nodiscard]] const Order* find_order(OrderId order_id) const {
    const Order* const order = orders_.find(order_id);
    return order != nullptr && !order->is_of_previous_day ? order : nullptr;
  }
  void prefetch_order(OrderId order_id) const { orders_.prefetch(order_id); }

  /// Returns the most that can still be released for the oldest undecided request, or std::nullopt
  /// if there is no bound. Unless `is_in_order`, it ignores what later requests have released.
  [[nodiscard]] std::optional<Usage> get_releasable(bool is_in_order) const;
  void on_request_held() { bound_.on_request_held(); }
  void on_held_request_decided() { bound_.on_oldest_request_decided(); }
  [[nodiscard]] RequestPosition get_arrival_position() const {
    return bound_.get_arrival_position();
  }
  [[nodiscard]] RequestPosition get_oldest_position() const { return bound_.get_oldest_position(); }

  [[nodiscard]] AccountId get_account_id() const { return account_id_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] const ClientAddress& get_client() const { return client_; }
  [[nodiscard]] std::uint32_t get_order_count() const { return orders_.size(); }
  [[nodiscard]] bool has_pending_requests() const { return pending_count_ > 0; }
  [[nodiscard]] bool has_previous_day_orders() const { return previous_day_count_ > 0; }

 private:
  struct PendingMassCancel {
    ClientRequest request;
    std::size_t unanswered_count = 0;
  };

  void send_request(EngineId engine_id, auto request, RequestPosition position, Usage max_release);
  void insert_order(const Order& order);
  void erase_order(const Order& order);
  void reduce_order(Order& order, const Reduction& reduction);
  void send_reduction(Order& order, const Reduction& reduction, Quantity max_removed_quantity);
  void postpone_reduction(Order& order);
  void send_merged_reduction(Order& order);

  void send_mass_cancel(const MassCancelRequest& request, EngineSet engines);
  /// Returns the engines that may have an uncanceled order that matches `filter`.
  EngineSet find_matching_engines(OrderFilter filter);
  void build_side_masks();
  void index_order(const Order& order);
  void on_mass_cancel_answered(const OrderResponse& response);
  void confirm_mass_cancel(const ClientRequest& request) const;
  void send_or_withhold_report(ClientReport& report);

  void update_order(Order& order, const EngineResponse& response);
  [[nodiscard]] ClientReport describe_order(ReportType type, const Order& order,
                                            std::uint64_t reference, WallTime time) const;

  const AccountContext& context_;
  AccountId account_id_;
  std::uint32_t pending_count_ = 0;
  Epoch epoch_{};
  ClientAddress client_;
  OrderTable orders_;
  std::uint32_t previous_day_count_ = 0;
  bool has_side_masks_ = false;
  bool are_reductions_stopped_ = false;
  bool is_ahead_of_stream_ = false;
  ReleaseBound bound_;
  std::uint32_t unbounded_count_ = 0;  // Unanswered mass cancels and unsent reductions.
  /// By InstrumentId, a bit for each side that may have an uncanceled order. Only an account that
  /// has sent a mass cancel or has had a large book maintains it.
  std::vector<std::uint8_t> side_masks_;
  std::map<OrderId, PendingMassCancel> mass_cancels_;
  std::vector<ClientReport> withheld_rejects_;
  MonotonicTime withheld_reject_deadline_;
};

}  // namespace kestrel::gateway
