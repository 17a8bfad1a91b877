#pragma once

#include <array>
#include <vector>

#include "channel/channel_table.h"
#include "core/serialization.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// The commands whose work continues at some engines after their confirmation. Only their own
/// replies wait for it, so that it delays no kill. It is empty before RuleVersion::kRelease041.
struct UnfinishedCommands {
  struct Command {
    Sequence sequence{};
    EngineMask engines = 0;  // Each owes one CommandProgress::kFinished.
  };

  [[nodiscard]] bool is_empty() const { return commands.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, commands); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, commands); }

  std::vector<Command> commands;
};

/// Forwards events to the engines, and withholds each request's final reply until they have applied
/// its events.
class EngineCommands {
 public:
  explicit EngineCommands(ChannelTable& channels) : channels_{channels} {}

  /// `event` is published.
  void send_command(const StreamEvent& event, EngineMask engines);
  /// `event` has no sequence, and repeats what the stream already has. It gets no confirmation.
  void repeat_event(const StreamEvent& event, EngineMask engines);
  /// The command of `control.sequence` must follow.
  void send_handover(const InstrumentHandover& handover, EngineId previous_engine_id) {
    channels_.send_message(make_engine_node(previous_engine_id), handover);
    channels_.send_message(make_engine_node(handover.instrument.engine_id), handover);
  }
  void send_firm_control(const FirmControl& control, EngineMask engines);
  /// Does not reply, so that the caller can first publish what the confirmation completes.
  void on_command_applied(NodeId engine, Sequence sequence);
  /// Makes the reply for the command of `sequence` also wait for a kFinished of each of `engines`.
  /// Some engine has yet to confirm that command.
  void add_unfinished_command(Sequence sequence, EngineMask engines);
  [[nodiscard]] bool has_pending_reply(Sequence sequence) const;
  /// Does not reply either.
  void on_command_finished(NodeId engine, Sequence sequence);
  /// Sends the replies that the last confirmation of `engine` has changed.
  void send_due_replies(NodeId engine);
  /// Gives the withheld replies that have `old_sequence` the later `new_sequence`. They are sent
  /// if every engine has confirmed `old_sequence`.
  void raise_reply_sequence(Sequence old_sequence, Sequence new_sequence);
  /// Makes the withheld replies that have `old_sequence` await the later commands of `request`.
  void extend_replies(Sequence old_sequence, const CompletedRequest& request);
  void reply_when_applied(NodeId peer, const CompletedRequest& request, bool is_duplicate);

  /// Returns whether each of `engines` has applied its commands through `sequence`.
  [[nodiscard]] bool is_confirmed(Sequence sequence, EngineMask engines = kAllEngines) const {
    return select_unconfirmed_engines(sequence, engines) == 0;
  }

  /// They have a checkpoint section of their own.
  [[nodiscard]] UnfinishedCommands& get_unfinished_commands() { return unfinished_; }
  [[nodiscard]] const UnfinishedCommands& get_unfinished_commands() const { return unfinished_; }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct PendingReply {
    AdminReply reply;
    NodeId peer;
    Flag awaits_added_engines = false;
    std::array<std::uint8_t, 3> padding{};
  };

  [[nodiscard]] EngineMask select_unconfirmed_engines(Sequence sequence, EngineMask engines) const;
  void send_reply(const PendingReply& pending);

  ChannelTable& channels_;
  std::array<Sequence, kMaxEngineCount> sent_sequences_{};  // Of each engine's newest command.
  std::array<Sequence, kMaxEngineCount> applied_sequences_{};
  std::vector<PendingReply> pending_replies_;
  UnfinishedCommands unfinished_;
};

}  // namespace kestrel
