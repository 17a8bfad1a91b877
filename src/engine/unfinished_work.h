#pragma once

#include <vector>

#include "engine/auctioneer.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Tells the sequencer when a command's work has finished, if that is after its confirmation.
/// Confirmations are in order, so a kill would otherwise wait for that work. It is empty before
/// RuleVersion::kRelease041.
class UnfinishedWork {
 public:
  UnfinishedWork(const BookJobs& jobs, const Auctioneer& auctioneer, ChannelTable& channels)
      : jobs_{jobs}, auctioneer_{auctioneer}, channels_{channels} {}

  /// The command of `sequence` is applied, and not yet confirmed. It is unfinished while its
  /// instrument, or any for kNoInstrument, has a job or an auction that a halt awaits.
  void add_instrument_command(Sequence sequence, InstrumentId instrument_id) {
    if (const Command command{sequence, instrument_id}; !is_finished(command)) {
      commands_.push_back(command);
      send_progress(sequence, CommandProgress::kStarted);
    }
  }
  /// For a BreakCancel, which the sequencer already counts as started.
  void add_desk_cancel(Sequence sequence) {
    commands_.push_back({.sequence = sequence, .is_desk_cancel = true});
  }
  void report_finished_commands() {
    std::erase_if(commands_, [this](const Command& command) {
      const bool is_done = is_finished(command);
      if (is_done) {
        send_progress(command.sequence, CommandProgress::kFinished);
      }
      return is_done;
    });
  }

  [[nodiscard]] bool is_empty() const { return commands_.empty(); }
  void clear() { commands_.clear(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, commands_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, commands_); }

 private:
  struct Command {
    Sequence sequence{};
    InstrumentId instrument_id = kNoInstrument;
    Flag is_desk_cancel = false;
    std::array<std::uint8_t, 5> padding{};
  };

  [[nodiscard]] bool is_finished(const Command& command) const {
    return command.is_desk_cancel ? !jobs_.has_desk_cancels()
                                  : !jobs_.has_instrument_jobs(command.instrument_id) &&
                                        !auctioneer_.has_halted_cross(command.instrument_id);
  }
  void send_progress(Sequence sequence, CommandProgress progress) {
    channels_.send_message(make_sequencer_node(),
                           CommandApplied{.progress = progress, .sequence = sequence});
  }

  const BookJobs& jobs_;
  const Auctioneer& auctioneer_;
  ChannelTable& channels_;
  std::vector<Command> commands_;
};

}  // namespace kestrel
