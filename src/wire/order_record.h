#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "core/flag.h"
#include "wire/order_label.h"
#include "wire/order_messages.h"
#include "wire/read_index.h"

// The HTTP routes by which an admin node reads the order record, and their binary bodies.

namespace kestrel {

/// GET returns a RecordStatus.
inline constexpr const char* kRecordStatusPath = "/internal/v1/record/status";
/// POST takes a RecordQuery and its ascending account ids. It returns a RecordPage and its events.
inline constexpr const char* kRecordEventsPath = "/internal/v1/record/events";
/// As above, but a kComplete page has the open orders, each as kAccepted.
inline constexpr const char* kRecordOpenOrdersPath = "/internal/v1/record/open-orders";
/// GET returns a RecordUsage and its RecordRanges.
inline constexpr const char* kRecordRangesPath = "/internal/v1/record/ranges";
/// POST takes an ArchiveRequest, and returns a RecordPage. Repeat it while that is kPartial.
inline constexpr const char* kRecordArchivePath = "/internal/v1/record/archive";
/// GET at a gateway, with `account_id`, returns a RejectHistory and its RejectRecords.
inline constexpr const char* kRejectsPath = "/internal/v1/rejects";

/// Identifies an event of one engine. It is equal on all replicas.
struct EventPosition {
  std::uint64_t index = 1;    // Of the log entry.
  std::uint64_t ordinal = 0;  // Among all events of that entry.

  auto operator<=>(const EventPosition&) const = default;
};

enum class OrderEventType : std::uint8_t {
  kAccepted,
  kReplaced,
  kExecuted,
  kCanceled,
  kModified,
  kRejected,        // An Enter or Replace.
  kCancelRejected,  // A Cancel, Modify or Mass Cancel.
  kBroken,          // The execution with `match_number`. It has no other state of the order.
  kLabeled,
};

struct OrderEvent {
  EventPosition position;
  WallTime time;
  std::uint64_t order_reference = 0;
  MatchNumber match_number{};
  std::uint32_t day_number = 0;
  AccountId account_id{};
  OrderId order_id{};
  OrderId original_order_id{};     // Of a Replace.
  Price price{};                   // Of an execution, or else the limit.
  Quantity quantity = 0;           // Requested, executed or canceled.
  Quantity open_quantity = 0;      // After the event.
  Quantity executed_quantity = 0;  // Of the replace chain, after the event.
  InstrumentId instrument_id = kNoInstrument;
  std::uint16_t code = 0;  // The Liquidity, CancelReason or RejectReason.
  OrderEventType type{};
  Side side{};
  ExecutionPolicy policy;
  std::uint8_t padding = 0;
  OrderAttributes attributes;
  OrderLabel label;  // Of kLabeled.
  /// The event follows exactly those controls of its account that have a lower sequence. 0 before
  /// RuleVersion::kRelease041.
  Sequence next_control_sequence{};
};

/// An engine's messages to the sequencer, as of its applied entries.
struct ReportProgress {
  std::uint64_t queued_count = 0;
  std::uint64_t sequenced_count = 0;  // Those that the sequencer has committed.
};

struct RecordStatus {
  /// The replica's files have the committed entries through this index.
  std::uint64_t readable_index = 0;
  LeaderProgress leader;
  ReportProgress reports;
  Flag is_serving = false;
  Flag is_leader = false;
  Flag is_responder = false;
  Flag has_unfinished_command = false;  // `reports` then lacks a part of the last applied entry.
  Flag is_sync_stalled = false;         // So `readable_index` stands still. False in release 0.4.0.
  std::array<std::uint8_t, 3> padding{};
};

inline constexpr std::uint64_t kNoLastIndex = UINT64_MAX;

struct RecordQuery {
  EventPosition position;                   // Of the first event to return, or before it.
  std::uint64_t last_index = kNoLastIndex;  // Of the last entry to read.
  std::uint32_t day_number = 0;
  std::uint8_t generation = 0;  // An earlier one is read from the archive.
  Flag has_account_filter = false;
  Flag accepts_whole_events = false;  // False in release 0.4.0. See RecordPage.
  std::uint8_t padding = 0;
};

struct ArchiveRequest {
  std::uint64_t job_id = 0;
  std::uint64_t min_index = 0;  // The day's entries end at or before it.
  std::uint32_t day_number = 0;
  std::uint32_t padding = 0;

  auto operator<=>(const ArchiveRequest&) const = default;
};

enum class PageStatus : std::uint8_t {
  kPartial,   // Repeat the query from `next_position`.
  kComplete,  // It has reached RecordQuery::last_index.
  kDayEnded,  // No later entry belongs to the day.
  /// The replica lacks the entries at RecordQuery::position. It has those from `next_position`,
  /// unless that has the index kNoLastIndex. The page has no events.
  kMissing,
};

struct RecordPage {
  EventPosition next_position;
  WallTime next_time;  // No event from `next_position` on is earlier.
  WallTime gap_time;   // For kMissing: no missing event is earlier.
  PageStatus status{};
  Flag has_whole_events = false;  // Otherwise each row ends before `next_control_sequence`.
  std::array<std::uint8_t, 6> padding{};
};

/// A position from which a replay can start.
struct RecordCheckpoint {
  std::uint64_t index = 0;
  WallTime time;
  std::uint32_t day_number = 0;
  std::uint32_t padding = 0;
};

/// A replica can replay the entries after `first` through `last_index`.
struct RecordRange {
  RecordCheckpoint first;
  RecordCheckpoint last;  // The newest within the range.
  std::uint64_t last_index = 0;
};

struct RecordUsage {
  std::uint64_t retained_size = 0;  // In bytes, as are the next two.
  std::uint64_t size_limit = 0;     // 0 if the record is disabled.
  std::uint64_t archived_size = 0;
};

struct RejectHistory {
  WallTime complete_time;  // The gateway has every later reject of the account.
};

/// A Rejected that a gateway has sent, whether it or an engine refused the request.
struct RejectRecord {
  WallTime time;
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};
  RejectReason reason{};
  Side side{};  // Side{} if unknown.
  ExecutionPolicy policy;
  Symbol symbol{};  // All zeros if unknown.
  Username username{};
  ClientOrderId client_order_id{};
  std::uint32_t move_count = 0;  // Of the account's earlier moves; see FirmHistory.
};

/// Returns `header` followed by `rows`.
template <WireValue Header, WireValue Row>
[[nodiscard]] std::string encode_record_body(const Header& header, const std::vector<Row>& rows) {
  std::string body{reinterpret_cast<const char*>(&header), sizeof(header)};
  return body.append(reinterpret_cast<const char*>(rows.data()), rows.size() * sizeof(Row));
}

template <WireValue Header, WireValue Row>
struct RecordBody {
  Header header;
  std::vector<Row> rows;
};

/// Returns std::nullopt if `body` has the wrong size.
template <WireValue Header, WireValue Row>
[[nodiscard]] std::optional<RecordBody<Header, Row>> decode_record_body(std::string_view body) {
  Bytes bytes = std::as_bytes(std::span{body});
  const auto header = consume_value<Header>(bytes);
  if (!header || bytes.size() % sizeof(Row) != 0) {
    return std::nullopt;
  }
  RecordBody<Header, Row> result{*header, std::vector<Row>(bytes.size() / sizeof(Row))};
  std::ranges::copy(bytes, std::as_writable_bytes(std::span{result.rows}).begin());
  return result;
}

/// The part of an OrderEvent that release 0.4.0 has.
using TruncatedOrderEvent = std::array<std::byte, offsetof(OrderEvent, next_control_sequence)>;

[[nodiscard]] inline std::string encode_event_page(RecordBody<RecordPage, OrderEvent> page,
                                                   const RecordQuery& query) {
  page.header.has_whole_events = query.accepts_whole_events;
  if (page.header.has_whole_events) {
    return encode_record_body(page.header, page.rows);
  }
  std::vector<TruncatedOrderEvent> rows;
  rows.reserve(page.rows.size());
  for (const OrderEvent& event : page.rows) {
    rows.push_back(load_value<TruncatedOrderEvent>(to_bytes(event)));
  }
  return encode_record_body(page.header, rows);
}

/// Returns std::nullopt if `body` has the wrong size.
[[nodiscard]] inline std::optional<RecordBody<RecordPage, OrderEvent>> decode_event_page(
    std::string_view body) {
  Bytes bytes = std::as_bytes(std::span{body});
  const auto header = consume_value<RecordPage>(bytes);
  if (!header || header->has_whole_events) {
    return decode_record_body<RecordPage, OrderEvent>(body);
  }
  RecordBody<RecordPage, OrderEvent> page{*header};
  while (const auto row = consume_value<TruncatedOrderEvent>(bytes)) {
    std::ranges::copy(*row,
                      std::as_writable_bytes(std::span{&page.rows.emplace_back(), 1}).begin());
  }
  return bytes.empty() ? std::optional{std::move(page)} : std::nullopt;
}

}  // namespace kestrel
