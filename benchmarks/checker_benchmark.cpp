#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "checker/checker.h"
#include "wire/ouch.h"

namespace kestrel::history {
namespace {

constexpr std::uint32_t kAccountsPerSession = 250;
constexpr std::size_t kOrdersPerRound = 1'000;
constexpr Quantity kQuantity = 10;
constexpr Price kPrice{100};

/// The history of a correct cluster with Zipf-skewed accounts. In each round, half of the new
/// orders execute and the others are canceled.
class SyntheticHistory {
 public:
  explicit SyntheticHistory(std::uint32_t account_count)
      : checker_{make_config(account_count)}, last_order_ids_(account_count) {
    std::vector<AccountId> account_ids;
    for (std::uint32_t account = 0; account < account_count; ++account) {
      account_ids.push_back(AccountId{account});
      if (account_ids.size() == kAccountsPerSession) {
        std::ignore =
            checker_.get_shard(0).on_session_start(account, std::exchange(account_ids, {}));
      }
      add_message(account, ouch::AccountQueryResponse{.next_order_id = OrderId{1},
                                                      .execution_cursor = ouch::ExecutionCursor{}});
      records_.push_back(
          {.type = EngineRecordType::kFence, .account_id = AccountId{account}, .epoch = Epoch{1}});
    }
    feed_round();
  }

  void generate_round() {
    std::vector<std::pair<std::uint32_t, OrderId>> orders(kOrdersPerRound);
    for (auto& [account, order_id] : orders) {
      account = std::pow(last_order_ids_.size(), std::uniform_real_distribution{}(random_)) - 1;
      order_id = OrderId{++last_order_ids_[account]};
      add_message(account,
                  ouch::EnterOrder{
                      .order_id = order_id, .quantity = kQuantity, .price = to_underlying(kPrice)});
      records_.push_back({EngineRecordType::kEnter,
                          {},
                          kNoGateway,
                          AccountId{account},
                          Epoch{1},
                          order_id,
                          kQuantity,
                          kPrice});
    }
    for (const auto& [account, order_id] : orders) {
      add_message(account,
                  ouch::Accepted{
                      .order_id = order_id, .quantity = kQuantity, .price = to_underlying(kPrice)});
    }
    for (const auto& [account, order_id] : std::span{orders}.first(kOrdersPerRound / 2)) {
      add_execution(account, order_id);
    }
    for (const auto& [account, order_id] : std::span{orders}.last(kOrdersPerRound / 2)) {
      add_message(account, ouch::CancelOrder{order_id});
      add_message(account, ouch::Canceled{0, order_id, kQuantity});
    }
  }

  void feed_round() {
    CheckerShard& shard = checker_.get_shard(0);
    for (const Packet& packet : packets_) {
      const Bytes message = Bytes{packet.bytes}.first(packet.size).subspan(soup::kHeaderSize);
      packet.is_report ? shard.on_report(packet.session_id, message)
                       : shard.on_request(packet.session_id, message);
    }
    for (const EngineRecord& record : records_) {
      checker_.get_router().on_engine_record(record);
    }
    for (const StreamEvent& event : events_) {
      checker_.get_router().on_stream_event(event);
    }
    checker_.drain_logs();
    packets_.clear();
    records_.clear();
    events_.clear();
  }

  CheckResult finish_checks() { return checker_.finish_checks().value(); }

 private:
  struct Packet {
    SessionId session_id{};
    bool is_report = false;
    std::uint16_t size = 0;
    std::array<std::byte, 80> bytes{};
  };

  static CheckerConfig make_config(std::uint32_t account_count) {
    CheckerConfig config{.engine_count = 1};
    for (std::uint32_t account = 0; account < account_count; ++account) {
      config.accounts.push_back({.id = AccountId{account}, .balance = kMaxBalance});
    }
    return config;
  }

  template <typename Message>
  void add_message(std::uint32_t account, Message message) {
    message.account_index = account % kAccountsPerSession;
    std::array<std::byte, ouch::kMaxPacketSize<Message>> bytes{};
    Packet packet{SessionId{account / kAccountsPerSession}, ouch::ReportMessage<Message>};
    packet.size = ouch::encode_packet(message, bytes);
    std::copy_n(bytes.begin(), packet.bytes.size(), packet.bytes.begin());
    packets_.push_back(packet);
  }

  void add_execution(std::uint32_t account, OrderId order_id) {
    const bool is_maker = event_count_ % 2 == 0;
    const TradeReport report{.match_number = MatchNumber{event_count_ / 2 + 1},
                             .order_id = order_id,
                             .quantity = kQuantity,
                             .price = kPrice,
                             .reserve_price = kPrice,
                             .side = is_maker ? Side::kSell : Side::kBuy,
                             .liquidity = is_maker ? Liquidity::kAdded : Liquidity::kRemoved};
    StreamEvent& event =
        events_.emplace_back(make_event(EventType::kTradeReport, AccountId{account}, report));
    event.sequence = Sequence{++event_count_};
    event.previous_sequence = std::exchange(last_sequences_[account], event.sequence);
    add_message(account, ouch::Executed{0, order_id, kQuantity, to_underlying(kPrice),
                                        report.liquidity, report.match_number});
  }

  Checker checker_;
  std::mt19937_64 random_{1};
  std::vector<std::uint32_t> last_order_ids_;
  std::vector<Sequence> last_sequences_ = std::vector<Sequence>(last_order_ids_.size());
  std::uint64_t event_count_ = 0;
  std::vector<Packet> packets_;
  std::vector<EngineRecord> records_;
  std::vector<StreamEvent> events_;
};

/// An item is one client message or log record. The argument is the shard's account count.
void check_history(benchmark::State& state) {
  SyntheticHistory history{static_cast<std::uint32_t>(state.range(0))};
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    history.generate_round();
    state.ResumeTiming();
    history.feed_round();
  }
  const CheckResult result = history.finish_checks();
  KESTREL_ASSERT(result.violation_count == 0, "{}", format_result(result));
  const CheckCounts& counts = result.counts;
  state.SetItemsProcessed(counts.request_count + counts.report_count + counts.stream_event_count +
                          counts.engine_record_count);
  state.counters["requests_per_second"] =
      benchmark::Counter(counts.request_count, benchmark::Counter::kIsRate);
}
BENCHMARK(check_history)->Arg(5'000)->Arg(40'000);

}  // namespace
}  // namespace kestrel::history
