#pragma once

#include <gmock/gmock.h>

#include <string>

#include "engine/engine.h"
#include "support/service_harness.h"

namespace kestrel {

inline constexpr NodeId kGatewayA = make_gateway_node(GatewayId{0});
inline constexpr NodeId kGatewayB = make_gateway_node(GatewayId{1});
inline constexpr Epoch kFirstEpoch{2};

/// An engine with instruments 0, 1 and 3, and accounts 0 to 3 fenced to kGatewayA.
class EngineTest : public testing::Test {
 protected:
  EngineTest() {
    harness_.open_channel(kGatewayA);
    harness_.open_channel(kGatewayB);
    for (std::uint32_t account = 0; account < 4; ++account) {
      send_message(FenceRequest{.account_id = AccountId{account}, .epoch = kFirstEpoch});
    }
  }

  static EnterRequest make_order(std::uint32_t account, std::uint32_t order_id, Side side,
                                 Quantity quantity, std::uint32_t price,
                                 std::uint32_t reserve_price = 0) {
    return EnterRequest{.quantity = quantity,
                        .side = pack_side(side),
                        .account_id = AccountId{account},
                        .order_id = OrderId{order_id},
                        .epoch = kFirstEpoch,
                        .price = Price{price},
                        .reserve_price = Price{std::max(price, reserve_price)}};
  }

  void send_message(const auto& message, NodeId peer = kGatewayA) {
    engine_->on_messages(peer, to_bytes(message), {.log = log_time_});
    finish_command(*engine_);
  }

  void send_command(std::uint64_t sequence, EventType type, AccountId account_id,
                    const auto& body) {
    EngineCommand command{.event = make_event(type, account_id, body)};
    command.event.sequence = Sequence{sequence};
    send_message(command, make_sequencer_node());
  }

  void set_market(std::uint64_t sequence, std::uint32_t day_number, MarketPhase phase) {
    send_command(sequence, EventType::kMarketChanged, kNoAccount, MarketState{day_number, phase});
  }

  void send_stamp(std::uint64_t sequence, NodeId gateway = kGatewayA) {
    send_message(Stamp{.log_time = log_time_, .sequence = Sequence{sequence}}, gateway);
  }

  /// Moves the account to kGatewayB.
  FenceReply fence_account(std::uint32_t account) {
    send_message(FenceRequest{.account_id = AccountId{account}, .epoch = Epoch{++last_epoch_}},
                 kGatewayB);
    return harness_.take_messages<FenceReply>(kGatewayB).at(0);
  }

  static void finish_command(Engine& engine) {
    while (engine.has_unfinished_command()) {
      engine.resume_command();
    }
  }

  static Instrument make_instrument(std::uint16_t id, std::uint32_t tick_size) {
    return {.id = InstrumentId{id}, .tick_size = Price{tick_size}, .upper_band = kMaxPrice};
  }

  /// Returns each response as "<outcome> <account>/<order id> <quantity> released <amount>".
  std::vector<std::string> take_responses(NodeId gateway = kGatewayA) {
    std::vector<std::string> lines;
    for (const OrderResponse& response : harness_.take_messages<OrderResponse>(gateway)) {
      lines.push_back(fmt::format("{} {}/{} {} released {}", format_outcome(response),
                                  response.account_id, response.order_id,
                                  Quantity{response.quantity}, response.released.units));
    }
    return lines;
  }

  void restart_from_checkpoint() {
    const ByteBuffer checkpoint = serialize_state(*engine_);
    Bytes bytes = checkpoint;
    engine_.emplace(harness_.context, harness_.channels).load_state(bytes);
  }

  ServiceHarness harness_{
      make_engine_node(EngineId{1}),
      {.instruments = {make_instrument(0, 1), make_instrument(1, 1), make_instrument(3, 25)}}};
  LogTime log_time_;
  std::uint64_t last_epoch_ = 10;
  std::optional<Engine> engine_{std::in_place, harness_.context, harness_.channels};

 private:
  static std::string format_outcome(const OrderResponse& response) {
    switch (response.outcome) {
      case Outcome::kAccepted:
        return "accepted";
      case Outcome::kReplaced:
        return "replaced";
      case Outcome::kExecuted:
        return fmt::format("executed@{}", response.get_price());
      case Outcome::kReserved:
        return fmt::format("reserved@{}", response.get_price());
      case Outcome::kCanceled:
        return fmt::format("canceled:{}", static_cast<char>(+response.code));
      case Outcome::kRejected:
        return fmt::format("rejected:{:x}", +response.code);
      case Outcome::kModified:
        return fmt::format("modified:{}", static_cast<char>(response.code));
      default:
        return "ignored";
    }
  }
};

}  // namespace kestrel
