#pragma once

#include <optional>
#include <vector>

#include "channel/channel_table.h"
#include "sequencer/exchange_state.h"

namespace kestrel {

struct PendingWithdrawal {
  StreamEvent event;
  CompletedRequest request;
  NodeId peer;  // The requester.
  NodeId gateway;
  Sequence request_sequence{};  // WithdrawalRequest::sequence.
  Sequence control_sequence{};  // Of the newest control since then; 0 for none.
};

/// Answers a request that has changed nothing and whose id stays unused.
void send_refusal(ChannelTable& channels, NodeId peer, RequestId request_id, RequestStatus status);

/// The withdrawals for which a gateway has yet to reserve the amount.
class PendingWithdrawals {
 public:
  PendingWithdrawals(const ExchangeState& state, ChannelTable& channels)
      : state_{state}, channels_{channels} {}

  /// Asks `owner`, or any gateway if its channel is closed. Sets the fields after `peer`.
  void begin_withdrawal(PendingWithdrawal withdrawal, GatewayId owner);
  /// Returns the withdrawal that `decision` settles. Otherwise sends the refusals that are due.
  [[nodiscard]] std::optional<PendingWithdrawal> on_decision(NodeId gateway,
                                                             const WithdrawalDecision& decision);
  /// `control` concerns its account, or all accounts if it has none.
  void on_control(const StreamEvent& control);
  /// Treats `event` as a control if it can end a requester's authority over an account. The
  /// withdrawal then gets kUnavailable, and its retry is authorized again.
  void on_event_published(const StreamEvent& event);
  void on_channel_closed(NodeId peer);

  /// Returns null if there is none.
  [[nodiscard]] const PendingWithdrawal* find_withdrawal(RequestId request_id) const;

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, withdrawals_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, withdrawals_); }

 private:
  void send_request(PendingWithdrawal withdrawal, NodeId gateway, bool is_forwarded);
  /// Returns false if the account may have a session by now.
  bool try_forward(const PendingWithdrawal& withdrawal, const WithdrawalDecision& decision);
  [[nodiscard]] std::optional<NodeId> select_gateway(GatewayId owner);
  [[nodiscard]] bool is_current(const PendingWithdrawal& withdrawal,
                                const WithdrawalDecision& decision) const;

  const ExchangeState& state_;
  ChannelTable& channels_;
  std::vector<PendingWithdrawal> withdrawals_;
};

}  // namespace kestrel
