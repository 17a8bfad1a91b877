#pragma once

#include "fix/login_store.h"
#include "fix/record/record_client.h"

namespace kestrel::fix {

/// Turns one day's recorded events into the ExecutionReports that a trading session sends. It keeps
/// the day's orders in the database, under a name that no login can have.
class EventTranslator {
 public:
  struct Translation {
    Message report;  // A trade or break has the trading session's ExecID, and others the event id.
    Order order;     // After the event.
    std::string username;  // Of the login that has labeled the event's Enter or Replace, if any.
  };

  /// Each `run_number` of an `owner` starts without orders.
  EventTranslator(Database& database, const std::string& owner, std::uint64_t run_number);
  /// Continues the day of `base_run_number` for the later `run_number`. It leaves the base run
  /// unchanged, so that another run can repeat the same events.
  EventTranslator(Database& database, const std::string& owner, std::uint64_t base_run_number,
                  std::uint64_t run_number);

  /// Must precede the first event of a run that has a base.
  void copy_base_labels();

  /// Returns std::nullopt for an event that changes no order.
  [[nodiscard]] std::optional<Translation> translate_event(const RecordedEvent& event);
  /// Deletes some orders of the owner's earlier runs, but none of the base. Returns whether there
  /// may be more.
  bool delete_expired_orders();

 private:
  struct Label {
    std::string username;  // Empty if the request has no label.
    std::string text;
  };

  void save_label(const RecordedEvent& event);
  /// Removes the label of the Enter or Replace that `event` answers.
  [[nodiscard]] Label take_label(const RecordedEvent& event);
  [[nodiscard]] std::optional<Order> find_order(const RecordedEvent& event, OrderId order_id);
  /// Returns the order of `event`, with the state that its row gives.
  [[nodiscard]] static Order make_order(const RecordedEvent& event, const Label& label);
  [[nodiscard]] Message replace_order(const RecordedEvent& event, Order& order);
  [[nodiscard]] std::optional<Translation> translate_break(const RecordedEvent& event);

  Database& database_;
  std::string name_prefix_;
  LoginStore orders_;  // Its username also names the run's rows in `record_labels`.
  std::optional<LoginStore> base_orders_;
};

}  // namespace kestrel::fix
