#include "simulation/plain_client.h"

#include <algorithm>
#include <concepts>
#include <type_traits>
#include <utility>

namespace kestrel::simulation {

PlainClient::PlainClient(GroundTruth& truth, std::span<TcpListener> gateways, const Login& login)
    : environment_{truth.environment},
      gateways_{gateways},
      username_{login.credential.username},
      account_id_{login.account_ids.front()},
      account_{truth.accounts[account_id_]},
      poller_{environment_, 50ms, [this] { run_step(); }} {}

bool PlainClient::log_in() {
  if (connection_) {
    return false;
  }
  recovery_ = {.prior_executions = account_.executions};
  soup::append_login_request(recovery_.output, {username_, kPassword});
  resend_orders();
  // Only the checks read the extensions of the answer: its epoch and its day.
  ouch::append_packet(recovery_.output, ouch::AccountQuery{.is_balance_query = true});
  connection_ = std::make_shared<TcpConnection>(environment_);
  connection_->attach_poller(TcpSide::kClient, poller_);
  gateways_[environment_.random.draw_below(gateways_.size())].add_connection(connection_);
  poller_.request_step();
  return true;
}

void PlainClient::log_out() {
  if (connection_) {
    std::exchange(connection_, nullptr)->close_side(TcpSide::kClient);
  }
}

// The symbol is blank, so that a resend cannot trade if the day changes first.
void PlainClient::resend_orders() {
  for (auto entry = account_.orders.rbegin(); entry != account_.orders.rend(); ++entry) {
    const auto& [order_id, order] = *entry;
    if (account_.orders.count(order_id) > 1) {
      continue;  // An execution does not name its day.
    }
    recovery_.prior_orders.push_back(&order);
    if (recovery_.resent_orders.size() < 20) {
      recovery_.resent_orders.insert(&order);
      ouch::append_packet(recovery_.output,
                          ouch::EnterOrder{order_id, order.side, order.accepted_quantity});
    }
  }
}

void PlainClient::on_report(const auto& report) {
  using Report = std::remove_cvref_t<decltype(report)>;
  if constexpr (std::same_as<Report, ouch::SystemEvent>) {
    recovery_.day_start_count += report.code == ouch::EventCode::kStartOfDay ? 1 : 0;
  } else if constexpr (std::same_as<Report, ouch::TradingStatus>) {
    KESTREL_ASSERT(false, "a plain client got a TradingStatus with state {}",
                   to_underlying(report.state));
  } else if (report.account_index != 0) {
    return;
  } else if constexpr (std::same_as<Report, ouch::Accepted>) {
    recovery_.orders[report.order_id].is_restated = true;
  } else if constexpr (std::same_as<Report, ouch::Rejected>) {
    recovery_.orders[report.order_id].is_rejected = true;
  } else if constexpr (std::same_as<Report, ouch::Canceled>) {
    recovery_.orders[report.order_id].removed_quantity += report.quantity;
  } else if constexpr (std::same_as<Report, ouch::Executed>) {
    on_executed(report);
  } else if constexpr (std::same_as<Report, ouch::BrokenTrade>) {
    const TrueExecution execution = make_true_break(account_id_, report);
    environment_.checks.require(
        account_.executions.contains(execution) && recovery_.executions.insert(execution).second,
        Check::kProtocol,
        "a plain client of account {} got the break of match {} twice, or without a commit",
        account_id_, report.match_number);
  } else if constexpr (std::same_as<Report, ouch::AccountQueryResponse>) {
    on_answer(report);
  }
}

void PlainClient::run_step() {
  if (!connection_) {
    return;
  }
  ByteBuffer& output = recovery_.output;
  if (!output.empty()) {
    output.erase(output.begin(),
                 output.begin() + connection_->write_bytes(TcpSide::kClient, output));
  }
  const auto result = recovery_.reader.read_packets(
      connection_->read_bytes(TcpSide::kClient), [this](const soup::Packet& packet) {
        return packet.type != soup::PacketType::kSequencedData ||
               ouch::decode_report(packet.payload, [this](const auto& report) {
                 this->on_report(report);
               }).has_value();
      });
  environment_.checks.require(result.has_value(), Check::kProtocol, "a packet is malformed");
}

void PlainClient::on_executed(const ouch::Executed& report) {
  const TrueExecution execution{account_id_, report.order_id, report.match_number, report.quantity,
                                static_cast<std::int64_t>(report.price)};
  OrderReports& order = recovery_.orders[report.order_id];
  order.removed_quantity += report.quantity;
  const Checks& checks = environment_.checks;
  checks.require(
      account_.executions.contains(execution) && recovery_.executions.insert(execution).second,
      Check::kProtocol, "a plain client of account {} got match {} twice, or without a commit",
      account_id_, report.match_number);
  checks.require(!report.is_restated || !order.is_restated, Check::kProtocol,
                 "match {} follows the open quantity of order {} of account {} that reflects it",
                 report.match_number, report.order_id, account_id_);
}

void PlainClient::on_answer(const ouch::AccountQueryResponse& answer) {
  if (answer.epoch != account_.get_ledger().epoch || recovery_.day_start_count > 1 ||
      (answer.is_history_unavailable &&
       environment_.scenario.config.stream.journal_retention_bytes > 0)) {
    return;
  }
  ++environment_.coverage["sim_plain_recoveries"];
  for (const TrueExecution& execution : recovery_.prior_executions) {
    if (account_.orders.count(execution.order_id) == 1) {
      const bool is_due = account_.find_order(execution.order_id)->day_number == answer.trading_day;
      environment_.coverage["sim_plain_executions"] += is_due ? 1 : 0;
      environment_.checks.require(recovery_.executions.contains(execution) == is_due,
                                  Check::kProtocol, "a plain client of account {} {} match {}",
                                  account_id_, is_due ? "missed" : "got an earlier day's",
                                  execution.match_number);
    }
  }
  for (const TrueOrder* const order : recovery_.prior_orders) {
    if (order->day_number == answer.trading_day) {
      check_order(*order);
    }
  }
}

void PlainClient::check_order(const TrueOrder& order) {
  const OrderReports& reports = recovery_.orders[order.order_id];
  environment_.checks.require(order.open_quantity == 0 || reports.is_restated, Check::kProtocol,
                              "a plain client missed the live order {} of account {}",
                              order.order_id, account_id_);
  if (!recovery_.resent_orders.contains(&order)) {
    return;
  }
  ++environment_.coverage["sim_plain_resends"];
  const bool has_outcome =
      reports.is_rejected
          ? !reports.is_restated && reports.removed_quantity == 0
          : reports.is_restated || reports.removed_quantity == order.accepted_quantity;
  environment_.checks.require(has_outcome, Check::kProtocol,
                              "the resend of order {} of account {} has no outcome, or two",
                              order.order_id, account_id_);
}

}  // namespace kestrel::simulation
