#include "migrate/old_replay.h"

#include <xxhash.h>

#include "engine/engine_node.h"
#include "migrate/checkpoint_conversion.h"

namespace kestrel::migrate {
namespace {

std::unique_ptr<Service> make_service(const NodeContext& context, ChannelTable& channels,
                                      const EventSink& sink) {
  if (context.node_id.role == Role::kEngine) {
    return make_engine(context, channels);
  }
  return std::make_unique<ReplayedSequencer>(context, channels, sink);
}

}  // namespace

OldReplay::OldReplay(NodeId node_id, const ClusterConfig& config, const Genesis& genesis,
                     EventSink sink)
    : context_{node_id, 1, config, genesis, transport_, metrics_},
      service_{make_service(context_, channels_, sink)},
      machine_{context_, channels_, *service_},
      v1_state_{context_, genesis.engine_count, [sink = std::move(sink)](Bytes events) {
                  while (const auto event = consume_value<StreamEvent>(events)) {
                    sink({&*event, 1});
                  }
                }} {}

Result<> OldReplay::load_checkpoint(const replication::CheckpointImage& image) {
  cursor_ = image.get_cursor();
  view_starts_ = image.get_view_starts();
  if (is_v1(cursor_)) {
    v1_state_.load_state(image.get_state());
    return {};
  }
  return image.check_support(machine_).map([&] { image.load_into(machine_); });
}

Result<> OldReplay::apply_entry(const OldEntry& entry) {
  const LogCursor previous = std::exchange(cursor_, entry.cursor);
  if (is_v1(cursor_)) {
    Bytes commands = entry.v1_commands;
    for (auto size = consume_value<std::uint32_t>(commands); size && *size <= commands.size();
         size = consume_value<std::uint32_t>(commands)) {
      v1_state_.apply_command(commands.first(*size), cursor_.get_time().wall);
      commands = commands.subspan(*size);
    }
    return {};
  }
  if (is_v1(previous)) {
    upgrade_state(cursor_.context.rule_version);
  }
  if (cursor_.context.history_id != previous.context.history_id) {
    view_starts_.push_back(cursor_.get_position());
  }
  const Result<> result =
      entry.stored.is_command()
          ? machine_.apply_command(cursor_.get_command(entry.stored), cursor_.get_time())
          : apply_control_entry(machine_, previous, cursor_);
  finish_command();
  return result.map_error(
      [&](const Error& cause) { return describe_unapplied_entry(cursor_.index, cause); });
}

replication::CheckpointImage OldReplay::take_checkpoint() {
  LogContext& context = cursor_.context;
  if (is_v1(cursor_)) {
    upgrade_state(context.rule_version);
    const LogPosition position = cursor_.get_position();
    context.genesis_id = context_.genesis.id;
    context.history_id =
        HistoryId{XXH3_64bits_withSeed(&position, sizeof(position), context.genesis_id) | 1};
    view_starts_ = {cursor_.get_position()};
  }
  context.commit_index = cursor_.index;
  context.interval_bytes = 0;
  CheckpointWriter writer;
  replication::CheckpointImage::write_header(writer, cursor_, view_starts_);
  machine_.save_state(writer);
  return {writer.take_bytes()};
}

/// No client's session outlives format 1.
void OldReplay::upgrade_state(RuleVersion version) {
  service_->set_rule_version(version);
  machine_.load_state(
      convert_v1_checkpoint(v1_state_.save_state(), context_.node_id.role, context_.genesis));
  for (const auto& [peer, channel] : channels_.get_channels()) {
    if (!is_replicated(peer.role) && channel.state.is_open()) {
      const Result<> result =
          machine_.apply_command({make_command_tag(CommandType::kClose, peer)}, {});
      KESTREL_ASSERT(result, "cannot close the channel of {}", format_node_name(peer));
      finish_command();
    }
  }
}

void OldReplay::finish_command() {
  while (service_->has_unfinished_command()) {
    service_->resume_command();
  }
}

}  // namespace kestrel::migrate
