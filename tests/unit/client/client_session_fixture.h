#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <set>
#include <string>

#include "client/client_session.h"
#include "scripted_transport.h"

namespace kestrel {

/// Records order events as text.
struct EventRecorder : ClientListener {
  void on_accepted(const ouch::Accepted& report) override { record_event("accepted", report); }
  void on_replaced(const ouch::Replaced& report) override { record_event("replaced", report); }
  void on_canceled(const ouch::Canceled& report) override { record_event("canceled", report); }
  void on_modified(const ouch::Modified& report) override { record_event("modified", report); }
  void on_rejected(const ouch::Rejected& report) override { record_event("rejected", report); }
  void on_executed(const ouch::Executed& report) override {
    events.push_back(fmt::format("executed {} x{}", report.order_id, report.quantity));
    on_recovery_event();
  }
  void on_balance(const ouch::AccountQueryResponse&) override { events.emplace_back("balance"); }
  void on_order_resolved(const OrderResolution& resolution) override {
    constexpr std::array kNames{"open", "executed", "not_live", "unknown"};
    events.push_back(fmt::format("resolved {} {} {}/{}", resolution.order.order_id,
                                 kNames.at(to_underlying(resolution.state)),
                                 resolution.open_quantity, resolution.executed_quantity));
    on_recovery_event();
  }
  void on_account_ready(std::uint8_t, RecoveryOutcome outcome) override {
    constexpr std::array kNames{"ready", "history_unavailable", "not_fenced"};
    events.emplace_back(kNames.at(to_underlying(outcome)));
  }
  void record_event(const char* name, const auto& report) {
    events.push_back(fmt::format("{} {}", name, report.order_id));
  }

  std::vector<std::string> events;
  std::function<void()> on_recovery_event = [] {};  // Follows each execution and resolution.
};

/// A one-account session with three gateways. The test supplies the gateway's packets.
class ClientSessionFixture : public testing::Test {
 protected:
  using Events = std::vector<std::string>;
  using Requests = std::vector<ouch::Request>;

  static constexpr soup::SessionName kSessionName = *pad_text<soup::SessionName>("S1");
  static constexpr ClientSessionConfig kConfig{.gateway_count = 3, .max_output_bytes = 500};

  void receive_report(const auto& report) {
    ByteBuffer packet;
    ouch::append_packet(packet, report);
    session_.on_data(packet, now_);
  }

  void receive_packet(soup::PacketType type, std::string_view payload = "") {
    ByteBuffer packet;
    soup::append_packet(packet, type, std::as_bytes(std::span{payload}));
    session_.on_data(packet, now_);
    session_.on_poll(now_);
  }

  void advance_time(Duration duration) {
    now_ += duration;
    session_.on_poll(now_);
  }

  void accept_login() {
    session_.on_poll(now_);
    receive_login_answer();
  }

  /// Grants a new session every account but `refused_indexes_`. Does not poll.
  void receive_login_answer() {
    ByteBuffer packets;
    std::uint64_t sequence_number = transport_.login.value().sequence_number;
    if (transport_.get_numbered_login()) {
      sequence_number = 1;
      ++epoch_;
      for (const std::uint8_t index : {0, 1}) {
        if (!refused_indexes_.contains(index)) {
          soup::append_debug(packets,
                             soup::encode_grant({index, Epoch{epoch_}, Epoch{prior_epoch_}}));
        }
      }
    }
    soup::append_login_accepted(packets, {kSessionName, sequence_number});
    session_.on_data(packets, now_);
  }

  /// The later grants show that another client has had the accounts.
  void run_other_client() { prior_epoch_ = ++epoch_; }

  void recreate_session(const ClientSessionConfig& config) {
    std::destroy_at(&session_);
    std::construct_at(&session_, config, transport_, recorder_);
  }

  void receive_end_marker(const ouch::ExecutionCursor& cursor = {}) {
    receive_report(
        ouch::AccountQueryResponse{.next_order_id = OrderId{1}, .execution_cursor = cursor});
  }

  /// Completes a login and leaves the connection stable, with nothing recorded.
  void complete_login(const ouch::ExecutionCursor& cursor = {}) {
    accept_login();
    receive_end_marker(cursor);
    advance_time(kConfig.retry_interval);
    take_requests();
    take_events();
  }

  void start_move(std::size_t gateway_index) {
    session_.move_to_gateway(gateway_index);
    accept_login();
  }

  void drop_connection() {
    session_.on_disconnect(now_);
    session_.on_poll(now_);
  }

  OrderId enter_order() { return session_.enter_order({.quantity = 100}).value(); }

  OrderId open_order() {
    const OrderId order_id = enter_order();
    receive_report(ouch::Accepted{.order_id = order_id, .quantity = 100});
    take_requests();
    take_events();
    return order_id;
  }

  void restate_order(OrderId order_id, Quantity open_quantity, Side side = Side::kBuy) {
    receive_report(ouch::Accepted{.order_id = order_id,
                                  .side = side,
                                  .quantity = open_quantity,
                                  .is_restated = true,
                                  .executed_quantity = 100 - open_quantity});
  }

  void receive_execution(OrderId order_id, Quantity quantity, bool is_restated = false) {
    receive_report(ouch::Executed{.order_id = order_id,
                                  .quantity = quantity,
                                  .match_number = MatchNumber{get_engine_base(EngineId{1}, 0)},
                                  .is_restated = is_restated});
  }

  Requests take_requests() {
    session_.flush();
    return std::exchange(transport_.requests, {});
  }

  Events take_events() { return std::exchange(recorder_.events, {}); }

  MonotonicTime now_{1h};
  std::uint64_t epoch_ = 0;
  std::uint64_t prior_epoch_ = 0;
  std::set<std::uint8_t> refused_indexes_;
  ScriptedTransport transport_;
  EventRecorder recorder_;
  ClientSession session_{kConfig, transport_, recorder_};
};

}  // namespace kestrel
