#pragma once

#include <optional>
#include <vector>

#include "checker/checker_shard.h"
#include "client/client_tap.h"

namespace kestrel::history {

/// Feeds a shard with the traffic of one ClientSession, across its resumes and moves.
class SessionTap final : public ClientTap {
 public:
  /// `client_id` is unique among the taps of `shard`. `account_ids` is indexed by UserRefIdx.
  SessionTap(CheckerShard& shard, std::uint32_t client_id, std::vector<AccountId> account_ids)
      : shard_{shard}, client_id_{client_id}, account_ids_{std::move(account_ids)} {}

  void on_session_start(std::size_t /*gateway_index*/, const soup::LoginAccepted& /*login*/,
                        bool is_resumed) override {
    if (session_id_ && is_resumed) {
      return;
    }
    if (session_id_) {
      shard_.on_session_end(*session_id_);
    }
    session_id_ = shard_.on_session_start(client_id_, account_ids_);
  }

  void on_session_end() override {}  // The session may yet be resumed.
  void on_request(Bytes message) override { shard_.on_request(session_id_.value(), message); }
  void on_report(Bytes message) override { shard_.on_report(session_id_.value(), message); }

 private:
  CheckerShard& shard_;
  std::uint32_t client_id_;
  std::vector<AccountId> account_ids_;
  std::optional<SessionId> session_id_;
};

}  // namespace kestrel::history
