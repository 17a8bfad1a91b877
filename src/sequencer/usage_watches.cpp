#include "sequencer/usage_watches.h"

#include "wire/break_context.h"

namespace kestrel {
namespace {

void send_step(const UsageReport& report, BreakCancel::Step step, EngineMask engines,
               EngineCommands& commands) {
  const BreakCancel body{
      .step = step, .sequence = report.sequence, .event_sequence = report.sequence};
  commands.repeat_event(make_event(EventType::kMassCancelOrdered, report.account_id, body),
                        engines);
}

}  // namespace

void UsageWatches::on_measurement(const ExchangeState& state, const UsageReport& report,
                                  RetainedCredits& credits, EngineCommands& commands) {
  const AccountLedger ledger = *state.find_ledger(report.account_id);
  if (state.get_rule_version() < RuleVersion::kRelease041 ||
      state.get_risk_settings().get_retained_credit(report.account_id) <=
          (ledger.is_net() ? Money{} : ledger.filled)) {
    return;
  }
  const EngineMask engines = select_first_engines(state.get_market().engine_count);
  watches_[report.sequence] = {engines, engines, engines};
  credits.repeat_measurement(state, report, engines);
  if (commands.has_pending_reply(report.sequence)) {  // An import's earlier rows have none.
    commands.add_unfinished_command(report.sequence, engines);
  }
  send_step(report, BreakCancel::Step::kStartWatch, engines, commands);
}

bool UsageWatches::consume_report(EngineId engine_id, const UsageReport& report,
                                  EngineCommands& commands) {
  const auto entry = watches_.find(report.sequence);
  if (entry == watches_.end()) {
    return false;
  }
  Watch& watch = entry->second;
  if (watch.unstarted_engines == 0) {
    watch.unfinished_engines &= ~make_engine_mask(engine_id);
    if (watch.unfinished_engines == 0) {
      watches_.erase(entry);
    }
    return false;
  }
  watch.unstarted_engines &= ~make_engine_mask(engine_id);
  if (watch.unstarted_engines == 0) {
    send_step(report, BreakCancel::Step::kFinishWatch, watch.engines, commands);
  }
  return true;
}

}  // namespace kestrel
