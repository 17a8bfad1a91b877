#include "sequencer/action_times.h"

#include <xxhash.h>

#include <algorithm>

#include "sequencer/admin_validation.h"
#include "wire/event_definitions.h"

namespace kestrel {
namespace {

using enum EventType;

template <typename Name>
std::uint64_t pack_name(const Name& name) {
  static_assert(sizeof(Name) <= sizeof(std::uint64_t));
  std::uint64_t value = 0;
  std::memcpy(&value, name.data(), sizeof(Name));
  return value;
}

bool changes_phase(const StreamEvent& event) {
  const TradingAction::Kind kind = event.get_body<TradingAction>().kind;
  return event.type == kTradingAction &&
         (kind == TradingAction::Kind::kCall || kind == TradingAction::Kind::kUncross);
}

}  // namespace

void ActionTimes::on_view_started(const ViewGap& gap) {
  // An earlier generation or release has changed settings at unknown times.
  const bool has_unrecorded_changes =
      clock_.is_unused() && (generation_ > 0 || gap.start_time != LogTime{});
  clock_.on_view_started(gap);
  if (has_unrecorded_changes) {
    dropped_time_ = read_clock(gap.end_time);
  }
}

bool ActionTimes::is_superseded(const AdminRequest& request, LogTime issue_time) const {
  std::vector<Setting> settings = list_settings(request);
  if (request.event.type == kBalanceSet || request.event.type == kNextBalanceSet) {
    settings.push_back({.type = kMarketOpenType});
  }
  return !is_kill(request.event) && std::ranges::any_of(settings, [&](const Setting& setting) {
    return is_changed_since(setting, issue_time);
  });
}

bool ActionTimes::precedes_subject(const AdminRequest& request, LogTime issue_time) const {
  std::optional<Setting> setting = find_creation(request.event);
  if (!setting || is_kill(request.event) || list_settings(request).empty()) {
    return false;
  }
  if (request.event.type == kInstrumentChanged &&
      request.instrument_change == InstrumentChange::kAdd) {
    setting->field = to_underlying(InstrumentChange::kDelist);
  }
  return is_changed_since(*setting, issue_time);
}

bool ActionTimes::precedes_other_scope(const StreamEvent& event, LogTime issue_time) const {
  return changes_phase(event) &&
         is_changed_since(make_scope_setting(!event.get_body<TradingScope>().is_market()),
                          issue_time);
}

void ActionTimes::record_scope(const StreamEvent& event, LogTime issue_time, LogTime entry_time,
                               Duration uncertainty) {
  if (!changes_phase(event)) {
    return;
  }
  const Setting setting = make_scope_setting(event.get_body<TradingScope>().is_market());
  // The actions on different instruments apply in any order.
  if (const LogTime time = find_latest_issue_time(issue_time, read_clock(entry_time), uncertainty);
      !is_changed_since(setting, time)) {
    set_time(setting, time);
  }
}

bool ActionTimes::is_changed_since(const Setting& setting, LogTime issue_time) const {
  const auto entry = times_.find(setting);
  return issue_time <= (entry == times_.end() ? dropped_time_ : entry->second);
}

LogTime ActionTimes::find_latest_issue_time(LogTime issue_time, LogTime now,
                                            Duration uncertainty) const {
  return clock_.find_latest_time(std::min(issue_time, now - uncertainty) + uncertainty);
}

void ActionTimes::record_creation(const StreamEvent& event, LogTime issue_time, LogTime entry_time,
                                  Duration uncertainty) {
  if (const std::optional<Setting> creation = find_creation(event)) {
    set_time(*creation, find_latest_issue_time(issue_time, read_clock(entry_time), uncertainty));
  }
}

void ActionTimes::record_action(const AdminRequest& request, LogTime issue_time, LogTime entry_time,
                                Duration uncertainty) {
  const LogTime now = read_clock(entry_time);
  const LogTime time =
      is_kill(request.event) ? now : find_latest_issue_time(issue_time, now, uncertainty);
  for (const Setting& setting : list_settings(request)) {
    set_time(setting, time);
  }
  if (is_market_open(request.event)) {
    set_time({.type = kMarketOpenType}, time);
  }
}

void ActionTimes::record_transfer(const StreamEvent& transfer, LogTime entry_time) {
  if (clock_.is_unused()) {
    return;  // No issue time exists yet, as in the logs of releases before 0.4.0.
  }
  const LogTime now = read_clock(entry_time);
  set_time({.subject = to_underlying(transfer.account_id), .type = kBalanceSet}, now);
  if (const auto move = transfer.get_body<CreditMove>();
      transfer.type == kWithdrawal && move.has_recipient) {
    set_time({.subject = to_underlying(move.recipient_id), .type = kBalanceSet}, now);
  }
}

void ActionTimes::set_time(const Setting& setting, LogTime time) {
  settings_by_time_.erase({std::exchange(times_[setting], time), setting});
  settings_by_time_.emplace(time, setting);
  while (times_.size() > kCapacity) {
    const auto [oldest_time, oldest_setting] =
        settings_by_time_.extract(settings_by_time_.begin()).value();
    times_.erase(oldest_setting);
    dropped_time_ = std::max(dropped_time_, oldest_time);
  }
}

void ActionTimes::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, clock_, dropped_time_, times_);
}

void ActionTimes::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, clock_, dropped_time_, times_);
  settings_by_time_.clear();
  for (const auto& [setting, time] : times_) {
    settings_by_time_.emplace(time, setting);
  }
}

std::optional<ActionTimes::Setting> ActionTimes::find_creation(const StreamEvent& event) {
  AccountId account_id = event.account_id;
  Symbol symbol{};
  if (event.type == kNextBalanceSet) {
    account_id = event.get_body<AccountAmount>().account_id;
  } else if (event.type == kEngineSetChanged) {
    account_id = event.get_body<EngineSetChange>().account_id;
  } else if (event.type == kPositionLimitSet) {
    account_id = event.get_body<PositionLimit>().account_id;
  } else if (event.type == kInstrumentChanged) {
    symbol = event.get_body<Instrument>().symbol;
  } else if (event.type == kInstrumentLimitsSet) {
    symbol = event.get_body<InstrumentLimits>().symbol;
  } else if (event.type == kTradingAction || event.type == kTradingRulesChanged) {
    symbol = event.get_body<TradingScope>().symbol;
  } else if (event.type == kCredentialChanged) {
    return Setting{.subject = pack_name(event.get_body<Credential>().username), .type = event.type};
  } else if (event.type == kFirmChanged) {
    const FirmName name = event.get_body<FirmChange>().firm.name;
    return Setting{.subject = XXH3_64bits(name.data(), name.size()),
                   .type = event.type,
                   .field = to_underlying(FirmAction::kCreate)};
  }
  if (symbol != Symbol{}) {
    return Setting{.subject = pack_name(symbol),
                   .type = kInstrumentChanged,
                   .field = to_underlying(InstrumentChange::kAdd)};
  }
  if (account_id != kNoAccount) {
    return Setting{.subject = to_underlying(account_id), .type = kAccountCreated};
  }
  return std::nullopt;
}

std::vector<ActionTimes::Setting> ActionTimes::list_settings(const AdminRequest& request) {
  const StreamEvent& event = request.event;
  std::vector<Setting> settings;
  const auto add_setting = [&](std::uint64_t subject, std::uint16_t field) {
    const EventType type = event.type == kAccountReinstated ? kAccountKilled : event.type;
    settings.push_back({.subject = subject, .type = type, .field = field});
  };
  const auto add_changed_fields = [&](std::uint64_t subject,
                                      std::initializer_list<std::uint8_t> fields) {
    for (const std::uint8_t field : fields) {
      if ((request.kept_fields.mask & field) == 0) {
        add_setting(subject, field);
      }
    }
  };
  const std::uint64_t account_id = to_underlying(event.account_id);
  if (event.type == kAccountKilled || event.type == kAccountReinstated ||
      event.type == kBalanceSet || event.type == kExposureModeSet || event.type == kFirmAssigned) {
    add_setting(account_id, 0);
  } else if (event.type == kLimitsChanged) {
    add_changed_fields(account_id, {KeptFields::kMaxOrderNotional, KeptFields::kMaxOrderQuantity,
                                    KeptFields::kMaxOpenOrders, KeptFields::kMaxMessagesPerSecond,
                                    KeptFields::kSelfTradePrevention});
  } else if (event.type == kSymbolRestricted) {
    add_setting(account_id, to_underlying(event.get_body<SymbolRestriction>().instrument_id));
  } else if (event.type == kCredentialChanged) {
    add_changed_fields(
        pack_name(event.get_body<Credential>().username),
        {KeptFields::kIsEnabled, KeptFields::kCancelOnDisconnect, KeptFields::kPasswordHash});
  } else if (event.type == kInstrumentChanged) {
    add_setting(pack_name(event.get_body<Instrument>().symbol),
                to_underlying(request.instrument_change));
  } else if (event.type == kTradingAction) {
    // An instrument's halts, resumptions, calls and uncrosses change one setting.
    settings.push_back({.subject = pack_name(event.get_body<TradingScope>().symbol),
                        .type = kInstrumentChanged,
                        .field = to_underlying(InstrumentChange::kSetHalted)});
  } else if (event.type == kTradingRulesChanged) {
    add_setting(pack_name(event.get_body<TradingScope>().symbol), 0);
  } else if (event.type == kMarketChanged) {
    add_setting(0, 0);
  } else if (event.type == kNextBalanceSet) {
    add_setting(to_underlying(event.get_body<AccountAmount>().account_id), 0);
  } else if (event.type == kEngineSetChanged) {
    add_setting(to_underlying(event.get_body<EngineSetChange>().account_id), 0);
  } else if (event.type == kPositionLimitSet) {
    const auto limit = event.get_body<PositionLimit>();
    add_setting(XXH3_64bits_withSeed(limit.symbol.data(), limit.symbol.size(),
                                     to_underlying(limit.account_id)),
                0);
  } else if (event.type == kInstrumentLimitsSet) {
    add_changed_fields(pack_name(event.get_body<InstrumentLimits>().symbol),
                       {KeptFields::kMaxOrderNotional, KeptFields::kMaxOrderQuantity});
  } else if (event.type == kAccountBound) {
    const auto binding = event.get_body<AccountBinding>();
    add_setting(XXH3_64bits_withSeed(binding.username.data(), binding.username.size(),
                                     to_underlying(binding.account_id)),
                0);
  } else if (event.type == kOperatorChanged) {
    const OperatorName name = event.get_body<Operator>().name;
    add_setting(XXH3_64bits(name.data(), name.size()), 0);
  } else if (event.type == kFirmChanged && !is_firm_action(event, FirmAction::kCreate)) {
    // A suspension, a kill and a reinstatement change one setting.
    const auto change = event.get_body<FirmChange>();
    add_setting(XXH3_64bits(change.firm.name.data(), change.firm.name.size()),
                to_underlying(std::min(change.action, FirmAction::kSuspend)));
  }
  return settings;
}

}  // namespace kestrel
