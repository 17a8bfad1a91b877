#include "simulation/admin_client.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

namespace kestrel::simulation {

class AdminClient::AdminNode final : public Node {
 public:
  AdminNode(const NodeContext& context, AdminClient& client)
      : client_{client}, channel_{context, make_sequencer_node()} {
    context.metrics.set_state("ready", true);
  }

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    ChannelClient::Delivery delivery = channel_.on_datagram(datagram, now.monotonic);
    if (delivery.is_reset) {
      client_.resend_unanswered_requests();
    }
    while (const auto reply = consume_value<AdminReply>(delivery.messages)) {
      client_.on_reply(*reply);
    }
  }

  void on_poll(ClockReading now) override {
    for (const AdminRequest& request : std::exchange(client_.unsent_requests_, {})) {
      channel_.send_message(request);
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
  request.request_id = RequestId{requests_.size() + 1};
  spdlog::debug("admin request {}: type {} account {}", request.request_id, request.event.type,
                request.event.account_id);
  requests_.emplace(request.request_id, Request{request, std::move(on_success)});
  queue_request(request);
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
    queue_request(request.message);
  }
}

Result<> AdminClient::check_all_answered() const {
  for (const auto& [request_id, request] : requests_) {
    if (!request.is_answered) {
      return make_error("admin request {} of type {} has no reply", request_id,
                        request.message.event.type);
    }
  }
  return {};
}

void AdminClient::queue_request(const AdminRequest& request) {
  if (request.event.type == EventType::kWithdrawal) {
    history_.on_withdrawal_request(request.event.account_id,
                                   request.event.get_body<Transfer>().amount);
  }
  unsent_requests_.push_back(request);
}

void AdminClient::resend_unanswered_requests() {
  unsent_requests_.clear();
  for (const auto& [request_id, request] : requests_) {
    if (!request.is_answered) {
      queue_request(request.message);
    }
  }
}

void AdminClient::on_reply(const AdminReply& reply) {
  spdlog::debug("admin reply {}: {}", reply.request_id, describe_status(reply.status));
  Request& request = requests_.at(reply.request_id);
  const auto sequence =
      reply.status == RequestStatus::kOk ? std::optional{reply.sequence} : std::nullopt;
  truth_.environment.checks.require(
      !request.sequence || request.sequence == sequence, Check::kProtocol,
      "a duplicate of admin request {} got a different reply", reply.request_id);
  truth_.environment.coverage["sim_admin_duplicates"] += reply.is_duplicate ? 1 : 0;
  if (reply.status == RequestStatus::kUnavailable && request.is_duplicated) {
    queue_request(request.message);  // The other copy may still succeed.
    return;
  }
  request.is_answered = true;
  request.sequence = sequence;
  if (!sequence) {
    return;
  }
  check_success(request, *sequence);
  if (const SuccessHandler on_success = std::exchange(request.on_success, {})) {
    on_success();
  }
}

void AdminClient::check_success(const Request& request, Sequence sequence) const {
  if (truth_.get_last_sequence() < sequence && sequence <= truth_.committed_sequence) {
    truth_.environment.scheduler.schedule_task(
        1ms, [this, &request, sequence] { check_success(request, sequence); });
    return;
  }
  using enum EventType;
  const Checks& checks = truth_.environment.checks;
  const RequestId request_id = request.message.request_id;
  const StreamEvent& expected = request.message.event;
  const StreamEvent* const event = truth_.find_event(sequence);
  const bool is_transfer = expected.type == kDeposit || expected.type == kWithdrawal;
  const bool is_committed =
      event != nullptr && event->type == expected.type &&
      event->account_id == expected.account_id &&
      (!is_transfer || event->get_body<Transfer>().amount == expected.get_body<Transfer>().amount);
  checks.require(is_committed, Check::kDurableAck,
                 "admin request {} is not committed at sequence {}", request_id, sequence);
  if (expected.type == kAccountKilled || expected.type == kMassCancelOrdered) {
    checks.require(std::ranges::min(truth_.command_sequences) >= sequence, Check::kProtocol,
                   "admin request {} was confirmed before every engine committed it", request_id);
  }
}

}  // namespace kestrel::simulation
