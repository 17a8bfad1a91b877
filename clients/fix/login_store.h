#pragma once

#include <optional>
#include <vector>

#include "fix/database.h"
#include "fix/engine/session_engine.h"
#include "fix/order.h"
#include "wire/ouch_messages.h"

namespace kestrel::fix {

/// One login's rows. Constructing it writes nothing; only one instance for a login may write.
class LoginStore final : public SessionStore {
 public:
  /// `now` refers to the caller's current time.
  LoginStore(Database& database, std::string username, const WallTime& now);

  SequenceNumbers& get_sequence_numbers() override { return sequence_numbers_; }
  void save_message(int sequence_number, const std::string& text) override;
  std::vector<std::string> load_messages(int first_number, int last_number) override;
  /// Also deletes the orders that closed before the current UTC day, which frees their ClOrdIDs.
  void reset_session() override;

  [[nodiscard]] std::optional<Order> find_order(const std::string& client_order_id);
  [[nodiscard]] std::optional<Order> find_order(OrderId order_id);
  [[nodiscard]] std::vector<Order> load_open_orders();
  void save_order(const Order& order);
  /// Makes find_order return `order` for both ids. A cancel has no `order_id`.
  void save_request(const Order& order, const std::string& client_order_id, OrderId order_id = {});

  /// Takes the account's next id according to the engines. If it is above the stored one, they have
  /// orders that are not stored: the file was lost or is old, or the login was used through OUCH.
  void skip_used_order_ids(OrderId next_order_id);
  /// Stays true until a sequence number reset on a later UTC day.
  [[nodiscard]] bool has_unknown_orders() const { return unknown_order_day_ != 0; }
  [[nodiscard]] OrderId allocate_order_id();
  [[nodiscard]] std::uint64_t allocate_report_number() { return ++report_count_; }

  [[nodiscard]] const std::string& get_username() const { return username_; }
  [[nodiscard]] const auto& get_execution_cursor() const { return execution_cursor_; }

  /// Writes `cursor` and the counters, if any changed. Must precede every commit.
  void save_counters(const std::optional<ouch::ExecutionCursor>& cursor);

 private:
  using Counters = std::tuple<int, int, OrderId, std::uint64_t, std::int64_t,
                              std::optional<ouch::ExecutionCursor>>;

  [[nodiscard]] Counters get_counters() const;
  std::optional<Order> query_order(const char* sql, const auto& key);

  Database& database_;
  std::string username_;
  const WallTime& now_;
  SequenceNumbers sequence_numbers_;
  OrderId next_order_id_{1};
  std::uint64_t report_count_ = 0;
  std::int64_t unknown_order_day_ = 0;
  std::optional<ouch::ExecutionCursor> execution_cursor_;
  Counters saved_counters_;
};

}  // namespace kestrel::fix
