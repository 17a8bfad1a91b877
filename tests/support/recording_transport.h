#pragma once

#include <utility>
#include <vector>

#include "core/node.h"

namespace kestrel {

struct RecordedDatagram {
  NodeId destination;
  MessageKind kind{};
  ByteBuffer payload;
};

/// Stores every datagram for the test to inspect or deliver.
class RecordingTransport final : public Transport {
 public:
  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override {
    ByteBuffer payload;
    append_bytes(payload, header);
    append_bytes(payload, body);
    datagrams_.push_back({destination, kind, std::move(payload)});
  }

  bool is_link_ready(NodeId /*destination*/, Urgency /*urgency*/) override { return is_ready; }

  std::vector<RecordedDatagram> take_datagrams() { return std::exchange(datagrams_, {}); }

  bool is_ready = true;

 private:
  std::vector<RecordedDatagram> datagrams_;
};

}  // namespace kestrel
