#pragma once

#include <functional>

#include "bench/workload.h"
#include "client/client_session.h"
#include "replay/node_replay.h"
#include "unit/gateway/test_cluster.h"

namespace kestrel {

struct RecordedLoadConfig {
  ClusterConfig cluster{.engine_count = 2};
  std::size_t account_count = 40'000;  // A multiple of accounts_per_login.
  std::size_t accounts_per_login = 250;
  std::size_t instrument_count = 600;
  /// Gateway 0 gets one login in this many, and gateway 1 stands in for the other gateways.
  std::size_t gateway_count = 8;
  std::function<void(Genesis&)> change_genesis = [](Genesis&) {};
};

/// Runs the standard workload of `kestrel bench` through real clients and a whole cluster, in one
/// thread and on a simulated clock, and records the input of every node.
class RecordedLoad final : bench::OrderView {
 public:
  /// Returns after every account has logged in.
  explicit RecordedLoad(const RecordedLoadConfig& config);

  /// Makes every account rest `order_count` orders at once, and then cancel them.
  void enter_and_cancel_orders(std::uint32_t order_count);

  /// Sends `request_count` requests, `requests_per_step` in each 100 microseconds.
  void send_requests(std::size_t request_count, std::size_t requests_per_step);

  [[nodiscard]] MonotonicTime get_time() const { return cluster_.get_time().monotonic; }
  /// Counts the requests sent to gateway 0.
  [[nodiscard]] std::size_t get_gateway_request_count() const { return gateway_request_count_; }
  [[nodiscard]] NodeReplay start_replay(NodeId node_id);

 private:
  struct Connection final : ClientTransport {
    Connection(RecordedLoad& load, NodeId gateway_id, const ClientSessionConfig& config);

    void connect(std::size_t gateway_index) override;
    std::size_t write(Bytes bytes) override;
    void close() override;

    RecordedLoad& load;
    NodeId gateway_id;
    ConnectionId id{};
    gateway::TestSocket* socket = nullptr;
    ClientListener listener;
    ClientSession session;
  };

  [[nodiscard]] OrderId get_next_order_id(bench::AccountSlot slot) const override;
  [[nodiscard]] bool is_order_closed(bench::AccountSlot slot, OrderId order_id) const override;

  RecordingNode& get_node(NodeId node_id);
  void submit_request(const bench::ScheduledRequest& request);
  void run_step();

  std::size_t accounts_per_login_;
  Genesis genesis_;
  gateway::TestCluster cluster_;
  bench::Workload workload_;
  std::deque<Connection> connections_;  // One for each login.
  std::size_t gateway_request_count_ = 0;
};

}  // namespace kestrel
