#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "simulation/auction_pacer.h"
#include "simulation/ground_truth.h"
#include "simulation/model_auction.h"
#include "simulation/model_phases.h"
#include "wire/break_context.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel::simulation {

/// A naive second implementation of an engine. It turns one engine's committed input into the true
/// orders and executions, and checks P1 and P2 at each accept.
class ModelEngine {
 public:
  ModelEngine(GroundTruth& truth, EngineId engine_id);

  /// `time` is that of the entry whose messages follow.
  void set_entry_time(EntryTime time) { entry_time_ = time; }
  void set_rule_version(RuleVersion version) { phases_.set_rule_version(version); }
  // `progress` is that of the engine's auctions during the same call.
  void on_message(NodeId peer, Bytes message, const AuctionProgress& progress);
  void on_peer_silent(NodeId peer, const AuctionProgress& progress);
  void on_channel_closed(NodeId peer, const AuctionProgress& progress);
  void on_timer(const AuctionProgress& progress);

 private:
  struct Fence {
    Epoch epoch{};
    GatewayId owner = kNoGateway;
    bool cancel_on_disconnect = false;
  };

  /// What a taker would do.
  struct Sweep {
    /// Each maker and its executed quantity, or 0 if self-trade prevention cancels it.
    std::vector<std::pair<TrueOrder*, Quantity>> matches;
    Quantity quantity = 0;
    bool has_maker = false;
    bool may_rest = true;
    bool is_interrupted = false;  // By the volatility band.
  };

  void apply_message(NodeId peer, Bytes message);
  template <typename Request>
  void admit_request(GatewayId gateway_id, Bytes message);
  void on_request(const EnterRequest& request, Quantity minimum_quantity = 0);
  void on_request(const ReplaceRequest& request, Quantity minimum_quantity = 0);
  template <typename Request, MessageType Type>
  void on_request(const ExtendedRequest<Request, Type>& request) {
    on_request(request, request.minimum_quantity);
  }
  void on_request(const CancelRequest& request);
  void on_request(const ModifyRequest& request);
  void on_request(const MassCancelRequest& request);
  void on_command(const StreamEvent& event);
  void on_firm_control(const FirmControl& control);
  void on_handover(const Instrument& instrument);
  void set_instrument(const Instrument& instrument);
  void on_fence(GatewayId gateway_id, const FenceRequest& request);
  void remove_account(const EngineSetChange& change);
  void raise_fence(AccountId account_id, const Fence& fence);

  void check_controls(const TrueOrder& order, std::int64_t reserve_price);
  void check_position(const TrueOrder& order);
  /// `original` is the replaced order as it was, or has no open quantity.
  void accept_order(TrueOrder terms, const auto& request, Quantity minimum_quantity,
                    const TrueOrder& original = {});
  [[nodiscard]] Sweep plan_sweep(const TrueOrder& taker, std::int64_t reserve_price,
                                 SelfTradePrevention prevention);
  /// Returns false if the remainder of `taker` must not rest.
  bool match_order(TrueOrder& taker, const Sweep& sweep, Quantity minimum_quantity);
  void apply_action(const TradingAction& action);
  /// If `is_reduction`, the call may reduce orders, which first execute out of turn.
  void follow_auctions(const AuctionProgress& progress, bool is_reduction);
  /// Prices the auction on first use.
  ModelAuction& get_auction(InstrumentId instrument_id);
  void follow_match(const OrderEvent& sell_event, const OrderEvent& buy_event);
  void follow_cancel(const OrderEvent& event);
  void complete_auction(InstrumentId instrument_id);
  void set_kept_price(TrueOrder& order, std::int64_t price);
  void execute_match(TrueOrder& maker, TrueOrder& taker, Quantity quantity, std::int64_t price);
  void execute_order(TrueOrder& order, Quantity quantity, std::int64_t price);
  void break_trade(const BreakOrder& order);
  [[nodiscard]] std::int64_t sum_open_quantity(AccountId account_id,
                                               const BreakCancel& cancel) const;
  [[nodiscard]] bool exceeds_position_limit(AccountId account_id, const BreakCancel& cancel) const;
  void cancel_after_break(AccountId account_id, const BreakCancel& cancel);
  void cancel_order(TrueOrder& order, Quantity remaining_quantity = 0);
  void cancel_orders(const std::function<bool(const TrueOrder&)>& is_selected);
  void cancel_account_orders(AccountId account_id, InstrumentId instrument_id, Side side = {});
  void set_open_quantity(TrueOrder& order, Quantity quantity);

  /// Returns whether the stamp, the market and the instrument let an Enter or Replace be accepted.
  [[nodiscard]] bool is_acceptable(const auto& request, InstrumentId instrument_id);
  [[nodiscard]] TrueOrder* find_resting_order(AccountId account_id, OrderId order_id) const;
  /// Returns the resting orders within the limit or collar of `taker`, by priority.
  [[nodiscard]] std::vector<TrueOrder*> list_makers(const TrueOrder& taker) const;

  GroundTruth& truth_;
  EngineId engine_id_;
  std::uint64_t last_match_number_;
  bool is_market_open_ = true;
  std::uint32_t day_number_ = truth_.environment.scenario.genesis.market.day_number;
  EntryTime entry_time_;
  Sequence open_sequence_{};
  std::map<InstrumentId, Instrument> instruments_;
  ModelPhases phases_{engine_id_, instruments_, entry_time_};
  std::map<GatewayId, Stamp> stamps_;
  std::map<AccountId, Sequence> control_sequences_;
  std::map<InstrumentId, Sequence> instrument_control_sequences_;
  std::map<AccountId, Fence> fences_;
  /// The kTradeBroken events of each account and side that no order has raised since its watch
  /// began.
  std::map<std::pair<AccountId, bool>, std::set<Sequence>> unapproved_sequences_;
  /// After each break: the shares executed on the side that has lost room, less the other side's.
  std::map<std::pair<AccountId, MatchNumber>, std::int64_t> break_positions_;
  std::map<InstrumentId, ModelAuction> auctions_;
  std::vector<TrueOrder*> resting_orders_;  // Oldest first.
};

}  // namespace kestrel::simulation
