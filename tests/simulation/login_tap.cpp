#include "simulation/login_tap.h"

#include <algorithm>
#include <sstream>
#include <string>

#include "wire/ouch.h"

namespace kestrel::simulation {
namespace {

std::string_view get_text(const soup::Packet& packet) {
  return {reinterpret_cast<const char*>(packet.payload.data()), packet.payload.size()};
}

}  // namespace

void LoginTap::on_connect(ConnectionId connection_id, TcpConnectionPointer connection) {
  connections_[connection_id] = {.tcp = std::move(connection)};
}

void LoginTap::on_input(ConnectionId connection_id, const soup::Packet& packet) {
  Connection& connection = connections_.at(connection_id);
  if (packet.type == soup::PacketType::kLoginRequest) {
    return on_login_request(connection, soup::decode_login_request(packet.payload).value());
  }
  if (connection.attempt == nullptr || connection.attempt->accept_time) {
    return;
  }
  if (packet.type == soup::PacketType::kDebug) {
    on_debug_input(connection, get_text(packet));
  } else if (packet.type == soup::PacketType::kUnsequencedData) {
    on_early_request(connection, ouch::decode_request(packet.payload).value());
  }
}

void LoginTap::on_login_request(Connection& connection, const soup::LoginRequest& request) {
  const std::optional<soup::NumberedLogin> numbers = soup::decode_numbered_login(request);
  if (!numbers && request.session_name != soup::kBlankSessionName) {
    connection.is_resume = true;
    connection.attempt = sessions_[request.session_name];
    return;
  }
  connection.login_read_count = read_count_;
  connection.attempt =
      &checker_.add_attempt({.connection = connection.tcp,
                             .account_ids = truth_.login_accounts.at(request.username),
                             .numbers = numbers.value_or(soup::NumberedLogin{}),
                             .is_identified = numbers.has_value()});
  if (numbers) {
    identified_attempts_[{numbers->run, numbers->number}] = connection.attempt;
  }
}

// A gateway may ignore a token that it reads later than the Login Request.
void LoginTap::on_debug_input(const Connection& connection, std::string_view text) {
  if (text.starts_with(soup::kClientTokenPrefix) && connection.login_read_count == read_count_ &&
      !std::exchange(connection.attempt->is_identified, true)) {
    const std::string digits{text.substr(soup::kClientTokenPrefix.size())};
    identified_attempts_[{std::stoull(digits, nullptr, 16), 0}] = connection.attempt;
  } else if (text.starts_with(soup::kExcludeAccountsPrefix)) {
    std::istringstream items{std::string{text.substr(soup::kExcludeAccountsPrefix.size())}};
    LoginAttempt& attempt = *connection.attempt;
    for (std::string item; std::getline(items, item, ',');) {
      attempt.outcomes[attempt.account_ids.at(std::stoul(item))].is_excluded = true;
    }
  }
}

void LoginTap::on_early_request(Connection& connection, const ouch::Request& request) const {
  if (const auto* order = std::get_if<ouch::EnterOrder>(&request)) {
    connection.early_orders[order->client_order_id] = {now_, truth_.get_last_sequence()};
  }
  connection.attempt->has_early_cancel |= std::holds_alternative<ouch::CancelOrder>(request);
}

void LoginTap::on_output(ConnectionId connection_id, const soup::Packet& packet) {
  Connection& connection = connections_.at(connection_id);
  LoginAttempt* const attempt = connection.attempt;
  if (attempt == nullptr) {
    return;
  }
  if (packet.type == soup::PacketType::kDebug) {
    connection.is_disabled |= get_text(packet) == soup::kLoginDisabledText;
    if (const auto grant = soup::decode_grant(get_text(packet))) {
      output_checks_.emplace_back([=, this] { checker_.on_grant(*attempt, *grant); });
    }
  } else if (packet.type == soup::PacketType::kLoginAccepted && !connection.is_resume) {
    sessions_[soup::decode_login_accepted(packet.payload).value().session_name] = attempt;
    output_checks_.emplace_back([=, this] { checker_.on_login_accepted(*attempt); });
  } else if (packet.type == soup::PacketType::kEndOfSession && attempt->numbers.run != 0 &&
             !connection.is_disabled) {
    for (const AccountId account_id : attempt->account_ids) {
      output_checks_.emplace_back([=, this] { checker_.on_account_moved(*attempt, account_id); });
    }
  } else if (packet.type == soup::PacketType::kSequencedData) {
    const ouch::Report report = ouch::decode_report(packet.payload).value();
    if (const auto* rejected = std::get_if<ouch::Rejected>(&report)) {
      on_rejected(connection, *rejected);
    }
  }
}

void LoginTap::on_rejected(const Connection& connection, const ouch::Rejected& report) {
  const LoginAttempt* const attempt = connection.attempt;
  const AccountId account_id = attempt->account_ids.at(report.account_index);
  if (report.reason == RejectReason::kStaleEpoch && report.order_id == OrderId{}) {
    output_checks_.emplace_back([=, this] { checker_.on_account_moved(*attempt, account_id); });
  }
  const auto entry = connection.early_orders.find(report.client_order_id);
  if (report.reason == RejectReason::kUnavailable && entry != connection.early_orders.end() &&
      attempt->is_identified) {
    output_checks_.emplace_back([=, this, order = entry->second, reject_time = now_] {
      check_unavailable(*attempt, account_id, order, reject_time);
    });
  }
}

// Without a conflict, an early order is unavailable only as any other is: after a timeout, or
// because its session ends.
void LoginTap::check_unavailable(const LoginAttempt& attempt, AccountId account_id,
                                 const EarlyOrder& order, MonotonicTime reject_time) const {
  Environment& environment = truth_.environment;
  const GatewayConfig& config = environment.scenario.config.gateway;
  const bool has_conflict = attempt.outcomes.at(account_id).has_conflict;
  const bool has_timed_out =
      reject_time - order.read_time >= std::min(config.hold_timeout, config.login_timeout);
  const bool may_be_disabled = std::any_of(
      truth_.events.begin() + (order.read_sequence - truth_.base_sequence), truth_.events.end(),
      [&](const StreamEvent& event) {
        return event.type == EventType::kLoginDisabled && event.account_id == account_id;
      });
  environment.coverage["sim_early_orders_refused_after_conflict"] += has_conflict ? 1 : 0;
  environment.checks.require(
      has_conflict || has_timed_out || may_be_disabled ||
          attempt.connection->get_close_time(TcpSide::kServer),
      Check::kLogin, "an early order of account {} was unavailable without a conflict", account_id);
}

void LoginTap::check_output() {
  for (const auto& check_packet : std::exchange(output_checks_, {})) {
    check_packet();
  }
}

void LoginTap::on_queued_message(Bytes message) {
  if (get_message_type(message) == MessageType::kRenewalRequest) {
    const auto request = load_value<RenewalRequest>(message);
    renewals_[request.tag] = request;
  } else if (get_message_type(message) == MessageType::kConditionalLoginRequest) {
    const auto request = load_value<ConditionalLoginRequest>(message);
    LoginAttempt* const attempt = identified_attempts_[{
        request.run != 0 ? request.run : request.client_token, request.number}];
    checker_.on_request_queued(logins_[request.tag] = {request, attempt,
                                                       truth_.environment.scheduler.get_time(),
                                                       truth_.sequencer_view});
  }
}

void LoginTap::on_sequencer_message(Bytes message) {
  if (get_message_type(message) == MessageType::kConditionalLoginReply) {
    const auto reply = load_value<ConditionalLoginReply>(message);
    checker_.on_reply(logins_.at(reply.acquire.tag), reply);
  } else if (get_message_type(message) == MessageType::kAcquireReply) {
    const auto reply = load_value<AcquireReply>(message);
    if (const auto renewal = renewals_.extract(reply.tag)) {
      checker_.on_renewal_reply(renewal.mapped(), reply);
    }
  }
}

}  // namespace kestrel::simulation
