#include "admin/queries/firm_filter.h"

#include <algorithm>
#include <ranges>

#include "wire/trade_break.h"

namespace kestrel::admin {
namespace {

/// A break belongs to the firm that made the broken trade.
std::size_t count_earlier_moves(const FirmHistory& history, const OrderEvent& event) {
  return event.type == OrderEventType::kBroken
             ? history.count_earlier_moves(event.account_id, event.match_number)
             : history.count_earlier_moves(event.account_id, event.next_control_sequence);
}

/// An unrecorded move can follow such a label, which then names a login of another firm.
bool is_label_of_earlier_rules(const OrderEvent& event) {
  return event.type == OrderEventType::kLabeled && event.next_control_sequence == Sequence{};
}

}  // namespace

// The history is read last, so it has each account that the directory no longer gives the firm.
ApiResult<std::vector<AccountId>> list_event_accounts(Call& call, FirmId firm_id,
                                                      Sequence min_sequence,
                                                      std::uint64_t max_event_count) {
  const auto current_ids = call.get_cluster().get_firm_directory().list_accounts(
      call, firm_id, min_sequence, max_event_count);
  KESTREL_RETURN_IF_ERROR(current_ids);
  std::vector<AccountId> moved_ids;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    moved_ids = data.get_firm_history().list_moved_accounts(firm_id);
  }));
  std::vector<AccountId> account_ids;
  std::ranges::set_union(*current_ids, moved_ids, std::back_inserter(account_ids));
  return account_ids;
}

void remove_foreign_executions(const FirmHistory& history, FirmId firm_id,
                               std::vector<StreamEvent>& events) {
  std::erase_if(events, [&](const StreamEvent& event) {
    if (!is_execution(event)) {
      return false;
    }
    const MatchNumber match_number = event.type == EventType::kTradeBroken
                                         ? event.get_body<TradeBreak>().get_match_number()
                                         : event.get_body<TradeReport>().match_number;
    const std::size_t move_count = history.count_earlier_moves(event.account_id, match_number);
    return history.find_firm(event.account_id, move_count).value_or(firm_id) != firm_id;
  });
}

bool was_own_account(const Caller& caller, const FirmHistory& history, AccountId account_id,
                     Sequence sequence) {
  return !caller.has_firm() ||
         history.find_firm(account_id, history.count_earlier_moves(account_id, sequence))
                 .value_or(caller.firm_id) == caller.firm_id;
}

ApiResult<FirmFilter> FirmFilter::fetch(Call& call, std::vector<AccountId> account_ids,
                                        EventLists event_lists) {
  FirmFilter filter;
  filter.account_ids_ = std::move(account_ids);
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    filter.firm_id_ = data.get_risk_settings().find_firm(call.get_value<FirmName>("firm"))->id;
    for (const OrderEvent& event : event_lists | std::views::join) {
      filter.history_.copy_account(data.get_firm_history(), event.account_id);
    }
  }));
  KESTREL_RETURN_IF_ERROR(filter.load_foreign_usernames(call, event_lists));
  return filter;
}

ApiResult<FirmFilter> FirmFilter::fetch(Call& call, ArchivedFirm firm, EventLists event_lists) {
  FirmFilter filter;
  filter.account_ids_ = std::move(firm.account_ids);
  filter.firm_id_ = firm.firm_id;
  filter.history_ = std::move(firm.history);
  KESTREL_RETURN_IF_ERROR(filter.load_foreign_usernames(call, event_lists));
  return filter;
}

ApiResult<> FirmFilter::load_foreign_usernames(Call& call, EventLists event_lists) {
  std::map<Username, AccountId> labeled_account_ids;
  for (const OrderEvent& event : event_lists | std::views::join) {
    if (is_label_of_earlier_rules(event) && is_own_event(event)) {
      labeled_account_ids.emplace(event.label.username, event.account_id);
    }
  }
  return list_foreign_logins(call, labeled_account_ids).map([this](std::set<Username> usernames) {
    foreign_usernames_ = std::move(usernames);
  });
}

bool FirmFilter::is_selected(const OrderEvent& event) const {
  return !account_ids_ ||
         (is_own_event(event) &&
          !(is_label_of_earlier_rules(event) && foreign_usernames_.contains(event.label.username)));
}

bool FirmFilter::is_own_event(const OrderEvent& event) const {
  if (!std::ranges::binary_search(*account_ids_, event.account_id)) {
    return false;
  }
  const std::size_t move_count = count_earlier_moves(history_, event);
  return history_.find_firm(event.account_id, move_count).value_or(firm_id_) == firm_id_;
}

}  // namespace kestrel::admin
