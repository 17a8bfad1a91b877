#include "simulation/scenario.h"

#include "engine/auctioneer.h"

#include <fmt/format.h>
#include <algorithm>

#include "core/password.h"

namespace kestrel::simulation {
namespace {

void draw_replication_config(Random& random, ClusterConfig& config) {
  ReplicationConfig& replication = config.replication;
  replication.durability = random.draw_value({Durability::kReplicated, Durability::kFsync});
  replication.leader_timeout = random.draw_value({25ms, 50ms});
  replication.prefer_first_replica = random.draw_chance(0.5);
  replication.segment_bytes = config.mtu + random.draw_value({18 << 10, 18 << 10, 64 << 10});
  replication.checkpoint_interval_bytes =
      random.draw_value({4 << 10, 16 << 10, 64 << 10, 256 << 20});
  config.channel.timeout = random.draw_value({300ms, 1000ms, 5000ms});
  config.channel.max_unconfirmed_bytes = random.draw_value({16 << 10, 64 << 20});
}

void draw_stream_config(Random& random, StreamConfig& stream) {
  using enum StreamFanout;
  stream.fanout = random.draw_value({kMulticast, kUnicast, kPartitioned});
  stream.silence_timeout = random.draw_value({40ms, 150ms});
  stream.retention_event_count = random.draw_value({1, 16, 128, 4096});
  stream.journal_retention_bytes = random.draw_value({0, 0, 1});
  stream.ledger_checkpoint_event_count = random.draw_value({8, 8, 100, 4'000'000});
}

void draw_gateway_config(Random& random, GatewayConfig& gateway) {
  gateway.gap_timeout = random.draw_value({10ms, 200ms});
  gateway.hold_timeout = random.draw_value({30ms, 500ms});
  gateway.login_timeout = random.draw_value({200ms, 3000ms});
  gateway.client_timeout = random.draw_value({2s, 15s});
  gateway.resume_timeout = random.draw_value({50ms, 30'000ms});
  gateway.reconcile_interval = random.draw_value({50ms, 10'000ms});
  gateway.resume_window_bytes = random.draw_value({4 << 10, 4 << 20});
}

void draw_timing(Random& random, Scenario& scenario) {
  scenario.network_delay = random.draw_value({20us, 100us, 1000us});
  scenario.network_jitter = random.draw_value({0, 0, 1}) * scenario.network_delay;
  scenario.busy_link_probability = random.draw_value({0.0, 0.0, 0.8});
  scenario.disk_delay = random.draw_value({100us, 500us, 2000us});
  scenario.tcp_window_bytes = random.draw_value({200, 2 << 10, 64 << 10});
  scenario.fault_phase_duration = random.draw_value({300ms, 1000ms, 2500ms});
  scenario.fault_interval = random.draw_value({8ms, 30ms, 120ms});
  scenario.max_fault_duration = random.draw_value({40ms, 400ms, 2500ms});
  scenario.request_interval = random.draw_value({2ms, 5ms, 20ms});
  scenario.admin_interval = random.draw_value({3ms, 15ms});
}

void add_login(Random& random, Scenario& scenario, std::vector<AccountId> account_ids) {
  std::vector<Login>& logins = scenario.genesis.logins;
  logins.push_back({make_credential(scenario.config, logins.size(), random.draw_chance(0.25)),
                    std::move(account_ids)});
}

AccountId add_account(Random& random, Scenario& scenario) {
  using enum SelfTradePrevention;
  std::vector<GenesisAccount>& accounts = scenario.genesis.accounts;
  const Money balance{scenario.typical_balance + random.draw_between(0, kMidPrice)};
  accounts.push_back({.id = static_cast<AccountId>(100 + 7 * accounts.size()),
                      .balance = balance,
                      .limits = {.self_trade_prevention = random.draw_value(
                                     {kOff, kOff, kCancelNewest, kCancelOldest})}});
  return accounts.back().id;
}

void draw_genesis(Random& random, Scenario& scenario) {
  Genesis& genesis = scenario.genesis;
  genesis.generation = random.draw_value({0, 0, 3});
  // The config may have an engine that no market open has added yet.
  const bool has_appended_engine = scenario.config.engine_count > 1 && random.draw_chance(0.2);
  genesis.engine_count =
      static_cast<std::uint8_t>(scenario.config.engine_count - (has_appended_engine ? 1 : 0));
  const std::size_t instrument_count = genesis.engine_count + random.draw_below(2);
  for (std::size_t index = 0; index < instrument_count; ++index) {
    genesis.instruments.push_back(make_instrument(index, genesis.engine_count));
  }
  for (std::size_t index = 0; index < scenario.primary_login_count; ++index) {
    std::vector<AccountId> account_ids(random.draw_value({1, 1, 2, 3}));
    std::ranges::generate(account_ids, [&] { return add_account(random, scenario); });
    add_login(random, scenario, std::move(account_ids));
  }
  for (std::size_t index = 0; index < scenario.primary_login_count; index += 2) {
    std::vector<AccountId> account_ids = genesis.logins[index].account_ids;
    account_ids.resize(random.draw_between(1, account_ids.size()));
    add_login(random, scenario, std::move(account_ids));
  }
}

/// Some runs have accounts in net mode, and some have all of their accounts in one named firm.
void draw_risk_settings(Random& random, Genesis& genesis) {
  const double net_probability = random.draw_value({0.0, 0.0, 0.5, 1.0});
  if (random.draw_chance(0.3)) {
    genesis.firms.push_back({.name = *pad_text<FirmName>("north"), .id = FirmId{1}});
  }
  for (GenesisAccount& account : genesis.accounts) {
    account.limits.exposure_mode =
        random.draw_chance(net_probability) ? ExposureMode::kNet : ExposureMode::kGross;
    account.firm_id = genesis.firms.back().id;
  }
}

void enlarge_scenario(Scenario& scenario) {
  scenario.gateway_count = 100;
  scenario.config.engine_count = 32;
  scenario.primary_login_count = 200;
  scenario.config.replication.checkpoint_interval_bytes *= 16;
  scenario.fault_phase_duration = std::min<Duration>(scenario.fault_phase_duration, 1s);
  scenario.request_interval *= 4;
  scenario.fault_interval /= 4;
  scenario.admin_interval /= 4;
}

}  // namespace

Scenario draw_scenario(Random& random, bool is_large, RuleVersion rule_version) {
  Scenario scenario;
  scenario.genesis.rule_version = rule_version;
  scenario.gateway_count = random.draw_value({1, 2, 2, 3, 4});
  scenario.config.engine_count = random.draw_value({1, 2, 2, 3});
  scenario.primary_login_count = random.draw_between(1, 4);
  scenario.config.mtu = random.draw_value({1280, 1500, 9000, 32'768});
  scenario.typical_balance = random.draw_value({1, 3, 10}) * kMaxOrderQuantity * kMidPrice;
  scenario.may_exceed_failure_model = random.draw_chance(0.08);
  draw_replication_config(random, scenario.config);
  draw_stream_config(random, scenario.config.stream);
  draw_gateway_config(random, scenario.config.gateway);
  draw_timing(random, scenario);
  scenario.has_auctions = random.draw_chance(0.25);
  if (is_large) {
    enlarge_scenario(scenario);
  }
  draw_genesis(random, scenario);
  draw_risk_settings(random, scenario.genesis);
  Random copy{random};  // It leaves the later draws as they are.
  scenario.page_size = copy.draw_chance(0.5) ? 1 : BookJobs::kPageSize;
  scenario.has_breaks = copy.draw_chance(0.3);
  scenario.has_engine_sets = copy.draw_chance(0.25) && scenario.config.engine_count > 1;
  // Under kRelease040, a kill behind a halted auction executes canceled orders.
  scenario.has_long_auctions =
      copy.draw_chance(0.5) && scenario.has_auctions && rule_version >= RuleVersion::kRelease041;
  scenario.auction_unit_count = Auctioneer::kUnitsPerEntry;
  if (scenario.has_long_auctions) {
    scenario.auction_unit_count = copy.draw_value({1, 1, 2, 5});
    scenario.page_size = copy.draw_value({1U, 1U, 2U, 3U, BookJobs::kPageSize});
  }
  scenario.config.gateway_count = scenario.gateway_count;
  scenario.config.account_service_count = scenario.gateway_count >= 4 ? 4 : 2;
  return scenario;
}

Instrument make_instrument(std::size_t index, std::size_t engine_count) {
  constexpr Price kUpperBand{kMidPrice + 8 * kTickSize};
  return {.symbol = pad_text<Symbol>(fmt::format("SYM{}", index)).value(),
          .id = static_cast<InstrumentId>(index),
          .engine_id = static_cast<EngineId>(index % engine_count),
          .tick_size = Price{kTickSize},
          .lower_band = Price{kMidPrice - 8 * kTickSize},
          .upper_band = kUpperBand,
          .highest_upper_band = kUpperBand};
}

Credential make_credential(const ClusterConfig& config, std::size_t index,
                           bool cancel_on_disconnect) {
  const Username username = pad_text<Username>(fmt::format("U{}", index)).value();
  return {.username = username,
          .cancel_on_disconnect = cancel_on_disconnect,
          .password_hash = hash_password(config.password_key, username, kPassword)};
}

std::string format_scenario(const Scenario& scenario) {
  constexpr std::array kFanoutNames{"multicast", "unicast", "partitioned"};
  const ClusterConfig& config = scenario.config;
  return fmt::format(
      "{} gateways, {} engines, {} accounts, {}, {}, mtu {}, round trip {} us, "
      "retention_event_count {}, journal_retention_bytes {}, checkpoint_interval_bytes {}",
      scenario.gateway_count, config.engine_count, scenario.genesis.accounts.size(),
      config.replication.durability == Durability::kFsync ? "fsync" : "replicated",
      kFanoutNames.at(to_underlying(config.stream.fanout)), config.mtu,
      2 * scenario.network_delay / 1us, config.stream.retention_event_count,
      config.stream.journal_retention_bytes, config.replication.checkpoint_interval_bytes);
}

}  // namespace kestrel::simulation
