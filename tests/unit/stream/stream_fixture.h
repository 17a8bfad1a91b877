#pragma once

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "accounts/account_service.h"
#include "stream/client/stream_subscriber.h"
#include "stream/server/stream_server.h"
#include "support/memory_disk.h"
#include "support/recording_transport.h"

namespace kestrel {

/// Keeps ledgers as a gateway does, and records every callback.
class RecordingGateway final : public StreamListener {
 public:
  explicit RecordingGateway(const NodeContext& context)
      : gateway_id{context.node_id.index}, subscriber{context, *this} {}

  void on_events(EventSpan new_events) override;
  void on_stream_reset() override;
  void on_ledger_loaded(const AccountLedger& ledger) override;
  void on_execution_page(std::uint64_t tag, AccountId account_id, EventSpan reports,
                         std::span<const Epoch> epochs, ReplayStatus status,
                         Sequence day_start) override;

  GatewayId gateway_id;
  StreamSubscriber subscriber;
  std::vector<StreamEvent> events;
  std::map<AccountId, AccountLedger> ledgers;  // Of the accounts that this gateway owns.
  std::vector<AccountLedger> loaded_ledgers;
  std::map<std::uint64_t, std::optional<std::vector<StreamEvent>>> executions;  // By tag.
  std::map<std::uint64_t, std::vector<StreamEvent>> paged_reports;       // Of unfinished replays.
  std::map<std::uint64_t, std::vector<StreamEvent>> incomplete_reports;  // After kUnavailable.
  std::map<Sequence, Epoch> report_epochs;
  Sequence page_day_start{};  // Of the newest page.
  bool should_continue_replays = true;
};

/// Three stream servers, two account services and two gateways on a seeded, faulty network. The
/// fixture stands in for the sequencer's state machine, and its event list is the ground truth.
class StreamFixture : public testing::Test {
 protected:
  static constexpr Duration kTickDuration = 50us;
  static constexpr AccountId kAccount{0};
  static constexpr AccountId kOtherAccount{1};
  static constexpr NodeId kGatewayNode = make_gateway_node(GatewayId{0});
  static constexpr NodeId kToolNode{Role::kTool};

  struct Endpoint {
    RecordingTransport transport;
    Metrics metrics;
    MemoryDisk disk;
  };
  struct Packet {
    NodeId source;
    NodeId destination;
    MessageKind kind{};
    ByteBuffer payload;
  };

  StreamFixture();

  /// Starts every node and waits until the gateways are current.
  void start_nodes(std::uint32_t account_count = 8);
  void start_server(std::uint8_t index);
  /// Restarts the replica with an empty disk.
  void erase_server(std::uint8_t index);
  void start_service(std::size_t index);
  void start_gateway(std::uint16_t index);
  NodeContext make_context(NodeId node_id);

  Sequence commit_event(StreamEvent event);
  Sequence commit_grant(AccountId account_id, std::uint16_t gateway_index);
  Sequence commit_report(AccountId account_id, MatchNumber match_number, Liquidity liquidity);
  void commit_trades(AccountId account_id, std::size_t count);
  Sequence commit_instrument(std::uint16_t id, bool is_halted);
  Sequence commit_market_open(std::uint32_t day_number);
  /// Stops every node, and continues with the next generation and the sequencers' files.
  void start_next_generation();
  /// Grants the account to gateway 0, loads its ledger and checks the result.
  void log_in(AccountId account_id);

  void run_tick();
  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 2s);
  [[nodiscard]] bool run_until_current(Duration timeout = 2s);
  void drop_packets(MessageKind kind, NodeId destination);

  [[nodiscard]] Sequence get_last_sequence() const;
  [[nodiscard]] const StreamEvent& get_event(Sequence sequence) const;
  [[nodiscard]] bool is_current(std::size_t gateway_index = 0) const;
  [[nodiscard]] std::uint64_t get_metric(NodeId node_id, const std::string& name) const;
  /// Applies every event of the account through `sequence`, without following its chain.
  [[nodiscard]] AccountLedger compute_ledger(AccountId account_id, Sequence sequence) const;
  void expect_exact_ledgers() const;

  ClusterConfig config_;
  Genesis genesis_;
  MonotonicTime now_{1s};
  std::seed_seq seed_{1};
  std::mt19937_64 random_{seed_};
  std::uint8_t leader_index_ = 0;
  StreamRole backup_role_ = StreamRole::kNone;
  LogProgress log_progress_{.applied_index = 1, .leader = {.last_index = 1}};
  bool are_heartbeats_answered_ = true;
  Duration latency_ = kTickDuration;
  Duration jitter_{};
  double loss_rate_ = 0;
  double duplicate_rate_ = 0;
  std::function<bool(const Packet&)> should_drop_;
  std::function<Duration(const Packet&)> get_extra_delay_;
  std::function<void(const Datagram&)> on_tool_datagram_;
  std::vector<StreamEvent> events_;
  std::map<NodeId, Endpoint> endpoints_;
  std::array<std::optional<StreamServer>, kReplicaCount> servers_;
  std::array<std::optional<AccountService>, 4> services_;  // start_nodes starts two.
  std::array<std::optional<RecordingGateway>, 2> gateways_;

 private:
  void send_packet(const Packet& packet);
  void deliver_packet(const Packet& packet);
  void poll_nodes();
  void collect_packets();

  std::multimap<MonotonicTime, Packet> packets_;  // By delivery time.
  std::map<AccountId, std::vector<Sequence>> account_sequences_;
};

}  // namespace kestrel
