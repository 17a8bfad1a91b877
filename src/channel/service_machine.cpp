#include "channel/service_machine.h"

#include <boost/container/static_vector.hpp>

#include "core/checkpoint_section.h"
#include "core/prefetch.h"
#include "core/result.h"
#include "legacy/flat_checkpoint.h"
#include "wire/message_type.h"
#include "wire/packed_trades.h"

namespace kestrel {
namespace {

/// Returns whether this build knows a command of `type` with a body of `size` bytes.
bool is_known_command(CommandType type, std::size_t size) {
  switch (type) {
    case CommandType::kMessages:
      return true;
    case CommandType::kConfirmation:
      return size == sizeof(Confirmation);
    case CommandType::kOpen:
    case CommandType::kVerified:
      return size == sizeof(std::uint64_t);
    case CommandType::kClose:
    case CommandType::kPeerSilent:
    case CommandType::kTimer:
      return size == 0;
  }
  return false;
}

[[gnu::cold]] Result<> refuse_command(Command command) {
  return make_error("its tag {:#06x} with {} bytes is no known command", command.tag,
                    command.body.size());
}

[[gnu::cold]] Result<> refuse_messages(NodeId peer, Bytes messages) {
  return make_error("it has {} from {} {}, which this release does not accept",
                    describe_unknown_message(messages), get_role_name(peer.role), peer.index);
}

/// Each end upgrades by itself, so only the peer's first confirmation tells which of the messages
/// of format 1 it lacks. Those become the first ones; nothing has been sent before it.
Result<> discard_v1_messages(ChannelState& state, std::uint64_t received_offset) {
  if (received_offset == state.v1_confirmed_offset) {
    return {};
  }
  const std::uint64_t size = received_offset - state.v1_confirmed_offset;
  if (state.outbound.get_begin_count() != 0 || size > state.outbound.get_size()) {
    return make_error("it received {} bytes before the upgrade, and this group had {} confirmed",
                      received_offset, state.v1_confirmed_offset);
  }
  const ByteBuffer messages = state.outbound.copy_messages(0);
  state.outbound = {};
  state.outbound.push_messages(Bytes{messages}.subspan(size));
  state.v1_confirmed_offset = received_offset;
  return {};
}

Result<> confirm_messages(ChannelState& state, const Confirmation& confirmation) {
  KESTREL_RETURN_IF_ERROR(discard_v1_messages(state, confirmation.v1_received_offset));
  if (confirmation.received_count > state.outbound.get_end_count()) {
    return make_error("it has received {} messages, but this group has sent {}",
                      confirmation.received_count, state.outbound.get_end_count());
  }
  if (confirmation.discarded_count > state.received_count) {
    return make_error("this group had confirmed {} of its messages, but now has {}",
                      confirmation.discarded_count, state.received_count);
  }
  state.outbound.confirm_messages(confirmation.received_count);
  return {};
}

}  // namespace

ServiceMachine::ServiceMachine(const NodeContext& context, ChannelTable& channels, Service& service)
    : StateMachine{service}, context_{context}, channels_{channels}, service_{service} {
  for (std::size_t role = 0; role < kPeerRoleCount; ++role) {
    accepted_messages_[role] =
        &service.get_accepted_sizes(static_cast<Role>(role), context.node_id.role);
  }
}

Result<> ServiceMachine::apply_command(const Command& command, EntryTime time) {
  const NodeId peer = get_command_peer(command.tag);
  const CommandType type = get_command_type(command.tag);
  if (!is_valid_peer(peer) || (type != CommandType::kMessages &&
                               !is_known_command(type, command.body.size()))) [[unlikely]] {
    return refuse_command(command);
  }
  Channel& channel = channels_.get_channel(peer);
  channels_.mark_dirty(channel);
  if (command.rule_version >= RuleVersion::kEntryStamps && context_.node_id.role == Role::kEngine) {
    channels_.start_stamped_command(time.wall);
  }
  switch (type) {
    [[likely]] case CommandType::kMessages:
      return apply_messages(channel, command.body, time);
    case CommandType::kConfirmation:
      apply_confirmation(channel, load_value<Confirmation>(command.body));
      break;
    case CommandType::kOpen:
      change_session(channel, load_value<std::uint64_t>(command.body));
      break;
    case CommandType::kClose:
      change_session(channel, 0);
      break;
    case CommandType::kPeerSilent:
      service_.on_peer_silent(peer);
      break;
    case CommandType::kTimer:
      channels_.on_timer_applied();
      service_.on_timer(time);
      break;
    case CommandType::kVerified:
      verified_view_ = load_value<std::uint64_t>(command.body);
      break;
  }
  return {};
}

inline Result<> ServiceMachine::apply_messages(Channel& channel, Bytes messages, EntryTime time) {
  const MessageSizes& sizes = *accepted_messages_[to_underlying(channel.peer.role)];
  std::uint64_t count = 0;
  for (Bytes remainder = messages; !remainder.empty(); ++count) {
    if (consume_known_message(remainder, sizes).empty()) [[unlikely]] {
      count = unpack_messages(messages, sizes);
      if (count == 0) {
        return refuse_messages(channel.peer, remainder);
      }
      break;
    }
  }
  if (channel.peer.role == Role::kEngine) {
    KESTREL_RETURN_IF_ERROR(service_.check_engine_messages(messages));
  }
  channel.state.received_count += count;
  service_.on_messages(channel.peer, messages, time);
  return {};
}

std::uint64_t ServiceMachine::unpack_messages(Bytes& messages, const MessageSizes& sizes) {
  const auto trades = parse_packed_trades(messages);
  if (!trades || sizes[to_underlying(MessageType::kTrade)] == 0) {
    return 0;
  }
  messages = unpack_trades(*trades, unpacked_trades_);
  return trades->get_row_count();
}

void ServiceMachine::prefetch_commands(std::span<const Command> commands) {
  boost::container::static_vector<Bytes, kPrefetchBatchSize> bodies;
  for (const Command& command : commands) {
    if (get_command_type(command.tag) == CommandType::kMessages &&
        bodies.size() < bodies.capacity()) {
      bodies.push_back(command.body);
    }
  }
  service_.prefetch_messages({bodies.data(), bodies.size()});
}

void ServiceMachine::on_history_started(HistoryId id) {
  for (auto& [peer, channel] : channels_.get_channels()) {
    channel.state.is_peer_checked = false;
  }
  service_.on_history_started(id);
}

void ServiceMachine::save_state(CheckpointWriter& checkpoint) const {
  save_field(checkpoint, kSectionsMagic);
  save_section(checkpoint, SectionTag::kVerifiedView, verified_view_);
  save_section(checkpoint, SectionTag::kChannels, channels_);
  service_.save_state(checkpoint);
}

std::size_t ServiceMachine::estimate_checkpoint_size() const {
  std::size_t size = service_.estimate_state_size();
  for (const auto& [peer, channel] : channels_.get_channels()) {
    size += channel.state.outbound.get_size();
  }
  return size;
}

Result<> ServiceMachine::check_state(Bytes checkpoint) const {
  return is_flat_checkpoint(checkpoint)
             ? Result<>{}
             : check_sections(checkpoint.subspan(sizeof(kSectionsMagic)));
}

void ServiceMachine::load_state(Bytes checkpoint) {
  ByteBuffer converted;
  if (is_flat_checkpoint(checkpoint)) {
    converted = convert_flat_checkpoint(checkpoint, context_.node_id.role, context_.genesis);
    checkpoint = converted;
  }
  checkpoint = checkpoint.subspan(sizeof(kSectionsMagic));
  load_section(checkpoint, SectionTag::kVerifiedView, verified_view_);
  load_section(checkpoint, SectionTag::kChannels, channels_);
  service_.load_state(checkpoint);
  KESTREL_ASSERT(checkpoint.empty(), "{} checkpoint bytes are unread", checkpoint.size());
}

/// The peer wrote `confirmation` from committed state before this entry was appended. Whatever it
/// names must therefore be in the log by now, which a leader could not conclude from its own state,
/// because it may have been replaced.
void ServiceMachine::apply_confirmation(Channel& channel, const Confirmation& confirmation) {
  ChannelState& state = channel.state;
  const HistoryPosition position = confirmation.seen_position;
  Result<> result;
  if (position.index != 0 && !has_history_position(position)) {
    result = make_error("it has seen entry {} of history {:016x}, which this log lacks",
                        position.index, to_underlying(position.id));
  } else if (confirmation.session == state.session) {
    result = confirm_messages(state, confirmation);
  }
  if (!result) {
    const char* const role_name = get_role_name(channel.peer.role);
    return on_divergence(fmt::format(
        "{} {} knows another history of this group, whose data may be from an older copy: {}",
        role_name, channel.peer.index, result.error().message));
  }
  state.is_peer_checked = true;
  state.update_seen_position(confirmation.own_position);
}

void ServiceMachine::change_session(Channel& channel, std::uint64_t nonce) {
  const bool was_open = channel.state.is_open();
  channel.state.start_session(channel.state.session + 1, nonce);
  if (was_open) {
    service_.on_channel_closed(channel.peer);
  }
}

}  // namespace kestrel
