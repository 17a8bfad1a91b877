// Buys 100 shares and prints the outcome. PRICE_UNITS counts 1/10,000 of the currency.
#include <iostream>

#include "client/client.h"

using namespace kestrel;

struct Listener : ClientListener {
  void on_accepted(const ouch::Accepted&) override { outcome = "accepted"; }
  void on_rejected(const ouch::Rejected& report) override {
    outcome = ouch::get_reject_reason_name(report.reason);
  }
  std::string outcome;
};

Result<> buy_shares(const std::vector<std::string>& arguments, Listener& listener) {
  const auto client = Client::create(
      {{arguments.begin() + 4, arguments.end()}, arguments[0], arguments[1]}, listener);
  KESTREL_RETURN_IF_ERROR(client);
  KESTREL_RETURN_IF_ERROR((*client)->wait_until_ready(5s));
  const Symbol symbol = pad_text<Symbol>(arguments[2]).value();
  (*client)
      ->enter_order({.quantity = 100, .symbol = symbol, .price = std::stoul(arguments[3])})
      .value();
  return (*client)->wait_until([&] { return !listener.outcome.empty(); }, 5s);
}

int main(int argc, char** argv) {
  Listener listener;
  const Result<> result =
      argc > 5 ? buy_shares({argv + 1, argv + argc}, listener)
               : make_error("usage: USERNAME PASSWORD SYMBOL PRICE_UNITS HOST:PORT...");
  std::cout << (result ? listener.outcome : result.error().message) << '\n';
  return result ? 0 : 1;
}
