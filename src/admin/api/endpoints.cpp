#include "admin/api/endpoints.h"

#include "admin/access/operator_endpoints.h"
#include "admin/api/handlers.h"
#include "admin/api/order_endpoints.h"
#include "admin/api/trading_endpoints.h"
#include "admin/queries/trade_formatter.h"
#include "config/reference_csv.h"

namespace kestrel::admin {
namespace {

using enum EndpointKind;

constexpr bool kRequired = true;
constexpr std::size_t kMaxMovesSize = UINT16_MAX * std::size("ABCDEFGH=63");  // Every instrument.

Parameter make_flag(const char* name, const char* help) {
  return {.name = name, .prototype = false, .help = help, .is_flag = true};
}

std::vector<Endpoint> make_account_endpoints() {
  const Parameter account{"account_id", AccountId{}, "Account id", kRequired};
  const Parameter amount{"amount", Money{}, "Decimal with up to four places", kRequired};
  const Parameter symbol{"symbol", Symbol{}, "Instrument symbol", kRequired};
  const Parameter limit{"limit", std::uint32_t{}, "Maximum row count (default 20)"};
  return {
      {"create",
       "Create an account",
       kAction,
       kAdministerVenue,
       create_account,
       {account,
        {"balance", Money{}, "Opening balance (default 0)"},
        {"firm", FirmName{}, "Its firm (default: default)"}}},
      {"import",
       "Apply every row of a CSV file of accounts, firms and logins, or none",
       kUpload,
       kAdministerVenue,
       import_accounts,
       {make_flag("update",
                  "Change the accounts, firms and logins that exist, instead of refusing them"),
        make_flag("dry_run", "Only list the invalid rows, or else the changes")}},
      {"export",
       "Write the accounts as a CSV file for `import`",
       kQuery,
       kViewFirm,
       export_accounts,
       {{"firm", FirmName{}, "Only this firm's accounts"}}},
      {"close",
       "Set a killed account's balance to 0, and end it for good",
       kAction,
       kAdministerVenue,
       close_account,
       {account}},
      {"deposit", "Increase the balance", kAction, kControlFirm, deposit_amount, {account, amount}},
      {"withdraw",
       "Decrease the balance, if the amount is available",
       kAction,
       kControlFirm,
       withdraw_amount,
       {account, amount}},
      {"set-balance",
       "Set the balance, also below its use",
       kSetting,
       kControlFirm,
       set_balance,
       {account, amount, make_flag("next_day", "Set the balance with which the next day starts")}},
      {"set-mode",
       "Set how orders and fills count against the balance",
       kSetting,
       kControlFirm,
       set_mode,
       {account, {"mode", ChoiceIndex{}, "gross or net", kRequired, kExposureModeNames}}},
      {"set-position-limit",
       "Limit the day's position plus open orders; an omitted side is unlimited",
       kSetting,
       kControlFirm,
       set_position_limit,
       {account,
        {"symbol", Symbol{}, "Only this symbol (default: each that has no limit of its own)"},
        {"max_long", std::uint32_t{}, "Most shares long"},
        {"max_short", std::uint32_t{}, "Most shares short"},
        make_flag("remove", "Remove the limit")}},
      {"set-engines",
       "Set the engines that the account may use; a removal takes effect at the next day's start",
       kSetting,
       kControlVenue,
       set_engines,
       {account, {"engines", std::string{}, "Engine numbers such as 0,2, or all", kRequired}}},
      {"set-firm",
       "Move the account, and all that share a login with it, to a firm",
       kSetting,
       kAdministerVenue,
       set_firm,
       {account, {"firm", FirmName{}, "Firm name", kRequired}}},
      {"set-limits",
       "Change the given limits; 0 disables one",
       kSetting,
       kControlFirm,
       set_limits,
       {account,
        {"max_order_notional", Money{}, "Largest price times quantity of an order"},
        {"max_order_quantity", std::uint32_t{}, "Largest quantity of an order"},
        {"max_open_orders", std::uint32_t{}, "Most orders open at once"},
        {"max_messages_per_second", std::uint32_t{}, "Most new orders and replaces a second"},
        {"self_trade_prevention", ChoiceIndex{}, "off, cancel_newest or cancel_oldest", !kRequired,
         kSelfTradeModes}}},
      {"restrict",
       "Reject the account's new orders in a symbol",
       kSetting,
       kControlFirm,
       restrict_symbol,
       {account, symbol}},
      {"unrestrict",
       "Remove a restriction",
       kSetting,
       kControlFirm,
       unrestrict_symbol,
       {account, symbol}},
      {"kill",
       "Cancel all orders and block new ones",
       kAction,
       kControlFirm,
       kill_account,
       {account}},
      {"reinstate",
       "Let a killed account trade again",
       kSetting,
       kControlFirm,
       reinstate_account,
       {account}},
      {"cancel-orders",
       "Cancel the account's open orders",
       kAction,
       kControlFirm,
       cancel_orders,
       {account, {"symbol", Symbol{}, "Only orders in this symbol"}}},
      {"show",
       "Show the ledger, limits and the owning gateway's view",
       kQuery,
       kViewFirm,
       show_account,
       {account}},
      {"exposure",
       "Ask gateways for balance, reserved, filled, epoch and sequence",
       kQuery,
       kViewFirm,
       show_exposure,
       {account, {"gateway", std::string{}, "Ask only this node, such as gateway-0"}}},
      {"balance",
       "Show the balance and filled amount as of a sequence",
       kQuery,
       kViewFirm,
       show_balance,
       {account, {"sequence", Sequence{}, "Stream sequence (default: the newest)"}}},
      {"positions",
       "Show the day's position in each instrument as of a sequence",
       kQuery,
       kViewFirm,
       show_positions,
       {account,
        {"sequence", Sequence{}, "Stream sequence of the current day (default: the newest)"}}},
      {"history",
       "List the account's newest stream events",
       kQuery,
       kViewFirm,
       list_account_events,
       {account, limit}},
      {"list",
       "List accounts by id",
       kQuery,
       kViewFirm,
       list_accounts,
       {{"after", AccountId{}, "Only ids above this one"},
        {"firm", FirmName{}, "Only this firm's accounts"},
        {"killed", false, "Only accounts with this kill switch state"},
        {"kill_pending", false, "true: only accounts whose kill an engine has yet to confirm"},
        {"limit", std::uint32_t{}, "Maximum row count (default: all)"}}},
      {"top",
       "List the accounts nearest their limit",
       kQuery,
       kViewFirm,
       list_top_accounts,
       {limit, {"firm", FirmName{}, "Only this firm's accounts"}}},
  };
}

std::vector<Endpoint> make_firm_endpoints() {
  const Parameter name{"name", FirmName{}, "Firm name, of up to 16 characters", kRequired};
  return {
      {"create",
       "Create a firm",
       kAction,
       kAdministerVenue,
       create_firm,
       {name, {"limit", Money{}, "Most credit of all its accounts (default: no limit)"}}},
      {"set-limit",
       "Limit the credit of all its accounts; 0 disables the limit",
       kSetting,
       kControlFirm,
       set_firm_limit,
       {name, {"limit", Money{}, "Decimal with up to four places", kRequired}}},
      {"set-warning",
       "Set the use of a balance or of the limit at which to warn",
       kSetting,
       kControlFirm,
       set_firm_warning,
       {name, {"percent", std::uint32_t{}, "From 1 to 100; 80 at first", kRequired}}},
      {"move-credit",
       "Withdraw from one account and deposit to another of its firm",
       kAction,
       kControlFirm,
       move_credit,
       {{"account_id", AccountId{}, "The account that gives the amount", kRequired},
        {"to_account_id", AccountId{}, "The account that receives it", kRequired},
        {"amount", Money{}, "Decimal with up to four places", kRequired}}},
      {"suspend",
       "Block new orders and replaces of all its accounts",
       kSetting,
       kControlFirm,
       suspend_firm,
       {name}},
      {"kill",
       "Cancel the orders of all its accounts and block new ones",
       kAction,
       kControlFirm,
       kill_firm,
       {name}},
      {"reinstate", "End its suspension and kill", kSetting, kControlFirm, reinstate_firm, {name}},
      {"show", "Show a firm's state, credit and use", kQuery, kViewFirm, show_firm, {name}},
      {"list",
       "List firms",
       kQuery,
       kViewFirm,
       list_firms,
       {{"firm", FirmName{}, "Only this firm"}}},
  };
}

std::vector<Endpoint> make_login_endpoints() {
  const Parameter username{"username", Username{}, "1 to 6 letters or digits", kRequired};
  const Parameter accounts{"account_ids", AccountIds{}, "In UserRefIdx order", kRequired};
  const Parameter cancel_on_disconnect{"cancel_on_disconnect", false,
                                       "true cancels a session's orders when its connection ends"};
  return {
      {"create",
       "Create a login and print its password",
       kAction,
       kAdministerVenue,
       create_login,
       {username, accounts, cancel_on_disconnect}},
      {"update",
       "Change a login's settings",
       kSetting,
       kAdministerFirm,
       update_login,
       {username, {"enabled", false, "false also ends its sessions"}, cancel_on_disconnect}},
      {"reset-password",
       "Replace the password and print the new one",
       kSetting,
       kAdministerFirm,
       reset_password,
       {username}},
      {"bind",
       "Append accounts to a login",
       kSetting,
       kAdministerFirm,
       bind_accounts,
       {username, accounts}},
      {"unbind",
       "Remove an account from a disabled login",
       kSetting,
       kAdministerFirm,
       unbind_account,
       {username,
        {"account_id", AccountId{}, "Account id", kRequired},
        make_flag("renumber", "Accept that later accounts get a lower UserRefIdx")}},
      {"delete",
       "End a login's sessions, and remove it for good",
       kAction,
       kAdministerFirm,
       delete_login,
       {username}},
      {"sessions",
       "List the sessions at all gateways",
       kQuery,
       kViewFirm,
       list_sessions,
       {{"username", Username{}, "Only this login's"}, {"firm", FirmName{}, "Only this firm's"}}},
      {"show", "Show a login's settings and accounts", kQuery, kViewFirm, show_login, {username}},
      {"list",
       "List logins",
       kQuery,
       kViewFirm,
       list_logins,
       {{"account_id", AccountId{}, "Only logins that have this account"},
        {"contains", std::string{}, "Only usernames with this text"},
        {"limit", std::uint32_t{}, "Maximum row count (default: all)"},
        {"firm", FirmName{}, "Only this firm's logins"}}},
  };
}

std::vector<Endpoint> make_instrument_endpoints() {
  const Parameter symbol{"symbol", Symbol{}, "Instrument symbol", kRequired};
  return {
      {"add",
       "Add an instrument",
       kSetting,
       kAdministerVenue,
       add_instrument,
       {symbol,
        {"tick_size", Price{}, "Price increment", kRequired},
        {"reference_price", Price{}, "Center of the default band", kRequired},
        {"lower_band", Price{}, "Lowest price (default: 10% below the reference)"},
        {"upper_band", Price{}, "Highest price (default: 10% above the reference)"},
        {"engine", std::uint32_t{}, "Engine index (default: by a hash of the symbol)"}}},
      {"import", "Add all instruments of a CSV file, or none", kUpload, kAdministerVenue,
       import_instruments},
      {"set-bands",
       "Change the price band",
       kSetting,
       kAdministerVenue,
       set_bands,
       {symbol,
        {"lower_band", Price{}, "Lowest price", kRequired},
        {"upper_band", Price{}, "Highest price", kRequired}}},
      {"set-tick",
       "Change the tick size, between days; the band must contain a multiple of it",
       kSetting,
       kAdministerVenue,
       set_tick_size,
       {symbol, {"tick_size", Price{}, "Price increment", kRequired}}},
      {"delist",
       "Remove the symbol, between days",
       kSetting,
       kAdministerVenue,
       delist_instrument,
       {symbol}},
      {"set-limits",
       "Change the given limits of every account's orders; 0 disables one",
       kSetting,
       kControlVenue,
       set_instrument_limits,
       {symbol,
        {"max_order_notional", Money{}, "Largest price times quantity of an order"},
        {"max_order_quantity", std::uint32_t{}, "Largest quantity of an order"}}},
      {"propose-moves",
       "Propose moves that balance the engines by the newest day's trades",
       kQuery,
       kViewVenue,
       propose_moves,
       {{"engines", std::uint32_t{}, "Use only this many engines, from engine 0"}}},
      {"move",
       "Move all given instruments to other engines, or none, between two days",
       kSetting,
       kAdministerVenue,
       move_instruments,
       {{.name = "moves",
         .prototype = std::string{},
         .help = "SYMBOL=ENGINE, separated by spaces",
         .is_required = kRequired,
         .max_size = kMaxMovesSize}}},
      {"list", "List instruments", kQuery, kViewMarket, list_instruments},
  };
}

std::vector<Endpoint> make_market_endpoints() {
  return {
      {"feeds", "List each engine's market data session and addresses", kQuery, kViewMarket,
       list_feeds},
      {"prices",
       "List each instrument's best prices and last trade",
       kQuery,
       kViewMarket,
       list_prices,
       {make_flag("partial", "Omit the engines that do not answer, instead of failing")}},
      {"depth",
       "Show an instrument's price levels and recent trades",
       kQuery,
       kViewMarket,
       show_depth,
       {{"symbol", Symbol{}, "Instrument symbol", kRequired},
        {"levels", std::uint32_t{}, "Most levels of each side (default 10)"}}},
  };
}

std::vector<Endpoint> make_day_endpoints() {
  return {
      {"end",
       "Close the market and expire all orders",
       kSetting,
       kAdministerVenue,
       end_day,
       {{"day_number", std::uint32_t{}, "The day to end; required without --current"},
        make_flag("current", "End whichever day is open, in an emergency")}},
      {"start",
       "Reset filled amounts and open the next day",
       kSetting,
       kAdministerVenue,
       start_day,
       {{"day_number", std::uint32_t{}, "The day to start; required"}}},
      {"show", "Show the day number and market phase", kQuery, kViewMarket, show_day},
  };
}

Endpoint make_break_endpoint() {
  return {"break",
          "Void both executions of one of the day's matches; no order is reinstated",
          kAction,
          kAdministerVenue,
          break_trade,
          {{"match_number", MatchNumber{}, "As in the export, OUCH and the feed",
            /*is_required=*/true}}};
}

Endpoint make_export_endpoint() {
  return {"export",
          "Export trade reports in sequence order",
          kQuery,
          kViewFirm,
          export_trades,
          {{"after", Sequence{}, "Only sequences above this one"},
           {"through", Sequence{}, "Only sequences up to this one"},
           {"day_number", std::uint32_t{}, "Only this trading day"},
           {"account_id", AccountId{}, "Only this account's reports"},
           {"firm", FirmName{}, "Only the reports of this firm's accounts"},
           {"format", ChoiceIndex{}, "csv (default) or jsonl", !kRequired, kTradeFormatNames},
           {"position", std::string{}, "Fail unless the stream contains this Kestrel-Position"},
           make_flag("follow", "Wait for new trades")}};
}

Endpoint make_audit_endpoint() {
  return {"list",
          "List the newest actions, oldest first",
          kQuery,
          kViewFirm,
          list_audit_records,
          {{"limit", std::uint32_t{}, "Maximum row count (default 100)"},
           {"account_id", AccountId{}, "Only actions with this account_id"},
           {"firm", FirmName{}, "Only actions of this firm's operators"},
           {"request_id", std::string{}, "Only attempts of this request"}}};
}

Endpoint make_action_time_endpoint() {
  return {"time",
          "Show the issue time for an action",
          kQuery,
          kViewMarket,
          show_action_time,
          {{"age_ms", std::uint32_t{}, "Milliseconds since the action was issued (default 0)"}}};
}

Endpoint make_node_endpoint() {
  return {"list",     "List each node's state",
          kQuery,     kViewVenue,
          list_nodes, {{"metrics", false, "true includes all metrics"}}};
}

void add_common_parameters(Endpoint& endpoint) {
  auto& parameters = endpoint.parameters;
  if (endpoint.kind == kUpload) {
    parameters.push_back({"file", std::string{}, "CSV file", kRequired});
  }
  if (endpoint.kind != kQuery) {
    parameters.push_back(
        {"request_id", std::string{}, "Idempotency key: a repeated request applies once"});
    parameters.push_back(
        {"operator", std::string{}, "Name for the audit record, with admin_token"});
    parameters.push_back({"reason", std::string{}, "Comment for the audit record"});
    parameters.push_back({"issue_time", std::string{},
                          "From `action time`: refuse if a later action has changed the setting"});
  }
}

std::vector<EndpointGroup> make_endpoint_groups() {
  std::vector<EndpointGroup> groups{
      {"account", "Manage accounts, balances, limits and the kill switch",
       make_account_endpoints()},
      {"firm", "Manage firms, their credit and their kill switch", make_firm_endpoints()},
      {"login", "Manage client credentials", make_login_endpoints()},
      {"operator", "Manage the users of these commands", make_operator_endpoints()},
      {"instrument", "Manage instruments",
       add_trading_endpoints(make_instrument_endpoints(), /*is_market=*/false)},
      {"market", "Halt the market, run auctions, and show prices and feeds",
       add_trading_endpoints(make_market_endpoints(), /*is_market=*/true)},
      {"day", "End and start trading days", make_day_endpoints()},
      {"action", "Order actions that are delayed or retried", {make_action_time_endpoint()}},
      {"orders", "List open and rejected orders, and export the order record",
       make_order_endpoints()},
      {"trades",
       "Export the trade journal, and break trades",
       {make_export_endpoint(), make_break_endpoint()}},
      {"audit", "Read the record of administrative actions", {make_audit_endpoint()}},
      {"node", "Show nodes as an admin node sees them", {make_node_endpoint()}},
  };
  for (EndpointGroup& group : groups) {
    for (Endpoint& endpoint : group.endpoints) {
      endpoint.group_name = group.name;
      add_common_parameters(endpoint);
    }
  }
  return groups;
}

}  // namespace

const std::vector<EndpointGroup>& get_endpoint_groups() {
  static const std::vector<EndpointGroup> groups = make_endpoint_groups();
  return groups;
}

}  // namespace kestrel::admin
