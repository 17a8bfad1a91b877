#pragma once

#include <deque>

#include "channel/service_machine.h"
#include "engine/engine.h"
#include "record/entry_reader.h"
#include "record/record_store.h"

namespace kestrel::record {

/// A private engine that replays the record from a checkpoint, and buffers the order events.
class EngineReplay {
 public:
  /// Starts at `genesis`, which must outlive it. It uses only the id and config of `node`.
  EngineReplay(const NodeContext& node, const Genesis& genesis);
  EngineReplay(const EngineReplay&) = delete;
  EngineReplay& operator=(const EngineReplay&) = delete;

  /// Must precede the first entry. Marks a corrupt `checkpoint` in `store`, and fails.
  [[nodiscard]] Result<> load_checkpoint(const RecordFile& checkpoint, RecordStore& store);
  [[nodiscard]] ByteBuffer save_checkpoint() const;

  /// Returns false if no segment of `files` has the next entry. Marks a corrupt one in `store`, and
  /// fails. Without `should_buffer`, it empties the buffer instead of adding to it.
  [[nodiscard]] Result<bool> apply_next_entry(const RecordFiles& files, RecordStore& store,
                                              bool should_buffer);
  /// Drops buffered events before `position`, but keeps the newest `kept_count` of all.
  void trim_events(EventPosition position, std::size_t kept_count);

  /// Every event from get_buffer_start() through the last applied entry.
  [[nodiscard]] const std::deque<OrderEvent>& get_events() const { return events_; }
  [[nodiscard]] EventPosition get_buffer_start() const { return buffer_start_; }
  /// Describes the state after the last applied entry.
  [[nodiscard]] RecordCheckpoint describe_state() const {
    return {cursor_.index, cursor_.get_time().wall, engine_->get_market().get_day_number()};
  }
  [[nodiscard]] const Engine& get_engine() const { return *engine_; }

 private:
  class NullTransport final : public Transport {
    void send(NodeId /*destination*/, MessageKind /*kind*/, Bytes /*header*/,
              Bytes /*body*/) override {}
  };

  void append_event(const OrderEvent& event);

  NullTransport transport_;
  Metrics metrics_;
  NodeContext context_;
  ChannelTable channels_;
  std::unique_ptr<Engine> engine_;
  ServiceMachine machine_{context_, channels_, *engine_};
  const OrderEventSink sink_ = std::bind_front(&EngineReplay::append_event, this);
  EntryReader reader_;
  LogCursor cursor_;
  std::uint64_t next_ordinal_ = 0;
  std::deque<OrderEvent> events_;
  EventPosition buffer_start_;
};

}  // namespace kestrel::record
