#include "fix/record/state_rebuild.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>

#include "fix/record/event_translator.h"
#include "fix/reports.h"
#include "fix/session_store.h"

namespace kestrel::fix {
namespace {

using Type = RecordedEvent::Type;

/// The record lacks the UserRefNums, and so the OrderIDs, of the orders that reached no engine. A
/// rebuilt series skips this many.
constexpr std::uint32_t kSkippedOrderIdCount = 1 << 20;

OrderId skip_order_ids(OrderId order_id) {
  constexpr std::uint32_t kMaxSkippedOrderId = 4'000'000'000;  // A gateway allows no gap above it.
  const std::uint32_t number = to_underlying(order_id);
  return OrderId{std::max(
      number, std::min(number, kMaxSkippedOrderId - kSkippedOrderIdCount) + kSkippedOrderIdCount)};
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
    store_.set_account_id(event.account_id);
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

  /// Returns the OrderID with which a session has restated another client's order `order_id`, or a
  /// new one if that was not derived from the number. See OrderTracker::import_order.
  [[nodiscard]] std::string make_imported_order_id(OrderId order_id, bool has_other_accounts) {
    return has_other_accounts || order_id < store_.get_next_order_id()
               ? store_.allocate_identifier()
               : format_fix_order_id(store_.get_username(), order_id);
  }

  /// Another client has replaced the order with `key`, which its session finds gone from the book.
  void close_replaced_order(std::uint64_t key) {
    if (std::optional<Order> order = store_.find_order(key); order && order->is_open()) {
      order->set_open_quantity(0);
      store_.save_order(*order);
      queue_status(*order, "replaced_by_other_client");
    }
  }

  void finish_rebuild(std::uint32_t day_number, WallTime now) {
    constexpr std::size_t kBatchSize = 4096;
    store_.set_trading_day(day_number, std::nullopt,
                           {.generation = store_.get_generation(), .start_time = now});
    store_.record_unknown_order();  // The record lacks the requests that reached no engine.
    store_.skip_used_order_ids(skip_order_ids(store_.get_next_order_id()));
    for (auto orders = store_.load_open_orders(0, kBatchSize); !orders.empty();
         orders = store_.load_open_orders(orders.back().key, kBatchSize)) {
      for (const Order& order : orders) {
        queue_status(order, "");
      }
    }
    store_.save_state();
  }

  [[nodiscard]] LoginStore& get_store() { return store_; }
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

/// Gives each event of one day to the login whose session has entered or last replaced its order.
/// An order of no such session belongs to the first one that reduces or cancels it.
class DayRebuild {
 public:
  DayRebuild(Database& database, std::uint32_t day_number, WallTime now, RebuiltLogins& logins)
      : database_{database}, day_number_{day_number}, now_{now}, logins_{logins} {}

  void apply_event(const RecordedEvent& event) {
    std::optional<EventTranslator::Translation> translation = translator_.translate_event(event);
    if (event.type == Type::kCancelLabel) {
      if (Owner* const owner = find_owner(event, event.terms.order_id)) {
        owner->has_foreign_label = event.username != owner->account->get_store().get_username();
      } else {
        unowned_labels_[{event.account_id, event.terms.order_id}] = {event.username, event.label};
      }
    }
    if (!translation) {
      return;
    }
    std::optional<Owner> owner;
    if (event.type == Type::kAccepted || event.type == Type::kReplaced ||
        event.type == Type::kRejected) {
      owner = assign_owner(event, *translation);
    } else if (const Owner* const known = find_owner(event, translation->order.terms.order_id)) {
      owner = *known;
    } else {
      owner = import_order(event, *translation);
    }
    if (owner) {
      apply_translation(event, *owner, std::move(*translation));
    }
  }

 private:
  struct Owner {
    RebuiltAccount* account = nullptr;
    std::uint64_t key = 0;
    bool has_foreign_label = false;  // The order's newest cancel or reduction is another login's.
    bool is_imported = false;        // The record lacks the session's key, so `key` is new.
  };

  RebuiltAccount& add_account(const std::string& username, AccountId account_id) {
    auto& accounts = logins_[username];
    return accounts.try_emplace(account_id, database_, username, now_, account_id, accounts.empty())
        .first->second;
  }

  /// Returns an owner if `event` answers a session's labeled request for an order without one.
  std::optional<Owner> import_order(const RecordedEvent& event,
                                    EventTranslator::Translation& translation) {
    const std::pair key{event.account_id, event.terms.order_id};
    const auto entry = unowned_labels_.find(key);
    if (entry == unowned_labels_.end() || !translation.report.contains(Tag::kOrigClOrdId) ||
        translation.report.at(Tag::kClOrdId) != entry->second.second) {
      return std::nullopt;
    }
    const std::string& username = entry->second.first;
    RebuiltAccount& account = add_account(username, event.account_id);
    translation.order.fix_order_id =
        account.make_imported_order_id(event.terms.order_id, logins_[username].size() > 1);
    return owners_[key] = {.account = &account,
                           .key = account.get_store().create_order({}, {}).key,
                           .is_imported = true};
  }

  [[nodiscard]] Owner* find_owner(const RecordedEvent& event, OrderId order_id) {
    const auto entry = owners_.find(std::pair{event.account_id, order_id});
    return entry == owners_.end() ? nullptr : &entry->second;
  }

  /// `event` answers an Enter or Replace.
  std::optional<Owner> assign_owner(const RecordedEvent& event,
                                    EventTranslator::Translation& translation) {
    const auto key = parse_order_key(translation.order.ouch_client_order_id);
    std::optional<Owner> owner;
    if (const std::string& username = translation.username; key && !username.empty()) {
      RebuiltAccount& account = add_account(username, event.account_id);
      owner = {&account, *key};
      if (event.type == Type::kReplaced && !account.get_store().find_order(*key)) {
        translation.order.fix_order_id =
            account.make_imported_order_id(event.original_order_id, logins_[username].size() > 1);
      }
    }
    if (const Owner* const previous = find_owner(event, event.original_order_id)) {
      if (!owner && key == previous->key) {  // The gateway has dropped the label.
        owner = *previous;
      } else if (owner && previous->is_imported && owner->account == previous->account) {
        owner = {.account = previous->account, .key = previous->key, .is_imported = true};
      } else if (!owner || owner->account != previous->account || owner->key != previous->key) {
        previous->account->close_replaced_order(previous->key);
      }
    }
    if (owner && event.type != Type::kRejected) {  // A live order may have the same number.
      owners_.insert_or_assign({event.account_id, event.terms.order_id}, *owner);
    }
    return owner;
  }

  /// The translation has the names of the drop copy, which follow the chain across clients.
  void apply_translation(const RecordedEvent& event, const Owner& owner,
                         EventTranslator::Translation translation) const {
    auto& [report, order, username] = translation;
    order.key = owner.key;
    if (owner.is_imported) {
      const std::string_view reference = event.order_reference;
      std::from_chars(reference.begin(), reference.end(), order.imported_reference);
    }
    if (const std::optional<Order> stored = owner.account->get_store().find_order(owner.key)) {
      order.fix_order_id = stored->fix_order_id;
      order.imported_reference = std::max(order.imported_reference, stored->imported_reference);
      if (owner.has_foreign_label) {
        order.terms.client_order_id = stored->terms.client_order_id;
        report[Tag::kClOrdId] = stored->terms.client_order_id;
      }
    }
    report[Tag::kOrderId] = order.fix_order_id;
    owner.account->apply_translation(day_number_, event, std::move(order), std::move(report));
  }

  Database& database_;
  std::uint32_t day_number_;
  WallTime now_;
  RebuiltLogins& logins_;
  EventTranslator translator_{database_, "", day_number_};
  boost::unordered_flat_map<std::pair<AccountId, OrderId>, Owner> owners_;
  /// The username and text of the newest cancel label.
  std::map<std::pair<AccountId, OrderId>, std::pair<std::string, std::string>> unowned_labels_;
};

Result<> rebuild_day(Database& database, RecordClient& client, std::uint32_t day_number,
                     WallTime now, RebuiltLogins& logins) {
  DayRebuild rebuild{database, day_number, now, logins};
  std::string cursor;
  do {
    const auto page = client.fetch_page(day_number, cursor, /*should_follow=*/false);
    if (!page) {
      return make_error("{}", page.error().message);
    }
    for (const RecordedEvent& event : page->events) {
      if (event.type == Type::kGap) {
        return make_error("day {} is incomplete: {}", day_number, event.reason);
      }
      rebuild.apply_event(event);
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
  if (first_day > access->day.number) {
    return make_error("day {} is after the current day, {}", *first_day, access->day.number);
  }
  RebuiltLogins logins;
  for (std::uint32_t day = first_day.value_or(access->day.number); day <= access->day.number;
       ++day) {
    KESTREL_RETURN_IF_ERROR(rebuild_day(database, client, day, now, logins));
  }
  RebuildSummary summary{logins.size()};
  OrderId min_order_id = skip_order_ids(OrderId{1});  // For the logins that the record lacks.
  for (auto& [username, accounts] : logins) {
    for (auto& [account_id, account] : accounts) {
      account.finish_rebuild(access->day.number, now);
      summary.report_count += account.get_report_count();
      if (const OrderId order_id = account.get_store().get_next_order_id();
          order_id < kMaxRestartedOrderId) {
        min_order_id = std::max(min_order_id, order_id);
      }
    }
  }
  set_min_order_id(database, min_order_id);
  return database.commit().map([&] { return summary; });
}

}  // namespace kestrel::fix
