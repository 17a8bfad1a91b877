#pragma once

#include <string>

#include "channel/channel_command.h"
#include "channel/channel_table.h"
#include "channel/service.h"
#include "core/node_context.h"
#include "replication/state_machine.h"

namespace kestrel {

/// The replicated state of a group: a Service and its channels. It needs no Replica, so a tool can
/// replay a stored log into it.
class ServiceMachine : public StateMachine {
 public:
  ServiceMachine(const NodeContext& context, ChannelTable& channels, Service& service);

  Result<> apply_command(const Command& command, EntryTime time) override;
  void prefetch_commands(std::span<const Command> commands) override;
  void on_history_started(HistoryId id) override;
  void save_state(CheckpointWriter& checkpoint) const override;
  std::size_t estimate_checkpoint_size() const override;
  Result<> check_state(Bytes checkpoint) const override;
  void load_state(Bytes checkpoint) override;

  /// Returns the newest view, plus one, whose leader knew that this history is the peers'.
  [[nodiscard]] std::uint64_t get_verified_view() const { return verified_view_; }

 protected:
  [[nodiscard]] const AcceptedMessages& get_accepted_messages() const { return accepted_messages_; }
  /// Receives the reason why a logged confirmation contradicts this group's history.
  virtual void on_divergence(const std::string& /*reason*/) {}
  [[nodiscard]] virtual bool has_history_position(HistoryPosition /*position*/) const {
    return true;
  }

 private:
  Result<> apply_messages(Channel& channel, Bytes messages, EntryTime time);
  /// Replaces `messages` with the unpacked trades, and returns their count. Returns 0 unless they
  /// are packed trades and `sizes` has trades.
  std::uint64_t unpack_messages(Bytes& messages, const MessageSizes& sizes);
  void apply_confirmation(Channel& channel, const Confirmation& confirmation);
  void change_session(Channel& channel, std::uint64_t nonce);

  NodeContext context_;
  ChannelTable& channels_;
  Service& service_;
  AcceptedMessages accepted_messages_{};
  std::uint64_t verified_view_ = 0;
  ByteBuffer unpacked_trades_;
};

}  // namespace kestrel
