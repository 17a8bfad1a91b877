#include "simulation/decision_checker.h"

#include <algorithm>

#include "wire/sequencer_messages.h"

namespace kestrel::simulation {
namespace {

/// No simulation grants enough epochs to repeat a tag.
Epoch expand_epoch(const GroundTruth& truth, EpochTag tag) {
  return tag.expand(Epoch{get_generation_base(truth.environment.scenario.genesis.generation)});
}

/// Returns nothing after a later fence, because another owner may have reused the order id.
std::optional<InstrumentId> find_instrument_id(const GroundTruth& truth,
                                               const ReplaceRequest& request) {
  const TrueAccount& account = truth.accounts.at(request.account_id);
  const TrueOrder* const original = account.find_order(request.original_order_id);
  if (original == nullptr || account.has_fence_above(expand_epoch(truth, request.epoch))) {
    return std::nullopt;
  }
  return original->instrument_id;
}

}  // namespace

void DecisionChecker::add_request(const auto& request, std::span<const AccountId> account_ids,
                                  std::optional<InstrumentId> instrument_id) {
  const LimitChecker::Decision decision{
      .account_id = account_ids[request.account_index],
      .instrument_id = instrument_id,
      .quantity = request.quantity,
      .price = static_cast<std::int64_t>(request.price),
      .is_replace = std::same_as<decltype(request), const ouch::ReplaceOrder&>,
      .arrival_time = now_};
  order_requests_.emplace(request.client_order_id,
                          OrderRequest{monitor_.make_arrival(now_), decision});
}

void DecisionChecker::check_order_approval(const auto& message,
                                           std::optional<InstrumentId> instrument_id) {
  const OrderRequest& request = order_requests_.at(message.attributes.client_order_id);
  check_stream_complete(request.arrival, message.account_id);
  LimitChecker::Decision decision = make_decision(request);
  decision.instrument_id = instrument_id;
  decision.price = to_underlying(message.reserve_price);  // A sell can execute above its limit.
  const Epoch epoch = expand_epoch(truth_, message.epoch);
  approved_instruments_[{message.account_id, epoch, message.order_id}] = instrument_id;
  limits_.check_approval(decision, epoch);
}

void DecisionChecker::on_datagram(const Datagram& datagram) {
  monitor_.on_datagram(datagram, now_);
}

void DecisionChecker::on_client_request(const ouch::Request& request,
                                        std::span<const AccountId> account_ids) {
  if (const auto* order = std::get_if<ouch::EnterOrder>(&request)) {
    const auto instrument =
        std::ranges::find(truth_.instruments, order->symbol, &Instrument::symbol);
    // A plain client's resend has a blank symbol, which names no instrument.
    add_request(
        *order, account_ids,
        instrument != truth_.instruments.end() ? std::optional{instrument->id} : std::nullopt);
  } else if (const auto* replace = std::get_if<ouch::ReplaceOrder>(&request)) {
    add_request(*replace, account_ids, std::nullopt);
  } else if (const auto* cancel = std::get_if<ouch::CancelOrder>(&request)) {
    reduced_orders_.emplace(account_ids[cancel->account_index], cancel->order_id);
  } else if (const auto* modify = std::get_if<ouch::ModifyOrder>(&request)) {
    reduced_orders_.emplace(account_ids[modify->account_index], modify->order_id);
  }
}

void DecisionChecker::on_sequencer_message(Bytes message) {
  if (get_message_type(message) == MessageType::kWithdrawalRequest) {
    withdrawal_arrivals_[load_value<WithdrawalRequest>(message).request_id] =
        monitor_.make_arrival(now_);
  }
}

void DecisionChecker::on_queued_message(Bytes message) {
  const MessageType type = get_message_type(message);
  if (type == MessageType::kEnterRequest || type == MessageType::kExtendedEnterRequest) {
    const auto request = load_value<EnterRequest>(message);
    check_order_approval(request, request.instrument_id);
  } else if (type == MessageType::kReplaceRequest || type == MessageType::kExtendedReplaceRequest) {
    const auto request = load_value<ReplaceRequest>(message);
    const auto original = approved_instruments_.find(
        {request.account_id, expand_epoch(truth_, request.epoch), request.original_order_id});
    check_order_approval(request, original != approved_instruments_.end()
                                      ? original->second
                                      : find_instrument_id(truth_, request));
  } else if (type == MessageType::kCancelRequest) {
    check_cancel(load_value<CancelRequest>(message));
  } else if (type == MessageType::kMassCancelRequest) {
    const auto request = load_value<MassCancelRequest>(message);
    truth_.environment.coverage["sim_mass_cancels_without_id"] +=
        request.reason == CancelReason::kUser && request.order_id == OrderId{} ? 1 : 0;
  } else if (type == MessageType::kWithdrawalDecision) {
    const auto decision = load_value<WithdrawalDecision>(message);
    if (decision.status == RequestStatus::kOk) {
      check_stream_complete(withdrawal_arrivals_.at(decision.request_id), decision.account_id);
    }
  }
}

// A Mass Cancel must reach an engine as one request. A barrier has order id 0.
void DecisionChecker::check_cancel(const CancelRequest& request) const {
  truth_.environment.checks.require(
      request.reason != CancelReason::kUser || request.order_id == OrderId{} ||
          reduced_orders_.contains({request.account_id, request.order_id}),
      Check::kProtocol, "order {} of account {} got a Cancel that no client has sent",
      request.order_id, request.account_id);
}

void DecisionChecker::on_rejected(const ouch::Rejected& report) {
  if (const auto entry = order_requests_.find(report.client_order_id);
      entry != order_requests_.end()) {
    limits_.check_reject(make_decision(entry->second), report.reason);
  }
}

void DecisionChecker::check_stream_complete(const GapMonitor::Arrival& arrival,
                                            AccountId account_id) {
  Environment& environment = truth_.environment;
  environment.checks.require(!monitor_.is_silent(now_), Check::kGapRefusal,
                             "a spend of account {} was approved during silence", account_id);
  environment.checks.require(monitor_.is_confirmed(now_), Check::kGapRefusal,
                             "a spend of account {} was approved without a recent status reply",
                             account_id);
  const Sequence required_sequence = monitor_.get_required_sequence(arrival);
  environment.checks.require(
      monitor_.get_complete_sequence() >= required_sequence, Check::kGapRefusal,
      "a spend of account {} was approved with the stream through {}; {} was known at its arrival",
      account_id, monitor_.get_complete_sequence(), required_sequence);
  environment.checks.require(!monitor_.has_gap(), Check::kGapRefusal,
                             "a spend of account {} was approved during a gap", account_id);
}

LimitChecker::Decision DecisionChecker::make_decision(const OrderRequest& request) const {
  LimitChecker::Decision decision = request.decision;
  decision.min_sequence = monitor_.get_required_sequence(request.arrival);
  decision.max_sequence = monitor_.get_complete_sequence();
  decision.time = now_;
  return decision;
}

}  // namespace kestrel::simulation
