#include "record/engine_replay.h"

#include "engine/engine_node.h"
#include "replication/log_replay.h"

namespace kestrel::record {

EngineReplay::EngineReplay(const NodeContext& node, const Genesis& genesis)
    : context_{node.node_id, node.nonce, node.config, genesis, transport_, metrics_},
      engine_{make_engine(context_, channels_)} {}

Result<> EngineReplay::load_checkpoint(const RecordFile& checkpoint, RecordStore& store) {
  if (checkpoint.path.empty()) {
    return {};
  }
  const auto stored = read_checkpoint(checkpoint.path);
  KESTREL_RETURN_IF_ERROR(stored);
  const auto& image = stored->image;
  if (!image || image->get_cursor().index != checkpoint.start_index) {
    return tl::unexpected{store.mark_damage(checkpoint, stored->read_error)};
  }
  KESTREL_RETURN_IF_ERROR(image->check_support(machine_));
  image->load_into(machine_);
  cursor_ = image->get_cursor();
  buffer_start_ = {cursor_.index + 1};
  return {};
}

ByteBuffer EngineReplay::save_checkpoint() const {
  CheckpointWriter writer;
  replication::CheckpointImage::write_header(writer, cursor_, {});
  machine_.save_state(writer);
  return writer.take_bytes();
}

Result<bool> EngineReplay::apply_next_entry(const RecordFiles& files, RecordStore& store,
                                            bool should_buffer) {
  const auto fail_on_corruption = [&] {
    return tl::unexpected{store.mark_damage(reader_.get_segment(), reader_.get_read_error())};
  };
  if (reader_.is_at_end()) [[unlikely]] {
    // The last one has the fewest entries to skip.
    const auto segment = std::find_if(files.rbegin(), files.rend(), [&](const RecordFile& file) {
      return file.start_index <= cursor_.index && cursor_.index < file.last_index;
    });
    if (segment == files.rend()) {
      return false;
    }
    const auto is_open = reader_.open_segment(*segment, cursor_.get_position());
    KESTREL_RETURN_IF_ERROR(is_open);
    if (!*is_open) {
      return fail_on_corruption();
    }
  }
  const std::optional<StoredEntry> entry = reader_.read_entry();
  if (!entry) [[unlikely]] {
    return fail_on_corruption();
  }
  const LogCursor previous = std::exchange(cursor_, reader_.get_cursor());
  next_ordinal_ = 0;
  engine_->set_event_sink(should_buffer ? &sink_ : nullptr);
  if (!should_buffer) {
    events_.clear();
    buffer_start_ = {cursor_.index + 1};
  }
  if (const Result<> result = replay_entry(machine_, previous, cursor_, *entry); !result) {
    cursor_ = previous;  // No part of the entry was applied, and the next call fails again.
    reader_ = {};
    return tl::unexpected{result.error()};
  }
  return true;
}

void EngineReplay::trim_events(EventPosition position, std::size_t kept_count) {
  while (events_.size() > kept_count && events_.front().position < position) {
    buffer_start_ = {events_.front().position.index, events_.front().position.ordinal + 1};
    events_.pop_front();
  }
}

void EngineReplay::append_event(const OrderEvent& event) {
  OrderEvent& added = events_.emplace_back(event);
  added.position = {cursor_.index, next_ordinal_++};
  added.time = cursor_.get_time().wall;
  added.day_number = engine_->get_market().get_day_number();
  added.next_control_sequence = engine_->get_next_control_sequence(event.account_id);
}

}  // namespace kestrel::record
