#include "replay/node_replay.h"

#include "accounts/account_service.h"
#include "engine/engine_node.h"
#include "gateway/gateway.h"
#include "sequencer/sequencer_node.h"

namespace kestrel {
namespace {

void deliver_input(Node& node, const NodeInput& input) {
  switch (input.type) {
    case NodeInput::Type::kDatagram:
      return node.on_datagram(input.datagram, input.time);
    case NodeInput::Type::kPoll:
      return node.on_poll(input.time);
    case NodeInput::Type::kFlush:
      return node.on_flush(input.time);
    case NodeInput::Type::kConnect:
      return static_cast<Gateway&>(node).on_connect(input.connection_id, input.time);
    case NodeInput::Type::kData:
      return static_cast<Gateway&>(node).on_data(input.connection_id, input.datagram.payload,
                                                 input.time);
  }
}

}  // namespace

void RecordingNode::on_input(NodeInput input) {
  deliver_input(*node_, input);
  if (Bytes& payload = input.datagram.payload; !payload.empty()) {
    auto* const copy = static_cast<std::byte*>(payload_memory_.allocate(payload.size()));
    std::ranges::copy(payload, copy);
    payload = {copy, payload.size()};
  }
  inputs_.push_back(input);
}

NodeReplay::NodeReplay(const NodeContext& context, const std::deque<NodeInput>& inputs)
    : inputs_{inputs},
      next_input_{inputs.begin()},
      context_{context.node_id, context.nonce, context.config, context.genesis, *this, metrics_} {
  switch (context.node_id.role) {
    case Role::kGateway:
      node_ = std::make_unique<Gateway>(context_, static_cast<ConnectionTransport&>(*this));
      break;
    case Role::kEngine:
      node_ = std::make_unique<EngineNode>(context_, disk_);
      break;
    case Role::kSequencer:
      node_ = std::make_unique<SequencerNode>(context_, disk_);
      break;
    default:
      node_ = std::make_unique<AccountService>(context_, disk_);
      break;
  }
}

void NodeReplay::run_until(MonotonicTime end_time) {
  for (; next_input_ != inputs_.end() && next_input_->time.monotonic <= end_time; ++next_input_) {
    deliver_input(*node_, *next_input_);
  }
}

}  // namespace kestrel
