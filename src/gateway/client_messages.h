#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "core/time.h"
#include "gateway/day/session_day.h"
#include "wire/order_messages.h"

// The fixed-size messages between a client's session and its accounts.

namespace kestrel::gateway {

/// Above it, order ids must be consecutive, so that no single id exhausts the day's series.
inline constexpr OrderId kMaxSparseOrderId{4'000'000'000};

enum class RequestType : std::uint8_t {
  // These use up `order_id`.
  kEnter,
  kReplace,
  kMassCancel,
  kUnsupported,
  // These name an existing order, and cannot raise the exposure.
  kCancel,
  kModify,
};

/// A decoded request. Unless `invalid_reason` is set, each field of its type is in range.
struct ClientRequest {
  RequestType type{};
  Side side{};  // Side{} selects all for kMassCancel, and keeps the side for kReplace.
  ExecutionPolicy policy;
  bool has_symbol = true;  // Otherwise a kMassCancel selects every instrument.
  RejectReason invalid_reason{};
  bool requests_commit_time = false;  // kEnter
  OrderId order_id{};
  OrderId original_order_id{};  // kReplace
  Quantity quantity = 0;        // For kCancel and kModify, the open quantity to leave.
  Price price{};                // Has no meaning for a market order.
  Symbol symbol{};
  OrderAttributes attributes;
  PaddedText<4> firm{};           // kMassCancel echoes it.
  Quantity minimum_quantity = 0;  // 0 for none.

  /// An Enter or Replace then gets kUnavailable, once it is known not to be a resend.
  void refuse_order() {
    invalid_reason = type <= RequestType::kReplace ? RejectReason::kUnavailable : invalid_reason;
  }
  [[nodiscard]] bool is_refused() const { return invalid_reason == RejectReason::kUnavailable; }
};

/// Each comment names the ClientReport fields that the type sets, besides `time` and `order_id`.
enum class ReportType : std::uint8_t {
  kAccepted,      // The order's terms; reference. If restated, also executed_quantity.
  kReplaced,      // The order's terms; reference; original_order_id.
  kModified,      // side; quantity now open.
  kExecuted,      // quantity, price; reference is the match number; code is the Liquidity.
                  // If restated from a cursor, also side, symbol, execution_day,
                  // cursor_generation and account_epoch.
                  // If restated, executed_quantity is TradeReport::chain_quantity.
  kBroken,        // As kExecuted, with side and symbol.
  kCanceled,      // quantity removed; code is the CancelReason.
  kRejected,      // code is the RejectReason; attributes; reference is the applied sequence.
  kMassCanceled,  // side, symbol and firm of the request.
  // These are not sent to the client.
  kMoved,    // None. Another session has the account, and its last response has arrived.
  kAborted,  // None. Only a new session can give the client the account's state.
  kChanged,  // None. The account may no longer delay the start of day.
  // The steps of AccountPort::replay_day.
  kFenced,    // order_id is the highest that earlier sessions have used today. code is 1 if the
              // account has moved, and a higher id may have executed in an earlier generation.
  kReplayed,  // code is 1 if some executions are no longer retained.
};

struct ClientReport {
  ReportType type{};
  std::uint8_t account_index = 0;
  bool is_restated = false;        // The order or execution precedes the session.
  bool is_of_current_day = false;  // Of a restated execution.
  Side side{};
  ExecutionPolicy policy;
  std::uint16_t code = 0;
  WallTime time;
  OrderId order_id{};
  OrderId original_order_id{};
  Quantity quantity = 0;
  Quantity executed_quantity = 0;
  Price price{};
  PaddedText<4> firm{};
  Symbol symbol{};
  std::uint32_t execution_day = 0;     // See ouch::Executed.
  std::uint8_t cursor_generation = 0;  // Likewise.
  Quantity minimum_quantity = 0;
  std::uint64_t reference = 0;
  OrderAttributes attributes;
  Epoch account_epoch{};  // See ouch::Executed.
  WallTime commit_time;   // See ouch::Accepted.
};

/// A session's requests that are held, or that engines have yet to answer.
struct PendingCounts {
  std::uint32_t total = 0;
  std::uint32_t held_count = 0;
  MonotonicTime hold_progress_time;  // When a held request last got what it had waited for.
  /// When a request last needed no hold, while another account had held requests.
  MonotonicTime bystander_time = MonotonicTime::min();
  std::array<std::uint32_t, kMaxEngineCount> by_engine{};

  void add_request(EngineId engine_id) {
    ++total;
    ++by_engine[to_underlying(engine_id)];
  }
  void remove_request(EngineId engine_id) {
    --total;
    --by_engine[to_underlying(engine_id)];
  }
  void add_held_request() {
    ++total;
    ++held_count;
  }
  void remove_held_request() {
    --total;
    --held_count;
  }
};

/// Holds one Account.
struct alignas(64) AccountMemory {
  std::array<std::byte, 640> bytes;
};

/// The memory of a session's first accounts, by UserRefIdx. A request thus finds its account
/// without a cache miss, and the accounts need few TLB entries.
class AccountArray {
 public:
  AccountArray() = default;
  explicit AccountArray(std::size_t count) : memory_{new AccountMemory[count]}, count_{count} {}

  /// Returns null if `index` is beyond the array.
  [[nodiscard]] void* find_memory(std::size_t index) const {
    return index < count_ ? &memory_[index] : nullptr;
  }
  /// Returns that memory, or else new memory. It may outlive this object.
  [[nodiscard]] std::shared_ptr<AccountMemory> acquire_memory(std::size_t index) const {
    return index < count_ ? std::shared_ptr<AccountMemory>{memory_, &memory_[index]}
                          : std::make_shared<AccountMemory>();
  }

 private:
  std::shared_ptr<AccountMemory[]> memory_;
  std::size_t count_ = 0;
};

class ReportSink {
 public:
  virtual ~ReportSink() = default;

  /// Queues `report`. It never calls back into an account.
  virtual void on_report(const ClientReport& report) = 0;
  [[nodiscard]] const SessionDay& get_day() const { return day_; }
  [[nodiscard]] const AccountArray& get_account_array() const { return account_array_; }

 protected:
  SessionDay day_;  // In the base, so that an order reads it without a virtual call.
  AccountArray account_array_;

 public:
  PendingCounts pending_counts;  // Its accounts maintain them.
};

/// Where an account's reports go.
struct ClientAddress {
  ReportSink* sink = nullptr;  // Null if the account was acquired for a withdrawal.
  std::uint8_t account_index = 0;

  void send_report(ClientReport&& report) const { send_report(report); }
  void send_report(ClientReport& report) const {
    report.account_index = account_index;
    sink->on_report(report);
  }
};

}  // namespace kestrel::gateway
