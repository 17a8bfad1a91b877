#include "admin/api/order_endpoints.h"

#include "admin/queries/order_queries.h"
#include "admin/queries/trade_formatter.h"

namespace kestrel::admin {
namespace {

/// A cursor has three numbers, and four for each engine.
constexpr std::size_t kMaxOrderCursorSize =
    (3 + 4 * kMaxEngineCount) * std::size("18446744073709551615");

}  // namespace

std::vector<Endpoint> make_order_endpoints() {
  using enum EndpointKind;
  const Parameter account{"account_id", AccountId{}, "Only this account's orders"};
  const Parameter firm{"firm", FirmName{}, "Only the orders of this firm's accounts"};
  const auto make_flag = [](const char* name, const char* help) {
    return Parameter{.name = name, .prototype = false, .help = help, .is_flag = true};
  };
  return {
      {"list",
       "List the open orders of an account or a firm",
       kQuery,
       kViewFirm,
       list_open_orders,
       {account, firm, {"limit", std::uint32_t{}, "Maximum row count (default: all)"}}},
      {"rejects",
       "List an account's newest rejected requests and their reasons",
       kQuery,
       kViewFirm,
       list_rejects,
       {{"account_id", AccountId{}, "The account; required"},
        {"order_id", std::uint32_t{}, "Only this UserRefNum"},
        {"client_order_id", std::string{}, "Only this OUCH ClOrdID"},
        {"limit", std::uint32_t{}, "Maximum row count (default 100)"}}},
      {"export",
       "Export every order event of a day in time order",
       kQuery,
       kViewFirm,
       export_orders_with_account_hash,
       {{"day_number", std::uint32_t{}, "The trading day (default: the current one)"},
        account,
        firm,
        {"format", ChoiceIndex{}, "csv (default) or jsonl", false, kTradeFormatNames},
        make_flag("follow", "Wait for new events until the next day starts"),
        make_flag("allow_gaps", "Write a row `gap` where the record lacks events, and continue"),
        {"generation", std::uint32_t{}, "Read the archive of this earlier generation"},
        {.name = "cursor",
         .prototype = std::string{},
         .help = "Continue at this Kestrel-Cursor",
         .max_size = kMaxOrderCursorSize}}},
      {"coverage", "Show the order record's size and gaps", kQuery, kViewVenue,
       show_record_coverage},
      {"archive",
       "Move the order record through an ended day to record.archive_directory",
       kAction,
       kAdministerVenue,
       archive_record,
       {{"day_number", std::uint32_t{}, "The last day to archive; required"}}},
  };
}

}  // namespace kestrel::admin
