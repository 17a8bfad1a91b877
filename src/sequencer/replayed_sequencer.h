#pragma once

#include "core/checkpoint_section.h"
#include "sequencer/sequencer.h"
#include "stream/server/stream_state.h"

namespace kestrel {

/// For a state machine that is only replayed.
class DiscardingTransport final : public Transport {
  void send(NodeId /*destination*/, MessageKind /*kind*/, Bytes /*header*/,
            Bytes /*body*/) override {}
};

/// The replicated state of a SequencerNode, without its disk and its subscribers.
class ReplayedSequencer final : public Service {
 public:
  ReplayedSequencer(const NodeContext& context, ChannelTable& channels, EventSink sink)
      : sink_{std::move(sink)},
        stream_state_{context.genesis},
        sequencer_{context, channels, [this](EventSpan events) { append_events(events); }} {}

  void on_messages(NodeId peer, Bytes messages, EntryTime time) override {
    sequencer_.on_messages(peer, messages, time);
  }
  Result<> check_engine_messages(Bytes messages) const override {
    return sequencer_.check_engine_messages(messages);
  }
  void set_rule_version(RuleVersion version) override { sequencer_.set_rule_version(version); }
  bool has_unfinished_command() const override { return sequencer_.has_unfinished_command(); }
  void resume_command() override { sequencer_.resume_command(); }
  void on_log_time_skipped(std::uint32_t milliseconds) override {
    sequencer_.on_log_time_skipped(milliseconds);
  }
  void on_view_started(const ViewGap& gap) override { sequencer_.on_view_started(gap); }
  void on_channel_closed(NodeId peer) override { sequencer_.on_channel_closed(peer); }
  void save_state(CheckpointWriter& checkpoint) const override {
    sequencer_.save_state(checkpoint);
    save_section(checkpoint, SectionTag::kStream, stream_state_);
  }
  void load_state(Bytes& checkpoint) override {
    sequencer_.load_state(checkpoint);
    load_section(checkpoint, SectionTag::kStream, stream_state_);
  }
  void on_history_started(HistoryId id) override { stream_state_.start_history(id); }

  [[nodiscard]] const Sequencer& get_sequencer() const { return sequencer_; }
  [[nodiscard]] const TradingDay& get_trading_day() const {
    return stream_state_.get_trading_day();
  }

 private:
  void append_events(EventSpan events) {
    stream_state_.append_events(events);
    sink_(events);
  }

  EventSink sink_;
  StreamState stream_state_;
  Sequencer sequencer_;
};

}  // namespace kestrel
