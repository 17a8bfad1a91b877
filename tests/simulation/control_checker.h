#pragma once

#include <map>

#include "core/ids.h"
#include "core/padded_text.h"
#include "wire/stream_event.h"

namespace kestrel::simulation {

struct GroundTruth;
struct TrueOrder;

/// Checks that once the administrator has a control's confirmation, no engine accepts an order that
/// violates it. A later change may permit the order again as soon as it is committed.
class ControlChecker {
 public:
  explicit ControlChecker(const GroundTruth& truth) : truth_{truth} {}

  void on_credential_changed(const Username& username, Sequence sequence) {
    credential_sequences_[username] = sequence;
  }
  /// `event` is that of a request that has succeeded, and `sequence` is the reply's.
  void on_confirmation(const StreamEvent& event, Sequence sequence);
  void check_acceptance(const TrueOrder& order) const;

 private:
  [[nodiscard]] bool is_confirmed_disabled(const Username& username) const;
  void check_limits(const TrueOrder& order) const;
  void check_logins(const TrueOrder& order) const;

  const GroundTruth& truth_;
  std::map<AccountId, Sequence> confirmed_account_sequences_;
  std::map<Username, Sequence> confirmed_login_sequences_;
  std::map<Username, Sequence> credential_sequences_;  // Of each login's newest change.
};

}  // namespace kestrel::simulation
