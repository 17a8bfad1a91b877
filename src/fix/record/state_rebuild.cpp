#include "fix/record/state_rebuild.h"

#include <charconv>

#include "fix/record/event_translator.h"
#include "fix/reports.h"
#include "fix/session_store.h"

namespace kestrel::fix {
namespace {

/// Returns std::nullopt for an order that no adapter has entered.
std::optional<std::uint64_t> parse_order_key(const std::string& ouch_client_order_id) {
  std::uint64_t key = 0;
  const std::string_view text = ouch_client_order_id;
  std::from_chars(text.begin(), text.end(), key, 16);
  return make_ouch_client_order_id(key) == text ? std::optional{key} : std::nullopt;
}

/// The rows of one login's account. They are those that its adapter would have had after the same
/// events, except for the execution cursor: see OrderTracker::start_reconciliation.
class RebuiltAccount {
 public:
  RebuiltAccount(Database& database, const std::string& username, WallTime now,
                 AccountId account_id, bool is_first)
      : store_{database, username, now, {is_first ? std::nullopt : std::optional{account_id}}},
        session_{database, username},
        account_id_{account_id} {}

  void apply_translation(std::uint32_t day_number, const RecordedEvent& event, Order order,
                         Message report) {
    store_.set_trading_day(day_number, std::nullopt,
                           {.generation = event.generation, .start_time = event.time});
    std::ignore = store_.update_account_id(event.account_id);
    store_.skip_used_order_ids(OrderId{to_underlying(order.terms.order_id) + 1});
    store_.record_accepted_order_id(order.terms.order_id);
    order.day_index = store_.get_day_index();
    order.trading_day = day_number;
    store_.save_order(order);
    store_.save_request(report.at(Tag::kClOrdId), order.key);
    if (event.match_number != MatchNumber{}) {
      store_.save_execution(report.at(Tag::kExecId), order.key);
      store_.mark_execution_rebuilt(report.at(Tag::kExecId), order.key);
      report[Tag::kPossResend] = "Y";
      queue_report(std::move(report));
    } else if (!order.is_open()) {
      queue_status(order, get_field(report, Tag::kText));
    }
  }

  void finish_rebuild(std::uint32_t day_number, WallTime now) {
    constexpr std::size_t kBatchSize = 4096;
    store_.set_trading_day(day_number, std::nullopt,
                           {.generation = store_.get_generation(), .start_time = now});
    store_.record_unknown_order();  // The record lacks the requests that reached no engine.
    for (auto orders = store_.load_open_orders(0, kBatchSize); !orders.empty();
         orders = store_.load_open_orders(orders.back().key, kBatchSize)) {
      for (const Order& order : orders) {
        queue_status(order, "");
      }
    }
    store_.save_state();
  }

  [[nodiscard]] std::size_t get_report_count() const { return report_count_; }

 private:
  // The ExecIDs of the other reports are lost, so a repeat could not be told from a new event.
  void queue_status(const Order& order, const std::string& text) {
    queue_report(make_execution_report(order, ExecType::kOrderStatus,
                                       {{Tag::kExecId, "0"}, {Tag::kText, text}}));
  }

  void queue_report(Message report) {
    report[Tag::kAccount] = format_enum(account_id_);
    session_.push_report(std::move(report));
    ++report_count_;
  }

  LoginStore store_;
  SessionStore session_;  // It only appends to the login's queue.
  AccountId account_id_;
  std::size_t report_count_ = 0;
};

using RebuiltLogins = std::map<std::string, std::map<AccountId, RebuiltAccount>>;

Result<> rebuild_day(Database& database, RecordClient& client, std::uint32_t day_number,
                     WallTime now, RebuiltLogins& logins) {
  EventTranslator translator{database, "", day_number};
  std::string cursor;
  do {
    const auto page = client.fetch_page(day_number, cursor, /*should_follow=*/false);
    if (!page) {
      return make_error("{}", page.error().message);
    }
    for (const RecordedEvent& event : page->events) {
      if (event.type == RecordedEvent::Type::kGap) {
        return make_error("day {} is incomplete: {}", day_number, event.reason);
      }
      auto translation = translator.translate_event(event);
      if (!translation || translation->username.empty()) {
        continue;
      }
      auto& [report, order, username] = *translation;
      if (const auto key = parse_order_key(order.ouch_client_order_id)) {
        order.key = *key;
        auto& accounts = logins[username];
        const bool is_first = accounts.empty();
        accounts.try_emplace(event.account_id, database, username, now, event.account_id, is_first)
            .first->second.apply_translation(day_number, event, order, report);
      }
    }
    cursor = page->cursor;
  } while (!cursor.empty());
  for (EventTranslator next{database, "", day_number + 1}; next.delete_expired_orders();) {
  }
  return {};
}

}  // namespace

Result<RebuildSummary> rebuild_state(Database& database, RecordClient& client,
                                     std::optional<std::uint32_t> first_day, WallTime now) {
  bool has_state = false;
  database.query_rows("SELECT 1 FROM logins UNION ALL SELECT 1 FROM sessions LIMIT 1",
                      [&](SQLite::Statement&) { has_state = true; });
  if (has_state) {
    return make_error("the state directory is in use; rebuild into a new one");
  }
  const auto access = client.fetch_access();
  if (!access) {
    return make_error("{}", access.error().message);
  }
  if (first_day > access->day_number) {
    return make_error("day {} is after the current day, {}", *first_day, access->day_number);
  }
  RebuiltLogins logins;
  for (std::uint32_t day = first_day.value_or(access->day_number); day <= access->day_number;
       ++day) {
    KESTREL_RETURN_IF_ERROR(rebuild_day(database, client, day, now, logins));
  }
  RebuildSummary summary{logins.size()};
  for (auto& [username, accounts] : logins) {
    for (auto& [account_id, account] : accounts) {
      account.finish_rebuild(access->day_number, now);
      summary.report_count += account.get_report_count();
    }
  }
  return database.commit().map([&] { return summary; });
}

}  // namespace kestrel::fix
