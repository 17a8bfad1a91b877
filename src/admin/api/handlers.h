#pragma once

#include "admin/api/endpoints.h"

// endpoints.cpp lists each handler's purpose and parameters.

namespace kestrel::admin {

// account_actions.cpp
ApiResult<Json> create_account(Call& call);
ApiResult<Json> close_account(Call& call);
ApiResult<Json> deposit_amount(Call& call);
ApiResult<Json> withdraw_amount(Call& call);
ApiResult<Json> set_limits(Call& call);
ApiResult<Json> set_balance(Call& call);
ApiResult<Json> set_mode(Call& call);
ApiResult<Json> set_position_limit(Call& call);
ApiResult<Json> set_engines(Call& call);
ApiResult<Json> set_firm(Call& call);
ApiResult<Json> move_credit(Call& call);
ApiResult<Json> restrict_symbol(Call& call);
ApiResult<Json> unrestrict_symbol(Call& call);
ApiResult<Json> kill_account(Call& call);
ApiResult<Json> reinstate_account(Call& call);
ApiResult<Json> cancel_orders(Call& call);

// account_import.cpp
ApiResult<Json> import_accounts(Call& call);

// account_export.cpp
ApiResult<CsvFile> export_accounts(Call& call);

// session_list.cpp
ApiResult<Json> list_sessions(Call& call);

// account_queries.cpp
ApiResult<Json> show_account(Call& call);
ApiResult<Json> show_exposure(Call& call);
ApiResult<Json> show_balance(Call& call);
ApiResult<Json> show_positions(Call& call);
ApiResult<Json> list_account_events(Call& call);

// account_list.cpp
ApiResult<Json> list_accounts(Call& call);
ApiResult<Json> list_top_accounts(Call& call);

// firm_actions.cpp
ApiResult<Json> create_firm(Call& call);
ApiResult<Json> set_firm_limit(Call& call);
ApiResult<Json> set_firm_warning(Call& call);
ApiResult<Json> suspend_firm(Call& call);
ApiResult<Json> kill_firm(Call& call);
ApiResult<Json> reinstate_firm(Call& call);

// firm_queries.cpp
ApiResult<Json> show_firm(Call& call);
ApiResult<Json> list_firms(Call& call);

// login_handlers.cpp
ApiResult<Json> create_login(Call& call);
ApiResult<Json> update_login(Call& call);
ApiResult<Json> reset_password(Call& call);
ApiResult<Json> bind_accounts(Call& call);
ApiResult<Json> unbind_account(Call& call);
ApiResult<Json> delete_login(Call& call);
ApiResult<Json> show_login(Call& call);
ApiResult<Json> list_logins(Call& call);

// market_handlers.cpp
ApiResult<Json> add_instrument(Call& call);
ApiResult<Json> import_instruments(Call& call);
ApiResult<Json> halt_instrument(Call& call);
ApiResult<Json> resume_instrument(Call& call);
ApiResult<Json> set_bands(Call& call);
ApiResult<Json> set_tick_size(Call& call);
ApiResult<Json> delist_instrument(Call& call);
ApiResult<Json> move_instruments(Call& call);
ApiResult<Json> propose_moves(Call& call);
ApiResult<Json> set_instrument_limits(Call& call);
ApiResult<Json> list_instruments(Call& call);
ApiResult<Json> end_day(Call& call);
ApiResult<Json> start_day(Call& call);
ApiResult<Json> show_day(Call& call);

// market_queries.cpp
ApiResult<Json> list_feeds(Call& call);
ApiResult<Json> list_prices(Call& call);
ApiResult<Json> show_depth(Call& call);

// trading_handlers.cpp
ApiResult<Json> halt_trading(Call& call);
ApiResult<Json> resume_market(Call& call);
ApiResult<Json> start_call(Call& call);
ApiResult<Json> end_call(Call& call);
ApiResult<Json> set_trading_rules(Call& call);
ApiResult<Json> show_trading_status(Call& call);

// break_handler.cpp
ApiResult<Json> break_trade(Call& call);

// issue_time.cpp
ApiResult<Json> show_action_time(Call& call);

// trade_export.cpp
ApiResult<TradePage> export_trades(Call& call);

// operator_queries.cpp
ApiResult<Json> list_audit_records(Call& call);
ApiResult<Json> list_nodes(Call& call);

}  // namespace kestrel::admin
