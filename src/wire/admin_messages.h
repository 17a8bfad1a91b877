#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>
#include <vector>

#include "wire/sequencer_messages.h"

// Messages between an admin node and the sequencer that accompany an AdminRequest.

namespace kestrel {

/// Reads the clock by which the sequencer orders actions. See ActionTimes.
struct ActionTimeRequest {
  MessageType type = MessageType::kActionTimeRequest;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t tag = 0;  // Echoed.
};

struct ActionTimeReply {
  MessageType type = MessageType::kActionTimeReply;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t tag = 0;
  LogTime time;  // Of the ActionClock.
};

/// A whole batch of one request, or the last request of an import. It gets kSuperseded if an action
/// with a later `issue_time` has changed one of its settings.
///
/// For a kill or the end of a day, the final AdminReply::sequence is that of the kKillConfirmed or
/// the closed market, which follows every trade that the action allows.
struct OrderedAdminRequest {
  MessageType type = MessageType::kOrderedAdminRequest;
  /// Trading stops while it waits behind a long command, as for a kill, unless its operator is
  /// revoked or of another firm than its subject. It changes no result.
  Flag is_urgent = false;
  /// One more than the FirmId of the firm whose lost request this repeats, or 0. Under rule version
  /// 4, a kill or suspension then counts as that firm's.
  std::uint16_t repeated_firm_number = 0;
  /// It may have been issued this much after `issue_time`, and supersedes the actions up to then.
  std::uint32_t uncertainty_ms = 0;
  /// When its caller issued it, by ActionTimeReply::time. The default stands for its commit.
  LogTime issue_time = LogTime::max();
  AdminRequest request;
};

/// Announces an urgent request of `operator_id` that waits for a read. `subject` is an event on the
/// same account, login or firm. It asks for the outcome of an unused id, and so changes nothing.
[[nodiscard]] inline OrderedAdminRequest make_control_announcement(OperatorId operator_id,
                                                                   const StreamEvent& subject) {
  return {.is_urgent = true,
          .request = {.operator_id = operator_id, .is_repeat_only = true, .event = subject}};
}

/// One for each request of an import that is invalid or changes something. They precede its first
/// AdminReply, but not that of a duplicate. Under rule version 4, a control gets one with
/// kCapacityExceeded if the sequencer has dropped its audit row.
struct ImportFinding {
  MessageType type = MessageType::kImportFinding;
  RequestStatus status{};
  Flag is_creation = false;  // With kOk: the account, firm or login is new.
  std::uint8_t padding = 0;
  std::uint32_t index = 0;  // Within the batch.
  RequestId request_id{};
};

/// A secret claim is an AdminRequest that the sequencer refuses and stores; see admin::SecretClaim.
/// Under rule version 4, its AdminReply::sequence is the stream's last one when it was stored.
[[nodiscard]] inline StreamEvent make_secret_claim(const TokenHash& token_hash) {
  return make_event(EventType::kLimitsChanged, kNoAccount, token_hash);
}

[[nodiscard]] inline bool is_secret_claim(const StreamEvent& event) {
  return event.type == EventType::kLimitsChanged && event.account_id == kNoAccount;
}

/// Identifies one attempt of a kill, by the fields of its AdminRequest.
struct AuditRowKey {
  RequestId request_id{};
  std::uint64_t request_id_high = 0;
  std::uint32_t attempt_id = 0;
  std::uint32_t padding = 0;

  auto operator<=>(const AuditRowKey&) const = default;
};

/// The parts of a kill's audit row precede its request on the channel, so they commit no later.
struct AuditRowPart {
  MessageType type = MessageType::kAuditRowPart;
  Flag is_last = false;
  std::uint8_t size = 0;  // Of the used part of `text`.
  std::uint8_t padding = 0;
  std::uint32_t offset = 0;  // Within the row.
  AuditRowKey key;
  std::array<char, 216> text{};
};

/// An admin node has synced the row, so the sequencer drops it.
struct AuditRowRelease {
  MessageType type = MessageType::kAuditRowRelease;
  std::array<std::uint8_t, 7> padding{};
  AuditRowKey key;
};

/// Returns no part for an empty `row`.
[[nodiscard]] inline std::vector<AuditRowPart> split_audit_row(AuditRowKey key,
                                                               std::string_view row) {
  std::vector<AuditRowPart> parts;
  for (std::uint32_t offset = 0; offset < row.size(); offset += parts.back().size) {
    AuditRowPart& part = parts.emplace_back(AuditRowPart{.offset = offset, .key = key});
    part.size = static_cast<std::uint8_t>(row.copy(part.text.data(), part.text.size(), offset));
    part.is_last = offset + part.size == row.size();
  }
  return parts;
}

}  // namespace kestrel
