#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "wire/sequencer_messages.h"

namespace kestrel {

/// The AdminRequest of a deposit, withdrawal or credit move, with the caller's request id. From
/// that id, the sequencer derives the keys under which another party may have sent the same
/// transfer. Requires RuleVersion::kRelease041.
struct TransferRequest {
  MessageType type = MessageType::kTransferRequest;
  EventType event_type{};
  std::uint8_t text_size = 0;
  Flag is_date_recent = false;
  CyclicHour request_hour{};
  Date request_date{};
  AccountId account_id{};
  AccountId recipient_id = kNoAccount;  // Only of a credit move.
  OperatorId operator_id{};
  std::uint32_t attempt_id = 0;
  Transfer transfer;  // With the request's key.
  std::array<char, 200> text{};

  /// `request_id_text` has at most 200 bytes.
  [[nodiscard]] static TransferRequest from_request(const AdminRequest& request,
                                                    std::string_view request_id_text) {
    const auto move = request.event.get_body<CreditMove>();
    TransferRequest result{
        .event_type = request.event.type,
        .text_size = static_cast<std::uint8_t>(request_id_text.size()),
        .is_date_recent = request.is_date_recent,
        .request_hour = request.request_hour,
        .request_date = request.request_date,
        .account_id = request.event.account_id,
        .recipient_id = move.has_recipient ? move.recipient_id : kNoAccount,
        .operator_id = request.operator_id,
        .attempt_id = request.attempt_id,
        .transfer = {request.request_id, move.transfer.amount, request.request_id_high}};
    KESTREL_ASSERT(request_id_text.size() <= result.text.size(), "a request id has {} bytes",
                   request_id_text.size());
    request_id_text.copy(result.text.data(), result.text.size());
    return result;
  }

  [[nodiscard]] AdminRequest to_request() const {
    const bool has_recipient = recipient_id != kNoAccount;
    const CreditMove move{
        {.amount = transfer.amount}, has_recipient ? recipient_id : AccountId{}, has_recipient};
    return {.request_hour = request_hour,
            .request_id = transfer.request_id,
            .operator_id = operator_id,
            .event = make_event(event_type, account_id, move),
            .request_id_high = transfer.request_id_high,
            .request_date = request_date,
            .is_date_recent = is_date_recent,
            .attempt_id = attempt_id};
  }

  [[nodiscard]] std::string_view get_request_id_text() const {
    return std::string_view{text.data(), text.size()}.substr(0, text_size);
  }
};

}  // namespace kestrel
