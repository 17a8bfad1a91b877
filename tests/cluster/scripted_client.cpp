// A C++ application that support/scripted_client.py drives. It answers each line of its input with
// one line, and polls only for `next_event` and `log_out`.
#include <fmt/format.h>

#include <deque>
#include <iostream>

#include "client/client.h"

namespace kestrel {
namespace {

constexpr Duration kTimeout = 60s;

struct EventQueue final : ClientListener {
  void on_system_event(const ouch::SystemEvent& /*report*/) override {
    events.emplace_back("system_event");
  }
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override {
    constexpr std::array kNames{"complete", "history_unavailable", "not_fenced"};
    events.push_back(fmt::format("ready {} {}", account_index, kNames.at(to_underlying(outcome))));
  }
  void on_accepted(const ouch::Accepted& report) override {
    events.push_back(fmt::format("accepted {}", report.order_id));
  }
  void on_executed(const ouch::Executed& report) override {
    events.push_back(fmt::format("executed {}", report.order_id));
    execution_counts.push_back(client->get_execution_cursor(report.account_index)->front());
  }
  void on_order_resolved(const OrderResolution& resolution) override {
    constexpr std::array kNames{"open", "executed", "not_live", "unknown"};
    events.push_back(fmt::format("resolved {} {}", resolution.order.order_id,
                                 kNames.at(to_underlying(resolution.state))));
  }
  void on_stopped(ClientStopReason reason) override {
    events.push_back(fmt::format("stopped {}", get_stop_message(reason)));
  }

  Client* client = nullptr;
  std::deque<std::string> events;
  std::vector<std::uint64_t> execution_counts;  // Engine 0's cursor entry in each on_executed.
};

template <typename Value>
Value read_argument() {
  Value value{};
  std::cin >> value;
  return value;
}

/// Reads the arguments of `command`, and returns whether the client has accepted it.
bool submit_command(const std::string& command, Client& client) {
  if (command == "set_execution_count") {
    client.set_execution_cursor(0, {read_argument<std::uint64_t>()});
    return true;
  }
  if (command == "move_to_gateway") {
    return client.move_to_gateway(read_argument<std::size_t>()).has_value();
  }
  if (command == "enter_order") {
    const Symbol symbol = pad_text<Symbol>("SYM000").value();
    const ouch::EnterOrder order{
        .side = Side::kSell, .quantity = 10, .symbol = symbol, .price = 1'000'000};
    return client.enter_order(order).has_value();
  }
  if (command == "cancel_order") {
    return client.cancel_order({OrderId{read_argument<std::uint32_t>()}}).has_value();
  }
  if (command == "modify_order") {
    const OrderId order_id{read_argument<std::uint32_t>()};
    return client.modify_order({order_id, Side{read_argument<char>()}, 10}).has_value();
  }
  return command == "cancel_orders" && client.cancel_orders({}).has_value();
}

/// Returns the answer to `command`.
std::string run_command(const std::string& command, Client& client, EventQueue& queue) {
  if (command == "next_event") {
    const Result<> result = client.wait_until([&] { return !queue.events.empty(); }, kTimeout);
    if (!result) {
      return result.error().message;
    }
    const std::string event = queue.events.front();
    queue.events.pop_front();
    return event;
  }
  if (command == "log_out") {
    return client.log_out() ? "true" : "false";
  }
  if (command == "get_execution_counts") {
    return fmt::format("{}", fmt::join(queue.execution_counts, " "));
  }
  const bool is_accepted = submit_command(command, client);
  KESTREL_ASSERT(is_accepted, "command {} is unknown or was refused", command);
  client.flush();
  return "ok";
}

void run_commands(const std::vector<std::string>& arguments) {
  EventQueue queue;
  const auto client = Client::create({.gateway_addresses = {arguments.begin() + 3, arguments.end()},
                                      .username = arguments[0],
                                      .password = arguments[1],
                                      .account_count = std::stoul(arguments[2]),
                                      .silence_timeout = kTimeout,
                                      .login_timeout = kTimeout,
                                      .return_interval = 0s,
                                      .logout_timeout = kTimeout},
                                     queue)
                          .value();
  queue.client = client.get();
  for (std::string command; std::cin >> command;) {
    std::cout << run_command(command, *client, queue) << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace kestrel

/// Arguments: USERNAME PASSWORD ACCOUNT_COUNT HOST:PORT...
int main(int argc, char** argv) {
  if (argc <= 4) {
    return 2;
  }
  kestrel::run_commands({argv + 1, argv + argc});
}
