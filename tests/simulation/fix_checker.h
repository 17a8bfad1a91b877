#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/result.h"
#include "fix/engine/message.h"
#include "simulation/ground_truth.h"

namespace kestrel::simulation {

/// Checks what one FIX client sends and receives against the ground truth of its accounts. It reads
/// none of the adapter's state. An order's quantity is also its ClOrdID, and so identifies it in
/// the engines' logs.
class FixChecker {
 public:
  FixChecker(GroundTruth& truth, const Login& login)
      : truth_{truth},
        username_{trim_text(login.credential.username)},
        account_ids_{login.account_ids} {}

  /// Returns the quantity of a new order, which the caller sends now. `account_id` is kNoAccount
  /// if the order selects none.
  [[nodiscard]] Quantity add_order(AccountId account_id);
  /// The client sends a cancel or replace with `client_order_id` for the order with `quantity`.
  void add_amendment(const std::string& client_order_id, Quantity quantity);
  void add_mass_cancel(AccountId account_id) { mass_canceled_ids_.insert(account_id); }
  /// A reset may have discarded the unanswered orders.
  void on_reset();
  void on_connect();
  /// A resend or a reset has begun, in either direction. It may void one TestRequest.
  void on_sequence_recovery();
  /// The client has asked for a resend, which withdraws its acknowledgments.
  void on_resend_request() { acknowledged_count_ = 0; }
  void on_test_request_answered();
  /// The client has read `report`, and may discard it.
  void on_report_read(const fix::Message& report);
  /// The client has processed `report`, in sequence.
  void on_report(const fix::Message& report);

  /// Returns the quantity of the oldest order that has no answer.
  [[nodiscard]] std::optional<Quantity> find_unanswered_order() const;
  [[nodiscard]] bool is_accepted(Quantity quantity) const {
    return get_order(quantity).is_accepted;
  }
  /// Requires that each order has entered at most once, in its account, and on no later day than
  /// its own.
  void check_days() const;
  /// Fails while the client lacks a report.
  [[nodiscard]] Result<> check_converged() const;

 private:
  struct SentOrder {
    std::uint32_t day_number = 0;   // Open or next to open at its first sending.
    bool is_day_confirmed = false;  // Its connection already had an accepted order of that day.
    AccountId account_id{};
    bool is_answered = false;
    bool is_accepted = false;
  };

  /// The adapter has processed the answer once it has answered a later order of the connection.
  struct Acknowledgment {
    std::size_t report_count = 0;
    Quantity first_later_quantity = 0;
  };

  [[nodiscard]] const SentOrder& get_order(Quantity quantity) const {
    return orders_.at(quantity - 1);
  }
  /// Requires that `report` concerns the account that the client has selected.
  void check_account(const fix::Message& report);
  void on_order_answer(const fix::Message& report);

  GroundTruth& truth_;
  std::string username_;
  std::vector<AccountId> account_ids_;
  std::map<std::string, Quantity> amended_quantities_;  // By the ClOrdID of a cancel or replace.
  std::set<std::string> unanswered_amendments_;
  std::set<AccountId> mass_canceled_ids_;
  std::vector<SentOrder> orders_;
  Quantity first_required_quantity_ = 1;
  Quantity first_quantity_of_connection_ = 1;
  std::uint32_t confirmed_day_number_ = 0;             // By an accepted order of this connection.
  std::size_t report_count_ = 0;                       // Includes repetitions.
  std::map<std::string, std::size_t> report_indexes_;  // Of each ExecID's newest copy.
  std::set<std::string> read_execution_ids_;
  std::multiset<std::pair<std::uint64_t, Quantity>> trades_;  // Match number and quantity.
  bool has_lost_history_ = false;
  std::size_t acknowledged_count_ = 0;  // The reports with a lower index must not repeat.
  std::optional<Acknowledgment> pending_acknowledgment_;
  bool is_test_request_void_ = false;
};

/// Returns the number of the day that is open, or else next to open.
[[nodiscard]] std::uint32_t get_target_day_number(const GroundTruth& truth);

}  // namespace kestrel::simulation
