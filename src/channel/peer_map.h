#pragma once

#include <array>
#include <map>

#include "channel/channel_command.h"

namespace kestrel {

/// One value for each peer, with stable addresses, constant-time lookup and ordered iteration.
template <typename Value>
class PeerMap {
 public:
  PeerMap() = default;
  PeerMap(const PeerMap&) = delete;
  PeerMap& operator=(const PeerMap&) = delete;

  /// Constructs the value from `arguments` on first use. Replica 0 is the key of a group.
  Value& get_value(NodeId peer, auto&&... arguments) {
    Value* const value = index_[get_peer_index(peer)];
    return value != nullptr ? *value : add_value(peer, arguments...);
  }

  void erase_value(NodeId peer) {
    values_.erase(get_replica(peer, 0));
    index_[get_peer_index(peer)] = nullptr;
  }

  [[nodiscard]] std::map<NodeId, Value>& get_values() { return values_; }
  [[nodiscard]] const std::map<NodeId, Value>& get_values() const { return values_; }

 private:
  [[gnu::cold, gnu::noinline]] Value& add_value(NodeId peer, auto&... arguments) {
    Value& value = values_.try_emplace(get_replica(peer, 0), arguments...).first->second;
    index_[get_peer_index(peer)] = &value;
    return value;
  }

  std::map<NodeId, Value> values_;
  std::array<Value*, kPeerIndexCount> index_{};
};

}  // namespace kestrel
