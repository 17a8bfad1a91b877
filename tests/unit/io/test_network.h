#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <random>
#include <string>
#include <thread>

#include "io/network_transport.h"

namespace kestrel {

inline constexpr NodeId kGateway = make_gateway_node(GatewayId{0});
inline constexpr NodeId kEngine = make_engine_node(EngineId{0});
inline constexpr NodeId kSequencer = make_sequencer_node();
inline constexpr NodeId kAccountService{Role::kAccountService};
inline constexpr std::uint64_t kFingerprint = 0x1234;
inline constexpr Duration kTestTimeout = 30s;

inline Bytes to_payload(std::string_view text) { return std::as_bytes(std::span{text}); }

inline std::string to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename Value>
Value take_value(Result<Value> result) {
  KESTREL_ASSERT(result.has_value(), "{}", result.error().message.c_str());
  return std::move(*result);
}

/// Returns false if `condition` does not hold within kTestTimeout.
[[nodiscard]] bool wait_until(const auto& condition) {
  const MonotonicTime deadline = read_clocks().monotonic + kTestTimeout;
  while (!condition()) {
    if (read_clocks().monotonic > deadline) {
      return false;
    }
    std::this_thread::sleep_for(50us);
  }
  return true;
}

inline void send_text(Transport& transport, NodeId destination, std::string_view text,
                      MessageKind kind = MessageKind::kChannel) {
  transport.send(destination, kind, {}, to_payload(text));
}

/// Returns at least `min_count` payloads, unless kTestTimeout expires.
inline std::vector<std::string> receive_texts(NetworkTransport& transport, std::size_t min_count) {
  std::vector<std::string> texts;
  const auto record_text = [&](const Datagram& datagram) {
    texts.push_back(to_text(datagram.payload));
  };
  EXPECT_TRUE(wait_until([&] {
    transport.receive_from_rings(record_text);
    transport.receive_unicast(record_text);
    transport.receive_multicast(record_text);
    transport.receive_delayed(record_text);
    return texts.size() >= min_count;
  }));
  return texts;
}

/// Four nodes on a random loopback address, so that concurrent tests do not share ports.
class TestNetwork {
 public:
  explicit TestNetwork(TransportKind transport = TransportKind::kUdp) {
    std::random_device random;
    const std::string suffix = fmt::format("{}.{}", random() % 256, 1 + random() % 254);
    deployment.hosts = {{"local", fmt::format("127.{}.{}", 1 + random() % 254, suffix)}};
    std::uint16_t port = 9100;
    for (const NodeId node_id : {kGateway, kEngine, kSequencer, kAccountService}) {
      deployment.nodes.push_back({.id = node_id, .host = "local", .udp_port = port++});
    }
    deployment.transport = transport;
    deployment.multicast_group = "239.193." + suffix;
    deployment.multicast_port = port;
    deployment.shared_memory_prefix = fmt::format("kestrel-test-{:08x}", random());
  }

  ~TestNetwork() {
    for (const auto& path : list_shared_files()) {
      std::filesystem::remove(path);
    }
  }

  Result<std::unique_ptr<NetworkTransport>> try_open_node(NodeId node_id) {
    return NetworkTransport::open(deployment, node_id, kFingerprint, metrics[node_id]);
  }
  std::unique_ptr<NetworkTransport> open_node(NodeId node_id) {
    return take_value(try_open_node(node_id));
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_shared_files() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator{"/dev/shm"}) {
      if (entry.path().filename().string().starts_with(deployment.shared_memory_prefix + "-")) {
        paths.push_back(entry.path());
      }
    }
    return paths;
  }

  Deployment deployment;
  std::map<NodeId, Metrics> metrics;
};

}  // namespace kestrel
