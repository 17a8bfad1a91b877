#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "core/node.h"
#include "core/rule_version.h"
#include "simulation/environment.h"

namespace kestrel::simulation {

struct Packet {
  NodeId source;
  MessageKind kind{};
  ByteBuffer payload;
  RuleVersion rule_version = kOldestRuleVersion;  // Active at the sender.
};

using PacketPointer = std::shared_ptr<const Packet>;

/// A fault on the packets that match all three sets. An empty set matches everything.
struct NetworkRule {
  std::set<NodeId> sources;
  std::set<NodeId> destinations;
  std::set<MessageKind> kinds;
  double drop_probability = 0;
  double corruption_probability = 0;
  double duplicate_probability = 0;
  Duration delay{};
  Duration jitter{};  // Reorders packets.
};

/// Carries datagrams between simulated hosts.
class Network {
 public:
  using Receiver = std::function<void(PacketPointer)>;
  using RuleHandle = std::list<NetworkRule>::const_iterator;

  explicit Network(Environment& environment) : environment_{environment} {}

  void add_receiver(NodeId node_id, Receiver receiver) {
    receivers_[node_id] = std::move(receiver);
  }
  [[nodiscard]] std::vector<NodeId> list_node_ids() const;
  void send_packet(NodeId destination, const PacketPointer& packet);

  RuleHandle add_rule(NetworkRule rule) { return rules_.insert(rules_.end(), std::move(rule)); }
  void remove_rule(RuleHandle handle) { rules_.erase(handle); }

 private:
  void route_packet(NodeId destination, const Receiver& receiver, const PacketPointer& packet);
  void schedule_delivery(Duration delay, const Receiver& receiver, const PacketPointer& packet);

  Environment& environment_;
  std::map<NodeId, Receiver> receivers_;
  std::list<NetworkRule> rules_;
  std::uint64_t& dropped_count_ = environment_.coverage["sim_datagrams_dropped"];
  std::uint64_t& corrupted_count_ = environment_.coverage["sim_datagrams_corrupted"];
  std::uint64_t& duplicated_count_ = environment_.coverage["sim_datagrams_duplicated"];
};

}  // namespace kestrel::simulation
