#pragma once

#include <map>
#include <vector>

#include "migrate/v1/channel_table.h"
#include "migrate/v1/exchange_state.h"
#include "migrate/v1/request_log.h"
#include "migrate/v1/suspended_owners.h"

namespace kestrel::v1 {

/// Returns the CompletedRequest::request_hash of `batch`.
[[nodiscard]] std::uint64_t compute_request_hash(std::span<const AdminRequest> batch);

/// Applies each administrative request once, and answers when it has taken effect everywhere.
class AdminProcessor {
 public:
  AdminProcessor(const Context& context, ExchangeState& state, SuspendedOwners& suspended_owners,
                 ChannelTable& channels);

  void on_request(NodeId peer, const AdminRequest& request);
  void on_withdrawal_decision(NodeId gateway, const WithdrawalDecision& decision);
  void on_command_applied(NodeId engine, Sequence sequence);
  void on_channel_closed(NodeId peer);

  [[nodiscard]] const RequestLog& get_request_log() const { return request_log_; }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Waits for the engines in `engine_mask` to apply the event of `reply`.
  struct PendingReply {
    AdminReply reply;
    std::uint64_t engine_mask = 0;
    NodeId peer;
    std::uint32_t padding = 0;
  };

  /// Waits for `gateway` to reserve the amount.
  struct PendingWithdrawal {
    StreamEvent event;
    RequestId request_id{};
    std::uint64_t request_hash = 0;
    NodeId peer;
    NodeId gateway;
  };

  using Batch = std::span<const AdminRequest>;

  void on_batch(NodeId peer, Batch batch);
  bool answer_duplicate(NodeId peer, const CompletedRequest& request);
  void apply_batch(NodeId peer, CompletedRequest request, Batch batch);
  void begin_withdrawal(PendingWithdrawal withdrawal);
  [[nodiscard]] std::optional<NodeId> select_gateway(GatewayId owner);
  void commit_event(CompletedRequest& request, const StreamEvent& event);
  void complete_request(NodeId peer, const CompletedRequest& request);
  void reset_day();
  [[nodiscard]] std::uint64_t get_engine_mask(const StreamEvent& event) const;
  [[nodiscard]] bool is_applied(Sequence sequence, std::uint64_t engine_mask) const;
  void reply_when_applied(NodeId peer, const CompletedRequest& request, bool is_duplicate);
  void send_refusal(NodeId peer, RequestId request_id, RequestStatus status);

  ExchangeState& state_;
  SuspendedOwners& suspended_owners_;
  ChannelTable& channels_;
  RequestLog request_log_;
  std::vector<Sequence> applied_sequences_;                      // Of each engine's newest command.
  std::vector<Sequence> sent_sequences_;                         // Likewise.
  std::map<NodeId, std::vector<AdminRequest>> partial_batches_;  // By peer.
  std::vector<PendingReply> pending_replies_;
  std::vector<PendingWithdrawal> pending_withdrawals_;
  Sequence market_sequence_{};  // Of the request that last changed the market phase.
  Sequence kill_sequence_{};    // Of the newest kill of any account.
};

}  // namespace kestrel::v1
