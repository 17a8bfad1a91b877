#pragma once

#include "bench/workload.h"
#include "engine/engine.h"
#include "support/service_harness.h"

// One Engine without replication, and the workloads of `kestrel bench` as its commands.

namespace kestrel::engine_benchmark {

inline constexpr std::size_t kInstrumentCount = 600;
inline constexpr NodeId kGateway = make_gateway_node(GatewayId{0});
inline constexpr Epoch kEpoch{2};

inline Genesis make_genesis(std::uint32_t account_count) {
  Genesis genesis{.instruments = bench::generate_instruments(kInstrumentCount, 1)};
  for (std::uint32_t index = 0; index < account_count; ++index) {
    genesis.accounts.push_back({AccountId{index}});
  }
  return genesis;
}

struct FencedEngine {
  explicit FencedEngine(std::uint32_t account_count)
      : harness{make_engine_node(EngineId{0}), make_genesis(account_count)} {
    harness.open_channel(kGateway);
    for (std::uint32_t index = 0; index < account_count; ++index) {
      apply_command(to_bytes(FenceRequest{.account_id = AccountId{index}, .epoch = kEpoch}));
    }
  }

  void apply_command(Bytes messages, NodeId source = kGateway) {
    for (const NodeId peer : {kGateway, make_sequencer_node()}) {
      harness.confirm_messages(peer);
    }
    engine.on_messages(source, messages, {});
    while (engine.has_unfinished_command()) {
      engine.resume_command();
    }
  }

  ServiceHarness harness;
  Engine engine{harness.context, harness.channels};
};

/// Runs a workload against an engine of its own, so that cancels and replaces name open orders.
class CommandGenerator final : bench::OrderView {
 public:
  CommandGenerator(const bench::WorkloadShape& shape, std::uint32_t account_count)
      : engine_{account_count},
        workload_{{.shape = shape, .rates = {.rate = 1e6}},
                  engine_.harness.genesis.instruments,
                  bench::draw_zipf_shares(account_count, shape.top_account_share, bench::Random{1}),
                  0},
        open_quantities_(account_count) {
    for (const Instrument& instrument : engine_.harness.genesis.instruments) {
      instruments_.emplace(instrument.symbol, instrument);
    }
    workload_.on_start(*this);
  }

  std::vector<ByteBuffer> generate_commands(std::size_t request_count, std::size_t batch_size) {
    std::vector<ByteBuffer> commands(request_count / batch_size);
    ByteBuffer messages;
    for (ByteBuffer& command : commands) {
      messages.clear();
      for (std::size_t count = 0; count < batch_size; ++count) {
        append_request(messages, workload_.take_request(*this));
      }
      command = messages;
      engine_.apply_command(command);
      for (const OrderResponse& response : engine_.harness.take_messages<OrderResponse>(kGateway)) {
        on_response(response);
      }
    }
    return commands;
  }

 private:
  [[nodiscard]] OrderId get_next_order_id(bench::AccountSlot /*slot*/) const override {
    return OrderId{1};
  }

  [[nodiscard]] bool is_order_closed(bench::AccountSlot slot, OrderId order_id) const override {
    const std::vector<Quantity>& quantities = open_quantities_[slot];
    return to_underlying(order_id) < quantities.size() && quantities[to_underlying(order_id)] == 0;
  }

  void append_request(ByteBuffer& messages, const bench::ScheduledRequest& request) const {
    const auto append_message = [&](auto message) {
      message.account_id = AccountId{request.account_slot};
      message.epoch = kEpoch;
      message.order_id = request.order_id;
      append_value(messages, message);
    };
    if (request.action == bench::Action::kCancel) {
      append_message(CancelRequest{});
    } else if (request.action == bench::Action::kReplace) {
      append_message(
          ReplaceRequest{.original_order_id = request.original_order_id,
                         .quantity = request.quantity,
                         .price = request.price,
                         .reserve_price = request.price,
                         .additional_reserved = compute_notional(request.price, request.quantity)});
    } else {
      const Instrument& instrument = instruments_.at(request.symbol);
      append_message(EnterRequest{
          .quantity = request.quantity,
          .side = pack_side(request.side),
          .instrument_id = instrument.id,
          .price = request.price,
          .reserve_price = is_buy(request.side) ? request.price : instrument.upper_band,
          .policy = request.time_in_force == TimeInForce::kDay
                        ? ExecutionPolicy{}
                        : ExecutionPolicy::make_immediate_or_cancel()});
    }
  }

  void on_response(const OrderResponse& response) {
    KESTREL_ASSERT(response.outcome != Outcome::kRejected, "reject reason {}", response.code);
    std::vector<Quantity>& quantities = open_quantities_[to_underlying(response.account_id)];
    const std::size_t index = to_underlying(response.order_id);
    quantities.resize(std::max(quantities.size(), index + 1));
    if (response.outcome == Outcome::kAccepted || response.outcome == Outcome::kReplaced) {
      quantities[to_underlying(response.get_original_order_id())] = 0;
      quantities[index] = response.quantity;
    } else {
      quantities[index] -= response.quantity;
    }
  }

  FencedEngine engine_;
  bench::Workload workload_;
  boost::unordered_flat_map<Symbol, Instrument> instruments_;
  std::vector<std::vector<Quantity>> open_quantities_;  // By account and order id.
};

}  // namespace kestrel::engine_benchmark
