#include "simulation/admin_client.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

#include "channel/time_reply_sender.h"
#include "sequencer/admin_validation.h"
#include "stream/positions.h"
#include "wire/event_definitions.h"

namespace kestrel::simulation {
namespace {

// Makes an import last long enough for a crash to interrupt it.
constexpr int kMaxRequestsPerPoll = 2;

/// The sequencer completes the bodies of other types.
bool is_event_of_request(const StreamEvent* event, const StreamEvent& expected) {
  using enum EventType;
  if (expected.type == kBreakOrdered) {
    return event != nullptr && event->type == kTradeBroken &&
           event->get_body<TradeBreak>().get_match_number() == expected.get_body<MatchNumber>();
  }
  if (event == nullptr || event->type != expected.type ||
      event->account_id != expected.account_id) {
    return false;
  }
  if (expected.type == kDeposit || expected.type == kWithdrawal ||
      expected.type == kAccountCreated) {
    return event->get_body<Transfer>().amount == expected.get_body<Transfer>().amount;
  }
  if (expected.type == kLimitsChanged) {
    auto limits = expected.get_body<AccountLimits>();
    limits.exposure_mode = event->get_body<AccountLimits>().exposure_mode;
    return event->get_body<AccountLimits>() == limits;
  }
  if (expected.type == kBalanceSet) {
    return event->get_body<BalanceChange>().balance == expected.get_body<BalanceChange>().balance;
  }
  return (expected.type != kExposureModeSet && expected.type != kSymbolRestricted) ||
         event->body == expected.body;
}

/// Returns whether `second` may change what `first` sets. Ignores the instrument and the login, so
/// it is exact only for kill switches, limits and balances.
bool may_share_setting(const StreamEvent& first, const StreamEvent& second) {
  using enum EventType;
  if (is_market_open(second) && (first.type == kBalanceSet || first.type == kNextBalanceSet)) {
    return true;
  }
  if (first.type == kBalanceSet && is_transfer(second)) {
    const auto move = second.get_body<CreditMove>();
    return first.account_id == second.account_id ||
           (move.has_recipient && first.account_id == move.recipient_id);
  }
  const auto get_type = [](const StreamEvent& event) {
    if (event.type == kTradingAction) {
      return kInstrumentChanged;
    }
    return event.type == kAccountReinstated ? kAccountKilled : event.type;
  };
  return first.account_id == second.account_id && get_type(first) == get_type(second);
}

}  // namespace

class AdminClient::AdminNode final : public Node {
 public:
  AdminNode(const NodeContext& context, AdminClient& client)
      : client_{client}, channel_{context, make_sequencer_node()} {
    context.metrics.set_state("ready", true);
  }

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    if (datagram.kind == kActionTimeReplyKind) {
      return client_.on_time_reply(load_value<ActionTimeReply>(datagram.payload));
    }
    ChannelClient::Delivery delivery = channel_.on_datagram(datagram, now.monotonic);
    if (delivery.is_reset) {
      client_.resend_unanswered_requests();
    }
    for (Bytes message; !(message = consume_message(delivery.messages)).empty();) {
      if (get_message_type(message) == MessageType::kActionTimeReply) {
        client_.on_time_reply(load_value<ActionTimeReply>(message));
      } else {
        client_.on_reply(load_value<AdminReply>(message));
      }
    }
  }

  void on_poll(ClockReading now) override {
    auto& requests = client_.unsent_requests_;
    for (int count = 0; count < kMaxRequestsPerPoll && !requests.empty(); ++count) {
      std::visit([&](const auto& message) { channel_.send_message(message); }, requests.front());
      requests.pop_front();
    }
    channel_.on_poll(now);
  }

 private:
  AdminClient& client_;
  ChannelClient channel_;
};

std::unique_ptr<Node> AdminClient::create_node(const NodeContext& context) {
  resend_unanswered_requests();
  return std::make_unique<AdminNode>(context, *this);
}

void AdminClient::submit_request(AdminRequest request, SuccessHandler on_success) {
  add_request({{request}, std::move(on_success)});
}

void AdminClient::submit_delayed_request(const AdminRequest& request, Duration delay) {
  Request delayed{.batch = {request}, .delay = delay};
  for (const auto& [request_id, other] : requests_) {
    if (!other.is_answered) {
      delayed.concurrent_ids.push_back(request_id);
    }
  }
  add_request(std::move(delayed));
}

void AdminClient::submit_import(const std::vector<StreamEvent>& events,
                                std::optional<std::size_t> invalid_index,
                                SuccessHandler on_success) {
  Request request{{}, std::move(on_success), invalid_index};
  for (const StreamEvent& event : events) {
    request.batch.push_back({.is_continued = &event != &events.back(), .event = event});
  }
  add_request(std::move(request));
}

void AdminClient::submit_break(const BreakOrder& order, const BreakContext& context) {
  if (truth_.environment.scenario.genesis.rule_version < RuleVersion::kRelease041) {
    return submit_event(EventType::kBreakOrdered, kNoAccount, order);
  }
  add_request({.batch = {make_position_count_request(order)}, .break_context = context});
}

void AdminClient::submit_counted_break(const BreakOrder& order, BreakContext context) {
  if (truth_.get_last_sequence() < context.position_sequence) {
    truth_.environment.scheduler.schedule_task(1ms,
                                               [=, this] { submit_counted_break(order, context); });
    return;
  }
  std::map<AccountId, PositionTable> positions;
  for (const StreamEvent& event : truth_.events) {
    if (event.sequence <= context.position_sequence) {
      positions[event.account_id].apply_event(event);
    }
  }
  const auto get_position = [&](BreakOrder::Party party) {
    return positions[party.account_id].get_position(order.instrument_id).get_net_quantity();
  };
  if (context.position_sequence != Sequence{}) {
    context.buyer_position = get_position(order.buyer);
    context.seller_position = get_position(order.seller);
  }
  add_request(
      {{{.is_continued = true, .event = make_event(EventType::kBreakOrdered, kNoAccount, order)},
        context.make_request()}});
}

void AdminClient::submit_transfer(EventType type, AccountId account_id, std::int64_t amount,
                                  SuccessHandler on_success) {
  submit_event(type, account_id, Transfer{.amount = Money{amount}}, std::move(on_success));
}

void AdminClient::submit_instrument(InstrumentChange change, const Instrument& instrument) {
  submit_request({.instrument_change = change,
                  .event = make_event(EventType::kInstrumentChanged, kNoAccount, instrument)});
}

void AdminClient::submit_duplicate() {
  if (requests_.empty()) {
    return;
  }
  Request& newest = requests_.rbegin()->second;
  Request& request =
      newest.is_answered ? truth_.environment.random.draw_element(requests_).second : newest;
  if (!request.is_answered || request.sequence) {
    request.is_duplicated = true;
    queue_request(request);
  }
}

Result<> AdminClient::check_all_answered() const {
  for (const auto& [request_id, request] : requests_) {
    if (!request.is_answered) {
      return make_error("admin request {} of type {} has no reply", request_id,
                        request.batch.front().event.type);
    }
  }
  return {};
}

void AdminClient::add_request(Request request) {
  const RequestId request_id{requests_.size() + 1};
  for (AdminRequest& part : request.batch) {
    part.request_id = request_id;
    part.engine_count = static_cast<std::uint8_t>(truth_.environment.scenario.config.engine_count);
  }
  spdlog::debug("admin request {}: type {} account {}, {} parts", request_id,
                request.batch.front().event.type, request.batch.front().event.account_id,
                request.batch.size());
  if (request.batch.front().event.type == EventType::kAccountKilled) {
    add_kill_audit_row(request_id);
  }
  queue_request(request);
  requests_.emplace(request_id, std::move(request));
}

void AdminClient::add_kill_audit_row(RequestId request_id) {
  constexpr std::size_t kMaxUnreleasedCount = 2;
  auto& rows = truth_.kill_audit_rows;
  if (rows.size() == kMaxUnreleasedCount) {
    unsent_requests_.emplace_back(AuditRowRelease{.key = rows.extract(rows.begin()).key()});
  }
  // Up to 6 parts, which several log entries hold.
  const std::uint64_t number = to_underlying(request_id);
  rows[{request_id}].assign(1 + number * 199 % 1200, static_cast<char>('a' + number % 26));
}

void AdminClient::queue_request(const Request& request) {
  if (request.delay) {
    if (!request.first_later_id) {
      unsent_requests_.emplace_back(
          ActionTimeRequest{.tag = to_underlying(request.batch.front().request_id)});
    }
    return;
  }
  if (const StreamEvent& event = request.batch.front().event;
      event.type == EventType::kWithdrawal) {
    history_.on_withdrawal_request(event.account_id, event.get_body<Transfer>().amount);
  }
  if (const auto row = truth_.kill_audit_rows.find({request.batch.front().request_id});
      row != truth_.kill_audit_rows.end()) {
    std::ranges::copy(split_audit_row(row->first, row->second),
                      std::back_inserter(unsent_requests_));
  }
  if (request.batch.size() == 1) {
    unsent_requests_.emplace_back(
        OrderedAdminRequest{.issue_time = request.issue_time, .request = request.batch.front()});
  } else {
    unsent_requests_.insert(unsent_requests_.end(), request.batch.begin(), request.batch.end());
  }
}

void AdminClient::resend_unanswered_requests() {
  unsent_requests_.clear();
  for (const auto& [request_id, request] : requests_) {
    if (!request.is_answered) {
      truth_.environment.coverage["sim_imports_resent"] += request.batch.size() > 1 ? 1 : 0;
      queue_request(request);
    }
  }
}

void AdminClient::on_time_reply(const ActionTimeReply& reply) {
  Request& request = requests_.at(RequestId{reply.tag});
  if (!request.first_later_id) {
    request.issue_time = reply.time;
    request.first_later_id = RequestId{requests_.size() + 1};
    truth_.environment.scheduler.schedule_task(*request.delay, [this, &request] {
      request.delay.reset();
      queue_request(request);
    });
  }
}

void AdminClient::on_reply(const AdminReply& reply) {
  spdlog::debug("admin reply {}: {}", reply.request_id, describe_status(reply.status));
  if (reply.status == RequestStatus::kUnconfirmed) {
    return;
  }
  Request& request = requests_.at(reply.request_id);
  if (const AdminRequest& first = request.batch.front(); first.is_dry_run) {
    request.is_answered = true;
    if (auto context = std::exchange(request.break_context, std::nullopt)) {
      context->position_sequence = reply.status == RequestStatus::kOk ? reply.sequence : Sequence{};
      submit_counted_break(first.event.get_body<BreakOrder>(), *context);
    }
    return;
  }
  const auto sequence =
      reply.status == RequestStatus::kOk ? std::optional{reply.sequence} : std::nullopt;
  truth_.environment.checks.require(
      !request.sequence || request.sequence == sequence, Check::kProtocol,
      "a duplicate of admin request {} got a different reply", reply.request_id);
  truth_.environment.coverage["sim_admin_duplicates"] += reply.is_duplicate ? 1 : 0;
  if (reply.status == RequestStatus::kUnavailable && request.is_duplicated) {
    queue_request(request);  // The other copy may still succeed.
    return;
  }
  if (request.batch.size() > 1 && !is_break_context(request.batch.back())) {
    check_import_reply(request, reply);
  }
  request.is_answered = true;
  request.sequence = sequence;
  if (reply.status == RequestStatus::kSuperseded) {
    check_supersession(request);
  }
  if (!sequence) {
    return;
  }
  check_issue_order(request);
  check_success(request, *sequence);
  if (const SuccessHandler on_success = std::exchange(request.on_success, {})) {
    on_success();
  }
}

void AdminClient::check_import_reply(const Request& request, const AdminReply& reply) const {
  Environment& environment = truth_.environment;
  const bool is_applied = reply.status == RequestStatus::kOk;
  ++environment.coverage[is_applied ? "sim_imports_applied" : "sim_imports_refused"];
  environment.checks.require(
      is_applied ? !request.invalid_index : request.invalid_index == reply.refused_index,
      Check::kProtocol, "import {} ({} parts, {}) got \"{}\" at index {}", reply.request_id,
      request.batch.size(), request.invalid_index ? "invalid" : "valid",
      describe_status(reply.status), reply.refused_index);
  const AccountId account_id = request.batch.front().event.account_id;
  environment.checks.require(is_applied || !truth_.accounts.contains(account_id), Check::kProtocol,
                             "the refused import {} created account {}", reply.request_id,
                             account_id);
}

void AdminClient::check_issue_order(const Request& request) const {
  const AdminRequest& action = request.batch.front();
  if (!request.first_later_id || (action.event.type != EventType::kAccountReinstated &&
                                  action.event.type != EventType::kLimitsChanged &&
                                  action.event.type != EventType::kBalanceSet)) {
    return;
  }
  for (const auto& [later_id, later] : requests_) {
    const bool is_later = later_id >= *request.first_later_id ||
                          (later.first_later_id && later.issue_time > request.issue_time);
    truth_.environment.checks.require(
        !is_later || !later.sequence || *later.sequence > *request.sequence ||
            later.batch.size() > 1 || !may_share_setting(action.event, later.batch.front().event),
        Check::kProtocol, "admin request {} applied after request {}, which was issued later",
        action.request_id, later_id);
  }
}

void AdminClient::check_supersession(const Request& request) const {
  const AdminRequest& action = request.batch.front();
  ++truth_.environment.coverage["sim_admin_superseded"];
  const bool has_cause = std::ranges::any_of(requests_, [&](const auto& entry) {
    return (entry.first > action.request_id ||
            std::ranges::count(request.concurrent_ids, entry.first) != 0) &&
           may_share_setting(action.event, entry.second.batch.front().event);
  });
  truth_.environment.checks.require(request.first_later_id && has_cause, Check::kProtocol,
                                    "admin request {} was superseded by no later request",
                                    action.request_id);
}

Sequence AdminClient::check_bound(const Request& request, Sequence reply_sequence) const {
  using enum EventType;
  const AdminRequest& action = request.batch.front();
  const auto has_phase = [](const StreamEvent& event, MarketPhase phase) {
    return event.type == kMarketChanged && event.get_body<MarketState>().phase == phase;
  };
  // The engines may still trade for the account or the day after such an event.
  const auto awaits_engines = [&](const StreamEvent& event) {
    return event.account_id == action.event.account_id &&
           (has_phase(event, MarketPhase::kClosing) ||
            (event.type == kAccountKilled && event.get_body<EpochChange>().is_confirmation_due));
  };
  const StreamEvent* event = truth_.find_event(reply_sequence);
  if (event == nullptr) {
    return reply_sequence;
  }
  truth_.environment.checks.require(!awaits_engines(*event), Check::kProtocol,
                                    "trades can follow the sequence {} of admin request {}",
                                    reply_sequence, action.request_id);
  if (event->account_id == action.event.account_id &&
      (event->type == kKillConfirmed || has_phase(*event, MarketPhase::kClosed))) {
    while (event != nullptr && !awaits_engines(*event)) {
      event = truth_.find_event(event->sequence - 1);
    }
  }
  return event != nullptr ? event->sequence : reply_sequence;
}

void AdminClient::check_success(const Request& request, Sequence reply_sequence) const {
  if (truth_.get_last_sequence() < reply_sequence && reply_sequence <= truth_.committed_sequence) {
    truth_.environment.scheduler.schedule_task(
        1ms, [this, &request, reply_sequence] { check_success(request, reply_sequence); });
    return;
  }
  const Sequence sequence = check_bound(request, reply_sequence);
  using enum EventType;
  const Checks& checks = truth_.environment.checks;
  const RequestId request_id = request.batch.front().request_id;
  // The events of a batch are consecutive. The reply names the last, or the kLoginDisabled events
  // that follow it.
  const auto has_type = [&](Sequence event_sequence, EventType type) {
    const StreamEvent* const event = truth_.find_event(event_sequence);
    return event != nullptr && event->type == type;
  };
  Sequence part_sequence = sequence;
  while (has_type(part_sequence, kLoginDisabled)) {
    part_sequence = part_sequence - 1;
  }
  const StreamEvent& expected = request.batch.front().event;
  if (expected.type == kTradingAction && has_type(part_sequence, kInstrumentChanged)) {
    part_sequence = part_sequence - 1;  // A call has ended the instrument's halt.
  }
  const bool is_move =
      expected.type == kWithdrawal && expected.get_body<CreditMove>().has_recipient;
  const std::span parts =
      std::span{request.batch}.first(expected.type == kBreakOrdered ? 1 : request.batch.size());
  part_sequence = part_sequence - parts.size() - (is_move ? 1 : 0);
  for (const AdminRequest& part : parts) {
    part_sequence = part_sequence + 1;
    checks.require(is_event_of_request(truth_.find_event(part_sequence), part.event),
                   Check::kDurableAck, "admin request {} is not committed at sequence {}",
                   request_id, part_sequence);
  }
  truth_.controls.on_confirmation(expected, sequence);
  if (is_break_context(request.batch.back()) && has_type(sequence, kTradeBroken) &&
      truth_.find_event(sequence)->account_id != truth_.find_event(sequence - 1)->account_id) {
    check_break_cancels(*truth_.find_event(sequence - 1));
    check_break_cancels(*truth_.find_event(sequence));
  }
  if (expected.type == kBalanceSet || expected.type == kExposureModeSet ||
      expected.type == kBreakOrdered || expected.type == kPositionLimitSet ||
      expected.type == kInstrumentLimitsSet || is_firm_action(expected, FirmAction::kKill) ||
      is_firm_action(expected, FirmAction::kSuspend) || expected.type == kAccountKilled ||
      expected.type == kMassCancelOrdered || expected.type == kLimitsChanged ||
      expected.type == kSymbolRestricted || expected.type == kMarketChanged ||
      has_type(sequence, kLoginDisabled)) {
    checks.require(std::ranges::min(truth_.command_sequences) >= sequence, Check::kProtocol,
                   "admin request {} was confirmed before every engine committed it", request_id);
  }
}

// Each limit counts with its highest value since the break.
void AdminClient::check_break_cancels(const StreamEvent& event) const {
  const auto execution = event.get_body<TradeBreak>();
  const bool is_buy_side = !is_buy(execution.side);
  const TrueAccount& account = truth_.accounts.at(event.account_id);
  if (truth_.committed_sequence > truth_.get_last_sequence() ||
      account.sum_later_breaks(event.sequence, is_buy_side) > 0) {
    return;
  }
  std::int64_t max_exposure = 0;
  std::int64_t max_position = 0;
  for (const TrueLedger& ledger :
       std::span{&account.find_ledger_at(event.sequence), &account.get_ledger() + 1}) {
    max_exposure = std::max(max_exposure, ledger.is_net() ? ledger.balance : INT64_MAX);
    max_position =
        std::max(max_position, ledger.get_max_position(execution.instrument_id, is_buy_side));
  }
  for (const auto& [order_id, order] : account.orders) {
    if (order.open_quantity == 0 || is_buy(order.side) != is_buy_side) {
      continue;
    }
    truth_.environment.checks.require(
        account.get_net_exposure(is_buy_side) <= max_exposure, Check::kExposure,
        "order {} of account {} exceeds its net balance after a break", order_id, event.account_id);
    truth_.environment.checks.require(
        order.instrument_id != execution.instrument_id ||
            account.count_position(order.instrument_id, is_buy_side, order.day_number) <=
                max_position,
        Check::kAccountLimit, "order {} of account {} exceeds its position limit after a break",
        order_id, event.account_id);
  }
}

}  // namespace kestrel::simulation
