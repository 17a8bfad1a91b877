// Prints an instrument's book. The addresses are its engine's, from `kestrel market feeds`.
#include <iostream>

#include "client/market_data_client.h"
#include "core/decimal.h"

using namespace kestrel;

Result<> show_book(const std::string& symbol, const FeedAddresses& feed) {
  auto market = MarketDataClient::open({feed});
  KESTREL_RETURN_IF_ERROR(market);
  KESTREL_RETURN_IF_ERROR(market->wait_until_current(30s));
  const BookInstrument* const instrument = market->find_instrument(symbol);
  if (instrument == nullptr) {
    return make_error("the feed does not list {}", symbol);
  }
  for (const auto& [price, level] : instrument->bids) {
    std::cout << "bid " << level.quantity << " at " << format_price(price) << '\n';
  }
  for (const auto& [price, level] : instrument->offers) {
    std::cout << "offer " << level.quantity << " at " << format_price(price) << '\n';
  }
  return {};
}

int main(int argc, char** argv) {
  const Result<> result =
      argc == 5 ? show_book(argv[1], {.destination = argv[2],
                                      .request_addresses = {argv[3]},
                                      .snapshot_addresses = {argv[4]}})
                : make_error("usage: SYMBOL DESTINATION REQUEST_ADDRESS SNAPSHOT_ADDRESS");
  if (!result) {
    std::cerr << result.error().message << '\n';
  }
  return result ? 0 : 1;
}
