#pragma once

#include <deque>
#include <memory>
#include <memory_resource>

#include "core/connection.h"
#include "core/node_context.h"
#include "support/memory_disk.h"

namespace kestrel {

/// One call of a node. Nodes are deterministic, so equal calls reproduce the same work.
struct NodeInput {
  enum class Type : std::uint8_t { kDatagram, kPoll, kFlush, kConnect, kData };

  Type type{};
  ClockReading time;
  Datagram datagram;  // kData uses only the payload.
  ConnectionId connection_id{};
};

/// Passes each call to a node and records it.
class RecordingNode final : public Node {
 public:
  explicit RecordingNode(std::unique_ptr<Node> node) : node_{std::move(node)} {}

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    on_input({NodeInput::Type::kDatagram, now, datagram});
  }
  void on_poll(ClockReading now) override { on_input({NodeInput::Type::kPoll, now}); }
  void on_flush(ClockReading now) override { on_input({NodeInput::Type::kFlush, now}); }
  void on_input(NodeInput input);

  [[nodiscard]] const std::deque<NodeInput>& get_inputs() const { return inputs_; }

 private:
  std::unique_ptr<Node> node_;
  std::pmr::monotonic_buffer_resource payload_memory_;
  std::deque<NodeInput> inputs_;
};

/// A new node that receives the input of a recorded one. Its output is discarded.
class NodeReplay final : Transport, ConnectionTransport {
 public:
  /// `context` is that of the recorded node. Both arguments outlive this object.
  NodeReplay(const NodeContext& context, const std::deque<NodeInput>& inputs);

  /// Delivers the remaining input up to and including `end_time`.
  void run_until(MonotonicTime end_time);

  [[nodiscard]] const Metrics& get_metrics() const { return metrics_; }
  [[nodiscard]] const MemoryDisk& get_disk() const { return disk_; }

 private:
  void send(NodeId /*destination*/, MessageKind /*kind*/, Bytes /*header*/,
            Bytes /*body*/) override {}
  std::size_t write(ConnectionId /*connection_id*/, Bytes bytes) override { return bytes.size(); }
  bool has_pending_connections() override { return false; }
  bool has_unread_input(ConnectionId /*connection_id*/) override { return false; }
  void close(ConnectionId /*connection_id*/) override {}

  const std::deque<NodeInput>& inputs_;
  std::deque<NodeInput>::const_iterator next_input_;
  Metrics metrics_;
  MemoryDisk disk_;
  NodeContext context_;
  std::unique_ptr<Node> node_;
};

}  // namespace kestrel
