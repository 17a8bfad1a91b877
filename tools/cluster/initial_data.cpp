#include "cluster/initial_data.h"

#include "config/reference_csv.h"
#include "core/password.h"

namespace kestrel {
namespace {

constexpr Money kGeneratedBalance{1'000'000 * kUnitsPerCurrency};
constexpr Price kGeneratedTickSize{kUnitsPerCurrency / 100};
constexpr Price kGeneratedReferencePrice{100 * kUnitsPerCurrency};
constexpr std::size_t kMaxAccountsPerBroker = 250;
constexpr std::size_t kMinBrokerCount = 4;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

Result<std::vector<GenesisAccount>> build_accounts(const Profile& profile,
                                                   const ClusterOptions& options) {
  if (!options.accounts_path.empty()) {
    return load_accounts(options.accounts_path);
  }
  if (!options.accounts.empty()) {
    return options.accounts;
  }
  std::vector<GenesisAccount> accounts;
  for (std::uint32_t id = 1; id <= profile.account_count; ++id) {
    accounts.push_back({.id = AccountId{id}, .balance = kGeneratedBalance});
  }
  return accounts;
}

Result<std::vector<InstrumentListing>> build_instruments(const Profile& profile,
                                                         const ClusterOptions& options) {
  if (!options.instruments_path.empty()) {
    return load_instruments(options.instruments_path, profile.engine_count);
  }
  std::vector<InstrumentListing> instruments;
  instruments.reserve(options.instruments.size());
  for (const Instrument& instrument : options.instruments) {
    instruments.push_back({instrument});
  }
  if (!instruments.empty()) {
    return instruments;
  }
  for (std::size_t index = 0; index < profile.instrument_count; ++index) {
    const Symbol symbol = *pad_text<Symbol>(fmt::format("SYM{:03}", index));
    instruments.push_back(
        {make_banded_instrument(symbol, kGeneratedTickSize, kGeneratedReferencePrice)});
    instruments[index].id = static_cast<InstrumentId>(index);
    instruments[index].engine_id = static_cast<EngineId>(index % profile.engine_count);
  }
  return instruments;
}

ClientCredential generate_credential(char prefix, std::size_t number) {
  return {*pad_text<Username>(fmt::format("{}{:05}", prefix, number)), generate_password()};
}

/// A multiple of the gateway count, so that all gateways get equally many sessions.
std::size_t count_brokers(const Profile& profile, std::size_t account_count) {
  const std::size_t min_count =
      std::max(kMinBrokerCount, divide_rounding_up(account_count, kMaxAccountsPerBroker));
  return std::min(divide_rounding_up(min_count, profile.gateway_count) * profile.gateway_count,
                  account_count);
}

std::vector<ClientCredential> generate_credentials(const std::vector<GenesisAccount>& accounts,
                                                   std::size_t broker_count) {
  // A username holds only five digits, so the prefix encodes the sixth.
  constexpr std::string_view kUserPrefixes = "UVWXYZPQRS";
  constexpr std::size_t kUsersPerPrefix = 100'000;
  static_assert(kMaxGenesisAccountCount < kUserPrefixes.size() * kUsersPerPrefix);

  std::vector<ClientCredential> credentials;
  for (std::size_t number = 1; number <= accounts.size(); ++number) {
    credentials.push_back(
        generate_credential(kUserPrefixes.at(number / kUsersPerPrefix), number % kUsersPerPrefix));
    credentials.back().account_ids = {accounts[number - 1].id};
  }
  for (std::size_t number = 1; number <= broker_count; ++number) {
    ClientCredential& broker = credentials.emplace_back(generate_credential('B', number));
    for (std::size_t index = number - 1; index < accounts.size(); index += broker_count) {
      broker.account_ids.push_back(accounts[index].id);
    }
  }
  return credentials;
}

}  // namespace

Result<InitialData> build_initial_data(const Profile& profile, const ClusterOptions& options,
                                       const SecretKey& password_key) {
  auto accounts = build_accounts(profile, options);
  KESTREL_RETURN_IF_ERROR(accounts);
  auto instruments = build_instruments(profile, options);
  KESTREL_RETURN_IF_ERROR(instruments);

  InitialData data;
  const std::size_t broker_count =
      options.has_test_accounts() ? count_brokers(profile, accounts->size()) : 0;
  data.credentials = generate_credentials(*accounts, broker_count);
  data.genesis.accounts = std::move(*accounts);
  data.genesis.instruments.assign(instruments->begin(), instruments->end());
  for (const InstrumentListing& listing : *instruments) {
    data.genesis.last_trades.push_back({.price = listing.reference_price});
  }
  data.genesis.engine_count = static_cast<std::uint8_t>(profile.engine_count);
  for (const auto& [username, password, account_ids] : data.credentials) {
    const Credential credential{.username = username,
                                .password_hash = hash_password(password_key, username, password)};
    data.genesis.logins.push_back({credential, account_ids});
  }
  return data;
}

}  // namespace kestrel
