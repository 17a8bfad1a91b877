#pragma once

#include <map>

#include "client/catching_listener.h"

namespace kestrel {

/// Turns a gateway's TradingStatus reports into one callback for each change, across sessions.
class StatusTracker {
 public:
  /// Makes the next status of `symbol` a change.
  void set_unknown(Symbol symbol) { entries_[symbol].status.state = {}; }

  /// The gateway will list the instruments that are not trading.
  void on_list_requested() {
    for (auto& [symbol, entry] : entries_) {
      entry.is_listed = false;
    }
  }

  void on_report(const ouch::TradingStatus& report, CatchingListener& listener) {
    if (report.symbol != ouch::kBlankSymbol) {
      return set_status(report, listener);
    }
    for (auto& [symbol, entry] : entries_) {
      if (!entry.is_listed) {
        set_status({.timestamp = report.timestamp, .symbol = symbol}, listener);
      }
    }
  }

 private:
  struct Entry {
    ouch::TradingStatus status;
    bool is_listed = false;
  };

  void set_status(const ouch::TradingStatus& status, CatchingListener& listener) {
    const ouch::TradingStatus previous =
        std::exchange(entries_[status.symbol], {status, true}).status;
    if (status.state != previous.state || status.cross != previous.cross) {
      listener.invoke_callback<&ClientListener::on_trading_status>(status);
    }
  }

  std::map<Symbol, Entry> entries_;
};

}  // namespace kestrel
