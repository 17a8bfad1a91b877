#include "fix/account_set.h"

#include <spdlog/spdlog.h>

#include "wire/ouch.h"

namespace kestrel::fix {
namespace {

constexpr int kMinAccountSliceSize = 8;
constexpr OrderId kMaxSparseOrderId{4'000'000'000};  // A gateway allows no gap above it.

}  // namespace

void AccountSet::create_accounts(bool is_pursuit) {
  std::vector<AccountId> account_ids;
  for (std::size_t index = 0; index < context_.client.get_account_count(); ++index) {
    const std::optional<soup::Grant>& grant = context_.client.get_grant(index);
    if (grant ? grant->account_id == kNoAccount : !is_pursuit) {
      state_ = State::kInvalid;
      return;
    }
    account_ids.push_back(grant ? grant->account_id : kNoAccount);
  }
  const auto login = StoredLogin::load_rows(context_.adapter.database, context_.username);
  accounts_by_index_.resize(account_ids.size());
  for (std::size_t index = 0; index < account_ids.size(); ++index) {
    if (account_ids[index] == kNoAccount) {
      continue;
    }
    const AccountScope scope = login.select_scope(account_ids, index);
    AccountSession& account =
        *accounts_.emplace_back(std::make_unique<AccountSession>(context_, index, scope));
    accounts_by_index_[index] = &account;
    accounts_by_id_.emplace(format_enum(account.get_id()), &account);
    unqualified_account_ = scope.qualifier ? unqualified_account_ : &account;
  }
  min_order_id_ = login.next_order_id;
  for (const std::string& symbol : get_first_account().get_store().list_suspended_symbols()) {
    context_.client.request_trading_status(pad_text<Symbol>(symbol).value());
  }
}

void AccountSet::on_session_start(bool is_resumed, bool is_pursuit) {
  if (accounts_.empty()) {
    create_accounts(is_pursuit);
  }
  for (const auto& account : accounts_) {
    if (!context_.client.get_grant(account->get_index())) {
      state_ = std::max(state_, State::kIncomplete);
    }
  }
  for (const auto& account : get_valid_accounts()) {
    if (context_.client.get_grant(account->get_index())) {
      is_resumed ? account->on_session_resume() : account->on_session_start();
    }
  }
}

void AccountSet::observe_report(Bytes message) {
  const auto accounts = get_valid_accounts();
  // The library handles a message that cannot be decoded.
  std::ignore = ouch::decode_report(message, [&]<typename Report>(const Report& report) {
    if constexpr (std::is_same_v<Report, ouch::SystemEvent>) {
      for (const auto& account : accounts) {
        account->observe_report(report);
      }
    } else if constexpr (requires { accounts.front()->observe_report(report); }) {
      if (AccountSession* const account = find_by_index(report.account_index)) {
        account->observe_report(report);
      }
    }
  });
}

void AccountSet::on_poll() {
  for (const auto& account : get_valid_accounts()) {
    account->on_poll();
  }
}

MonotonicTime AccountSet::get_poll_deadline() const {
  MonotonicTime deadline = MonotonicTime::max();
  for (const auto& account : accounts_) {
    deadline = std::min(deadline, account->get_poll_deadline());
  }
  return deadline;
}

// A mass cancel also runs while the client can receive no report, so the other accounts then wait.
void AccountSet::process_slice() {
  const bool is_mass_cancel_pending = has_mass_cancel();
  const auto busy_count = static_cast<int>(std::ranges::count_if(
      accounts_, [](const auto& account) { return account->get_tracker().has_pending_work(); }));
  const int slice_size =
      std::max(context_.adapter.slice_size / std::max(busy_count, 1), kMinAccountSliceSize);
  bool has_deleted_rows = false;
  for (const auto& account : accounts_) {
    if (!is_mass_cancel_pending || account->get_tracker().has_mass_cancel()) {
      account->get_tracker().process_slice(slice_size);
    }
    if (const auto filter = account->get_tracker().find_symbol_check()) {
      skip_used_order_ids();
      account->get_tracker().on_symbol_check_sent(
          account->submit_mass_cancel(*filter, get_next_order_id(*account)));
    }
    if (LoginStore& store = account->get_store();
        !has_deleted_rows && store.may_have_expired_rows()) {
      store.delete_expired_rows();
      has_deleted_rows = store.may_have_expired_rows();
    }
  }
}

void AccountSet::save_state() {
  for (const auto& account : accounts_) {
    account->get_store().save_state();
  }
}

void AccountSet::stop_reports() {
  for (const auto& account : accounts_) {
    account->get_tracker().stop_reports();
  }
}

AccountSession* AccountSet::find_account(const std::string& text) {
  const auto entry = accounts_by_id_.find(text);
  return entry == accounts_by_id_.end() ? nullptr : entry->second;
}

AccountSession* AccountSet::find_current_account() {
  const auto account = std::ranges::find_if(
      accounts_, [](const auto& entry) { return entry->get_tracker().is_current(); });
  return account == accounts_.end() ? nullptr : account->get();
}

std::optional<AccountSet::OwnedRequest> AccountSet::find_request(
    const std::string& client_order_id) {
  std::optional<OwnedRequest> result;
  const auto get_rank = [](const StoredRequest& request) {
    return std::pair{request.is_in_scope, request.order.has_value()};
  };
  const auto search_account = [&](AccountSession* account) {
    auto request =
        account != nullptr ? account->get_store().find_request(client_order_id) : std::nullopt;
    if (request && (!result || get_rank(*request) > get_rank(*result))) {
      result = OwnedRequest{std::move(*request), account};
    }
  };
  search_account(unqualified_account_);
  if (accounts_.size() > 1 || unqualified_account_ == nullptr) {
    for (const AccountId account_id :
         find_request_qualifiers(context_.adapter.database, context_.username, client_order_id)) {
      search_account(find_account(format_enum(account_id)));
    }
  }
  return result;
}

std::optional<DeferredRequest> AccountSet::pop_deferred_request() {
  for (const auto& account : accounts_) {
    if (auto request = account->get_store().pop_deferred_request()) {
      return request;
    }
  }
  return std::nullopt;
}

OrderId AccountSet::get_next_order_id(const AccountSession& account) const {
  OrderId order_id = std::max(min_order_id_, account.get_store().get_next_order_id());
  for (const auto& other : accounts_) {
    if (const OrderId other_id = other->get_store().get_next_order_id();
        other_id <= kMaxSparseOrderId) {
      order_id = std::max(order_id, other_id);
    }
  }
  return order_id;
}

void AccountSet::skip_used_order_ids() {
  for (const auto& account : accounts_) {
    if (context_.client.is_account_ready(account->get_index())) {
      LoginStore& store = account->get_store();
      const OrderId previous_id = store.get_next_order_id();
      store.skip_used_order_ids(context_.client.get_next_order_id(account->get_index()));
      if (store.get_next_order_id() < previous_id) {  // The series has restarted.
        min_order_id_ = OrderId{1};
      }
    }
  }
}

std::size_t AccountSet::get_event_count() const {
  std::size_t count = 0;
  for (const auto& account : accounts_) {
    count += account->get_tracker().get_event_count();
  }
  return count;
}

bool AccountSet::has_pending_work() const {
  return std::ranges::any_of(accounts_, [](const auto& account) {
    return account->get_tracker().has_pending_work() ||
           account->get_store().may_have_expired_rows();
  });
}

bool AccountSet::has_unsent_cancels() {
  return std::ranges::any_of(accounts_, [](const auto& account) {
    return !account->get_tracker().is_ready() && account->get_store().has_pending_cancels();
  });
}

template <auto kMethod>
void AccountSet::call_tracker(std::uint8_t account_index, const auto&... arguments) {
  if (AccountSession* const account = find_by_index(account_index)) {
    (account->get_tracker().*kMethod)(arguments...);
  }
}

void AccountSet::on_accepted(const ouch::Accepted& report) {
  call_tracker<&OrderTracker::on_accepted>(report.account_index, report);
}

void AccountSet::on_replaced(const ouch::Replaced& report) {
  call_tracker<&OrderTracker::on_replaced>(report.account_index, report);
}

void AccountSet::on_canceled(const ouch::Canceled& report) {
  call_tracker<&OrderTracker::on_canceled>(report.account_index, report);
}

void AccountSet::on_modified(const ouch::Modified& report) {
  call_tracker<&OrderTracker::on_modified>(report.account_index, report);
}

void AccountSet::on_executed(const ouch::Executed& report) {
  call_tracker<&OrderTracker::on_executed>(report.account_index, report);
}

void AccountSet::on_trade_broken(const ouch::BrokenTrade& report) {
  call_tracker<&OrderTracker::on_trade_broken>(report.account_index, report);
}

void AccountSet::on_rejected(const ouch::Rejected& report) {
  if (report.order_id == OrderId{} && report.reason == RejectReason::kStaleEpoch) {
    state_ = std::max(state_, State::kIncomplete);
  }
  call_tracker<&OrderTracker::on_rejected>(report.account_index, report);
}

void AccountSet::on_mass_cancel_received(const ouch::MassCancelResponse& report) {
  call_tracker<&OrderTracker::on_mass_cancel_received>(report.account_index, report);
}

void AccountSet::on_system_event(const ouch::SystemEvent& report) {
  for (const auto& account : get_valid_accounts()) {
    account->get_tracker().on_system_event(report);
  }
}

void AccountSet::on_trading_status(const ouch::TradingStatus& report) {
  call_tracker<&OrderTracker::on_trading_status>(0, report);
}

void AccountSet::on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) {
  call_tracker<&OrderTracker::on_account_ready>(account_index, account_index, outcome);
}

void AccountSet::on_connection_closed(std::size_t gateway_index, std::string_view cause) {
  if (is_true_for_any(&OrderTracker::is_ready)) {
    spdlog::warn("login {} lost gateway index {}: {}", context_.username, gateway_index, cause);
  }
  for (const auto& account : accounts_) {
    account->get_tracker().on_connection_closed(gateway_index, cause);
  }
}

}  // namespace kestrel::fix
