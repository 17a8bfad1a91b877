#pragma once

#include "engine/auctioneer.h"

namespace kestrel {

/// Applies the operators' halts, calls and price controls to the instruments of their scope.
class TradingCommands {
 public:
  TradingCommands(StatusTable& statuses, Auctioneer& auctioneer, BookJobs& jobs, StepQueue& steps)
      : statuses_{statuses}, auctioneer_{auctioneer}, jobs_{jobs}, steps_{steps} {}

  /// These two only add steps.
  void apply_action(const TradingAction& action);
  void change_rules(const TradingRulesChange& change);

  /// Adopts the market's halt, the rules and the statuses of an earlier generation.
  void restore_state(const Genesis& genesis);

 private:
  void visit_instruments(const TradingScope& scope, std::function<void(InstrumentId)> visit);

  StatusTable& statuses_;
  Auctioneer& auctioneer_;
  BookJobs& jobs_;
  StepQueue& steps_;
};

}  // namespace kestrel
