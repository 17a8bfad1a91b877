// The C++ application of test_client_failover.py. It buys 10 SYM000 at 100 whenever its account
// becomes ready, prints one line for each event, and exits when another login takes the account.
#include <iostream>

#include "client/client.h"

namespace kestrel {
namespace {

template <typename... Values>
void print_line(const char* event_name, Values... values) {
  std::cout << event_name;
  ((std::cout << ' ' << values), ...);
  std::cout << '\n' << std::flush;
}

struct PrintingListener final : ClientListener {
  void on_account_ready(std::uint8_t /*account_index*/, RecoveryOutcome /*outcome*/) override {
    print_line("ready", client->get_gateway_index());
    client->enter_order({.quantity = 10, .symbol = *pad_text<Symbol>("SYM000"), .price = 1'000'000})
        .value();
  }
  void on_accepted(const ouch::Accepted& report) override {
    print_line("accepted", to_underlying(report.order_id));
  }
  void on_executed(const ouch::Executed& report) override {
    print_line("executed", to_underlying(report.order_id), report.quantity);
  }
  void on_order_resolved(const OrderResolution& resolution) override {
    print_line("resolved", to_underlying(resolution.order.order_id), resolution.open_quantity);
  }

  Client* client = nullptr;
};

int run_client(const std::vector<std::string>& arguments) {
  PrintingListener listener;
  const auto client = Client::create({.gateway_addresses = {arguments.begin() + 2, arguments.end()},
                                      .username = arguments[0],
                                      .password = arguments[1],
                                      .silence_timeout = 3s,
                                      .login_timeout = 60s},
                                     listener)
                          .value();
  listener.client = client.get();
  std::ignore = client->wait_until([] { return false; }, 60s);  // Returns when the session stops.
  return client->get_stop_reason() == ClientStopReason::kSessionEnded ? 0 : 1;
}

}  // namespace
}  // namespace kestrel

/// Arguments: USERNAME PASSWORD HOST:PORT...
int main(int argc, char** argv) {
  return argc > 3 ? kestrel::run_client({argv + 1, argv + argc}) : 2;
}
