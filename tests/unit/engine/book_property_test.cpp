#include <random>

#include "engine_fixture.h"
#include "naive_book.h"

namespace kestrel {
namespace {

class BookPropertyTest : public EngineTest, public testing::WithParamInterface<unsigned> {
 protected:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  EnterRequest draw_order(std::uint32_t order_id) {
    const std::uint32_t account = draw_below(4);
    const Side side = draw_below(2) == 0 ? Side::kBuy : Side::kSell;
    // Odd seeds keep to a few levels. Even seeds span more pages of levels than a book caches.
    const std::uint32_t step = GetParam() % 2 == 1 ? 25 : 25 * 17;
    const std::uint32_t level_count = GetParam() % 2 == 1 ? 12 : 60;
    const std::uint32_t price =
        step * (90 + (is_buy(side) ? 0 : level_count * 7 / 12) + draw_below(level_count));
    EnterRequest order = make_order(account, order_id, side, 1 + draw_below(20), price);
    order.reserve_price = Price{price + (is_buy(side) ? 0 : step * draw_below(6))};
    order.instrument_id = static_cast<InstrumentId>(3 * draw_below(2));
    order.self_trade_prevention = static_cast<SelfTradePrevention>(draw_below(3));
    order.policy =
        draw_below(6) == 0 ? ExecutionPolicy::make_immediate_or_cancel() : ExecutionPolicy{};
    return order;
  }

  void run_step(std::uint32_t order_id) {
    const EnterRequest order = draw_order(order_id);
    const auto& orders = naive_book_.get_orders();
    const std::uint32_t action = draw_below(200);
    if (action < 130 || orders.empty()) {
      return compare_outcomes(order);
    }
    const EnterRequest target = std::next(orders.begin(), draw_below(orders.size()))->terms;
    if (action < 145) {
      const Side sell_side = action % 2 == 0 ? Side::kSell : Side::kSellShort;
      compare_outcomes(ModifyRequest{.side = draw_below(3) == 0 ? Side::kBuy : sell_side,
                                     .epoch = kFirstEpoch,
                                     .account_id = target.account_id,
                                     .order_id = target.order_id,
                                     .quantity = draw_below(20)});
    } else if (action < 165) {
      compare_outcomes(CancelRequest{.epoch = kFirstEpoch,
                                     .account_id = target.account_id,
                                     .order_id = target.order_id,
                                     .quantity = action % 2 * order.quantity});
    } else if (action < 194) {
      compare_outcomes(ReplaceRequest{.epoch = kFirstEpoch,
                                      .account_id = target.account_id,
                                      .order_id = order.order_id,
                                      .original_order_id = target.order_id,
                                      .quantity = order.quantity,
                                      .price = order.price,
                                      .reserve_price = order.price,
                                      .additional_reserved = compute_notional(order.price, 50)});
    } else {
      compare_outcomes(MassCancelRequest{
          .instrument_id = action == 194 ? kNoInstrument : target.instrument_id,
          .account_id = target.account_id,
          .epoch = kFirstEpoch,
          .side = action == 199 ? Side{} : unpack_side(static_cast<PackedSide>(draw_below(4)))});
    }
  }

  void compare_outcomes(const auto& request) {
    send_message(request);
    naive_book_.on_request(request);
    std::vector<std::string> reports;
    int completion_count = 0;
    for (const OrderResponse& response : harness_.take_messages<OrderResponse>(kGatewayA)) {
      completion_count += response.completed_request == request.type ? 1 : 0;
      if (response.outcome == Outcome::kExecuted || response.outcome == Outcome::kCanceled) {
        reports.push_back(NaiveBook::format_report(
            response.account_id, response.order_id, response.quantity,
            response.outcome == Outcome::kExecuted ? response.get_price() : Price{}));
      }
    }
    ASSERT_EQ(completion_count, 1);
    ASSERT_THAT(reports, testing::UnorderedElementsAreArray(naive_book_.take_reports()));
  }

  /// Returns each account's counters, from its trades and its open orders.
  std::array<FenceReply, 4> compute_expected_counters() {
    std::array<FenceReply, 4> expected{};
    const auto add_value = [&](AccountId account_id, Side side, Money value, bool is_executed) {
      FenceReply& reply = expected.at(to_underlying(account_id));
      reply.net_reserved += value;
      (is_buy(side) ? reply.buy_counter : reply.sell_counter) += value;
      (is_buy(side) ? reply.sell_counter : reply.buy_counter) -= is_executed ? value : Money{};
    };
    for (const Trade& trade : harness_.take_messages<Trade>(make_sequencer_node())) {
      add_value(trade.maker.account_id, trade.maker_side,
                compute_notional(trade.maker.reserve_price, trade.quantity), true);
      add_value(trade.taker.account_id, trade.taker_side,
                compute_notional(trade.taker.reserve_price, trade.quantity), true);
    }
    for (const auto& [terms, executed_quantity] : naive_book_.get_orders()) {
      add_value(terms.account_id, unpack_side(terms.side),
                compute_notional(terms.price, terms.quantity), false);
    }
    return expected;
  }

  std::mt19937 random_{GetParam()};
  NaiveBook naive_book_;
};

TEST_P(BookPropertyTest, MatchesNaiveBookAndConservesReservationsAcrossCheckpoints) {
  for (std::uint32_t order_id = 1; order_id <= 3'000; ++order_id) {
    ASSERT_NO_FATAL_FAILURE(run_step(order_id)) << "order " << order_id;
    if (order_id % 250 == 0) {
      restart_from_checkpoint();
    }
  }
  const auto expected = compute_expected_counters();
  for (std::uint32_t account = 0; account < expected.size(); ++account) {
    const FenceReply reply = fence_account(account);
    EXPECT_EQ(reply.net_reserved, expected[account].net_reserved);
    EXPECT_EQ(reply.buy_counter, expected[account].buy_counter);
    EXPECT_EQ(reply.sell_counter, expected[account].sell_counter);
  }
}

// The indexes are derived state, so neither a restart nor the hash seed may affect the result.
TEST_P(BookPropertyTest, RestartedReplicaHasTheSameCheckpoints) {
  ServiceHarness harness{harness_.context.node_id, harness_.genesis};
  harness.context.nonce = random_();
  harness.open_channel(kGatewayA);
  Engine replica{harness.context, harness.channels};
  for (std::uint32_t order_id = 1; order_id <= 1'000; ++order_id) {
    if (order_id % 200 == 1) {
      const ByteBuffer checkpoint = serialize_state(*engine_);
      ASSERT_TRUE(order_id == 1 || serialize_state(replica) == checkpoint) << "order " << order_id;
      Bytes bytes = checkpoint;
      replica.load_state(bytes);
    }
    const EnterRequest order = draw_order(order_id);
    ByteBuffer messages;
    append_value(messages, order);
    if (draw_below(50) == 0) {
      append_value(messages,
                   MassCancelRequest{.account_id = order.account_id, .epoch = kFirstEpoch});
    }
    for (Engine* const engine : {&*engine_, &replica}) {
      engine->on_messages(kGatewayA, messages, {});
      finish_command(*engine);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BookPropertyTest, testing::Range(1U, 21U));

}  // namespace
}  // namespace kestrel
