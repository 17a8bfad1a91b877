#pragma once

#include <optional>
#include <vector>

#include "core/result.h"
#include "fix/order.h"
#include "io/http_client.h"
#include "wire/stream_event.h"

namespace kestrel::fix {

/// A row of the order export. See docs/orders.md.
struct RecordedEvent {
  enum class Type : std::uint8_t {
    kAccepted,
    kReplaced,
    kExecuted,
    kCanceled,
    kModified,
    kRejected,
    kCancelRejected,
    kBroken,
    kOrderLabel,
    kCancelLabel,
    kGap,
    kOther,
  };

  Type type = Type::kOther;
  std::string id;
  int generation = 0;
  int engine_index = 0;
  std::pair<std::uint64_t, std::uint64_t> position;  // Rises within a generation and engine.
  WallTime time;
  AccountId account_id{};
  OrderId original_order_id{};
  OrderTerms terms;  // With OUCH's ClOrdID, and the row's price and quantity.
  std::string symbol;
  Side side = Side::kBuy;
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;
  std::string order_reference;
  MatchNumber match_number{};
  Price execution_price{};
  Liquidity sided_liquidity{};
  std::string reason;
  std::string username;
  std::string label;
};

/// The open accounts of the operator's firm.
struct FirmAccounts {
  std::string hash;                    // As RecordedPage::account_hash.
  std::vector<AccountId> ids;          // Ascending.
  std::vector<AccountId> removed_ids;  // Those that have left the firm since the previous list.
};

/// The cluster's current day.
struct RecordDay {
  std::uint32_t number = 0;
  int generation = 0;
  /// The day in which `generation` began. A node of release 0.4.0 gives only `number`.
  std::uint32_t first_number = 0;
};

struct RecordedPage {
  std::vector<RecordedEvent> events;
  std::string cursor;      // Empty in the last page.
  bool is_at_end = false;  // The next page has only events that are yet to happen.
  std::string warning;
  /// Continues with the next day, in which the engines that are unavailable first finish this one.
  std::string next_day_cursor;
  EngineMask previous_day_engines = 0;    // Their events in this page are of the previous day.
  std::optional<RecordDay> restored_day;  // Replaces the page; see fetch_followed_page.
  std::string account_hash;               // Changes with the firm's accounts. Empty for the venue.
  std::optional<FirmAccounts> changed_accounts;  // Set by add_changed_accounts.
};

struct RecordAccess {
  std::string operator_name;
  std::string firm_name;  // Empty for an operator of the venue.
  RecordDay day;
};

struct RecordError {
  int http_status = 0;  // 0 if no admin node has answered.
  std::string message;
};

template <typename Value>
using RecordResult = tl::expected<Value, RecordError>;

/// Reads the order record through the admin API, with one operator's token. Every method blocks,
/// and fails over between the admin nodes.
class RecordClient {
 public:
  RecordClient(std::vector<std::string> urls, std::string token, Duration timeout)
      : urls_{std::move(urls)}, token_{std::move(token)}, timeout_{timeout} {}

  [[nodiscard]] RecordResult<RecordAccess> fetch_access();
  /// An empty `cursor` selects the day's first page. A gap in the record becomes an event.
  [[nodiscard]] RecordResult<RecordedPage> fetch_page(std::uint32_t day_number,
                                                      const std::string& cursor,
                                                      bool should_follow);
  /// As fetch_page. If the cluster has left `generation`, the page has only `restored_day`.
  [[nodiscard]] RecordResult<RecordedPage> fetch_followed_page(int generation,
                                                               std::uint32_t day_number,
                                                               const std::string& cursor);
  /// Lists the firm's accounts if they are not `previous` in `page`.
  [[nodiscard]] RecordResult<RecordedPage> add_changed_accounts(const FirmAccounts& previous,
                                                                RecordedPage page);

 private:
  [[nodiscard]] RecordResult<RecordDay> fetch_day();
  [[nodiscard]] Result<FailoverResult> send_query(const std::string& target);
  template <typename Value>
  RecordResult<Value> fetch_value(const std::string& target, const auto& parse_response);

  std::vector<std::string> urls_;
  std::string token_;
  Duration timeout_;
  std::size_t url_index_ = 0;  // Of the node that answered last.
  MonotonicTime switch_time_;  // The earliest at which a page's warning selects the next node.
  /// To that node, while polls find the record's end without a delay. It saves a TLS handshake
  /// each.
  std::unique_ptr<PersistentClient> poll_client_;
};

}  // namespace kestrel::fix
