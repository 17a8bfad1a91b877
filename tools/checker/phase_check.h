#pragma once

#include <map>

#include "checker/check_result.h"
#include "wire/stream_event.h"
#include "wire/trading_events.h"

namespace kestrel::history {

/// Checks the stream's trades against the statuses of their instruments. Reading may start within
/// the stream, so an instrument is checked from its first status.
class PhaseCheck {
 public:
  void check_report(const StreamEvent& event, CheckResult& result) {
    if (!instruments_.empty()) [[unlikely]] {
      check_phase(event, result);
    }
  }
  void on_status(const StreamEvent& event, CheckResult& result);

 private:
  struct Entry {
    InstrumentStatus status;
    // Of the trades since the auction began.
    std::uint64_t quantity = 0;
    Price price{};
  };

  void check_phase(const StreamEvent& event, CheckResult& result);

  std::map<InstrumentId, Entry> instruments_;
};

}  // namespace kestrel::history
