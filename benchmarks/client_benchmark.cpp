#include <benchmark/benchmark.h>

#include <deque>
#include <random>

#include "client/client_session.h"

namespace kestrel {
namespace {

constexpr std::size_t kAccountsPerSession = 250;
constexpr std::size_t kOrdersPerBatch = 16;

struct DiscardingTransport : ClientTransport {
  void connect(std::size_t /*gateway_index*/) override {}
  std::size_t write(Bytes bytes) override { return bytes.size(); }
  void close() override {}
};

void decode_enter_order(benchmark::State& state) {
  ByteBuffer packet;
  ouch::append_packet(packet, ouch::EnterOrder{.account_index = 3});
  Bytes payload = Bytes{packet}.subspan(soup::kHeaderSize);
  for (auto _ : state) {
    benchmark::DoNotOptimize(payload);
    benchmark::DoNotOptimize(ouch::decode_request(
        payload, [](const auto& request) { benchmark::DoNotOptimize(&request); }));
  }
}

void encode_accepted(benchmark::State& state) {
  std::array<std::byte, ouch::kMaxPacketSize<ouch::Accepted>> packet{};
  ouch::Accepted report{.account_index = 3};
  benchmark::DoNotOptimize(&packet);
  benchmark::DoNotOptimize(&report);
  for (auto _ : state) {
    benchmark::DoNotOptimize(ouch::encode_packet(report, packet));
  }
}

void log_in(ClientSession& session) {
  ByteBuffer input;
  for (soup::Grant grant; grant.account_index < kAccountsPerSession; ++grant.account_index) {
    soup::append_debug(input, soup::encode_grant(grant));
  }
  soup::append_login_accepted(input, {});
  ouch::AccountQueryResponse end_marker{.execution_cursor = ouch::ExecutionCursor{}};
  for (; end_marker.account_index < kAccountsPerSession; ++end_marker.account_index) {
    ouch::append_packet(input, end_marker);
  }
  session.on_poll({});
  session.on_data(input, {});
}

template <typename Report>
void answer_requests(ClientSession& session, std::span<const ouch::CancelOrder> orders) {
  std::array<std::byte, kOrdersPerBatch * ouch::kMaxPacketSize<Report>> input;
  std::size_t size = 0;
  for (const ouch::CancelOrder& order : orders) {
    const Report report{
        .order_id = order.order_id, .quantity = 1, .account_index = order.account_index};
    size += ouch::encode_packet(report, MutableBytes{input}.subspan(size));
  }
  session.flush();
  session.on_data({input.data(), size}, {});
}

/// One iteration is one request and its report. The argument is the session count. Accounts are
/// drawn uniformly, which is the worst case for the cache.
void enter_and_cancel_orders(benchmark::State& state) {
  DiscardingTransport transport;
  ClientListener listener;
  std::deque<ClientSession> sessions;
  for (int index = 0; index < state.range(0); ++index) {
    log_in(sessions.emplace_back(ClientSessionConfig{.account_count = kAccountsPerSession},
                                 transport, listener));
  }
  std::mt19937 generator;
  std::array<ouch::CancelOrder, kOrdersPerBatch> cancels;
  while (state.KeepRunningBatch(2 * kOrdersPerBatch)) {
    ClientSession& session = sessions[generator() % sessions.size()];
    for (ouch::CancelOrder& cancel : cancels) {
      cancel.account_index = generator() % kAccountsPerSession;
      cancel.order_id =
          session.enter_order({.quantity = 1, .account_index = cancel.account_index}).value();
    }
    answer_requests<ouch::Accepted>(session, cancels);
    for (const ouch::CancelOrder& cancel : cancels) {
      benchmark::DoNotOptimize(session.cancel_order(cancel));
    }
    answer_requests<ouch::Canceled>(session, cancels);
  }
}

BENCHMARK(decode_enter_order);
BENCHMARK(encode_accepted);
BENCHMARK(enter_and_cancel_orders)->Arg(1)->Arg(20)->Arg(160);

}  // namespace
}  // namespace kestrel
