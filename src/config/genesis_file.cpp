#include "config/genesis_file.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>

#include "config/whole_file.h"
#include "core/bytes.h"

namespace kestrel {
namespace {

// The file is a FileHeader, a BodyHeader, the firms, the earlier generations' last sequences, the
// completed requests, the filter, the instruments, the accounts and the logins. The ids that an
// account or login record counts follow that record. Version 3 has neither of the first two arrays,
// and shorter records. Version 5 appends a TotalsHeader, the execution totals and the empty
// ancestor generations. Version 6 appends the day's start time, and version 7 a count and the
// reference events. Version 8 appends the rule version, a flag, and the last trades and the owners,
// each after a count. A genesis is written in the oldest version from 4 that holds it, so that its
// fingerprint stays the same.

constexpr std::array<char, 8> kMagic{'K', 'E', 'S', 'T', 'G', 'E', 'N', '\n'};
constexpr std::uint64_t kFormatVersion = 8;
constexpr std::uint64_t kUnversionedRulesFormatVersion = 7;
constexpr std::uint64_t kEventlessFormatVersion = 6;
constexpr std::uint64_t kUntimedFormatVersion = 5;
constexpr std::uint64_t kUncountedFormatVersion = 4;
constexpr std::uint64_t kOldestFormatVersion = 3;

struct FileHeader {
  std::array<char, 8> magic;
  std::uint64_t version;
  std::uint64_t body_checksum;  // XXH3.
};

// Each record's kVersion3Size is the size of the prefix that version 3 has.

struct BodyHeader {
  static constexpr std::size_t kVersion3Size = 32;

  std::uint32_t generation = 0;
  std::uint32_t instrument_count = 0;
  std::uint32_t account_count = 0;
  std::uint32_t login_count = 0;
  std::uint32_t day_number = 0;
  MarketPhase phase{};
  std::uint32_t request_count = 0;
  std::uint32_t filter_word_count = 0;
  std::uint64_t id = 0;
  Sequence day_start_sequence{};
  std::uint16_t firm_count = 0;
  std::uint16_t previous_generation_count = 0;
  CyclicHour unnamed_start_hour{};
  std::uint16_t engine_count = 0;
};

struct AccountRecord {
  static constexpr std::size_t kVersion3Size = 48;

  Money balance;
  Money filled;
  AccountLimits limits;
  AccountId id{};
  std::uint16_t restricted_instrument_count = 0;
  std::uint16_t is_killed = 0;
  Money net_filled;
  FirmId firm_id = kDefaultFirm;
  Flag is_closed = false;
  Flag is_killed_by_firm = false;
  OrderId highest_order_id{};
};

struct LoginRecord {
  static constexpr std::size_t kVersion3Size = 44;

  Credential credential;
  std::uint32_t account_count = 0;
  FirmId firm_id = kDefaultFirm;
  Flag has_creation_generation = false;
  std::uint8_t creation_generation = 0;
};

struct TotalsHeader {
  std::uint16_t first_counted_generation = 0;
  std::uint16_t empty_ancestor_count = 0;
  std::uint32_t total_count = 0;
};

static_assert(sizeof(ExecutionTotal) == 32 && sizeof(Instrument) == 28 && sizeof(Firm) == 32 &&
                  sizeof(AccountRecord) == 64 && sizeof(LoginRecord) == 48 &&
                  sizeof(CompletedRequest) == 48,
              "a new record layout needs a new kFormatVersion");

void append_raw(std::string& output, Bytes bytes) {
  output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

std::uint32_t get_count(const auto& elements) {
  return static_cast<std::uint32_t>(elements.size());
}

std::uint64_t select_format_version(const Genesis& genesis) {
  if (genesis.rule_version > RuleVersion::kRelease040) {
    return kFormatVersion;
  }
  if (!genesis.reference_events.empty()) {
    return kUnversionedRulesFormatVersion;
  }
  if (genesis.day_start_time != WallTime{}) {
    return kEventlessFormatVersion;
  }
  return genesis.first_counted_generation ? kUntimedFormatVersion : kUncountedFormatVersion;
}

std::string encode_body(const Genesis& genesis, std::uint64_t id) {
  std::string body;
  body.reserve(genesis.accounts.size() * sizeof(AccountRecord) +
               genesis.logins.size() * 2 * sizeof(LoginRecord));
  append_raw(body,
             to_bytes(BodyHeader{.generation = genesis.generation,
                                 .instrument_count = get_count(genesis.instruments),
                                 .account_count = get_count(genesis.accounts),
                                 .login_count = get_count(genesis.logins),
                                 .day_number = genesis.market.day_number,
                                 .phase = genesis.market.phase,
                                 .request_count = get_count(genesis.completed_requests),
                                 .filter_word_count = get_count(genesis.expired_transfer_filter),
                                 .id = id,
                                 .day_start_sequence = genesis.day_start_sequence,
                                 .firm_count = static_cast<std::uint16_t>(genesis.firms.size()),
                                 .previous_generation_count = static_cast<std::uint16_t>(
                                     genesis.previous_last_sequences.size()),
                                 .unnamed_start_hour = genesis.market.unnamed_start_hour,
                                 .engine_count = genesis.engine_count}));
  append_raw(body, std::as_bytes(std::span{genesis.firms}));
  append_raw(body, std::as_bytes(std::span{genesis.previous_last_sequences}));
  append_raw(body, std::as_bytes(std::span{genesis.completed_requests}));
  append_raw(body, std::as_bytes(std::span{genesis.expired_transfer_filter}));
  append_raw(body, std::as_bytes(std::span{genesis.instruments}));
  for (const GenesisAccount& account : genesis.accounts) {
    const auto id_count = static_cast<std::uint16_t>(account.restricted_instruments.size());
    append_raw(body, to_bytes(AccountRecord{account.balance, account.filled, account.limits,
                                            account.id, id_count, account.is_killed,
                                            account.net_filled, account.firm_id, account.is_closed,
                                            account.is_killed_by_firm, account.highest_order_id}));
    append_raw(body, std::as_bytes(std::span{account.restricted_instruments}));
  }
  for (const Login& login : genesis.logins) {
    append_raw(body, to_bytes(LoginRecord{login.credential, get_count(login.account_ids),
                                          login.firm_id, login.creation_generation.has_value(),
                                          login.creation_generation.value_or(0)}));
    append_raw(body, std::as_bytes(std::span{login.account_ids}));
  }
  if (genesis.first_counted_generation) {
    const auto ancestor_count =
        static_cast<std::uint16_t>(genesis.empty_ancestor_generations.size());
    append_raw(body, to_bytes(TotalsHeader{*genesis.first_counted_generation, ancestor_count,
                                           get_count(genesis.execution_totals)}));
    append_raw(body, std::as_bytes(std::span{genesis.execution_totals}));
    append_raw(body, std::as_bytes(std::span{genesis.empty_ancestor_generations}));
  }
  const std::uint64_t version = select_format_version(genesis);
  if (version > kUntimedFormatVersion) {
    append_raw(body, to_bytes(genesis.day_start_time));
  }
  if (version > kEventlessFormatVersion) {
    append_raw(body, to_bytes(get_count(genesis.reference_events)));
    append_raw(body, std::as_bytes(std::span{genesis.reference_events}));
  }
  if (version > kUnversionedRulesFormatVersion) {
    append_raw(body, to_bytes(genesis.rule_version));
    append_raw(body, to_bytes(genesis.is_day_of_earlier_rules));
    append_raw(body, to_bytes(get_count(genesis.last_trades)));
    append_raw(body, std::as_bytes(std::span{genesis.last_trades}));
    append_raw(body, to_bytes(get_count(genesis.owners)));
    append_raw(body, std::as_bytes(std::span{genesis.owners}));
  }
  return body;
}

std::uint64_t compute_hash(Bytes body, std::uint64_t seed) {
  return XXH3_64bits_withSeed(body.data(), body.size(), seed);
}

std::uint64_t compute_content_hash(const Genesis& genesis, std::uint64_t seed) {
  const std::string body = encode_body(genesis, 0);
  return compute_hash(std::as_bytes(std::span{body}), seed);
}

/// Each method returns false if the input ends too early.
class BodyDecoder {
 public:
  BodyDecoder(Bytes body, std::uint64_t version)
      : bytes_{body},
        is_version_3_{version == 3},
        has_totals_{version > kUncountedFormatVersion},
        has_day_start_time_{version > kUntimedFormatVersion},
        has_events_{version > kEventlessFormatVersion},
        has_rule_version_{version > kUnversionedRulesFormatVersion} {}

  bool decode_body(Genesis& genesis) {
    BodyHeader header;
    if (!consume_record(header)) {
      return false;
    }
    genesis.generation = header.generation;
    genesis.market = {header.day_number, header.phase, header.unnamed_start_hour};
    genesis.engine_count = header.engine_count;
    genesis.id = header.id;
    genesis.rule_version = RuleVersion::kRelease040;
    genesis.day_start_sequence = header.day_start_sequence;
    return (is_version_3_ || consume_elements(header.firm_count, genesis.firms)) &&
           consume_elements(header.previous_generation_count, genesis.previous_last_sequences) &&
           consume_requests(header.request_count, genesis.completed_requests) &&
           consume_elements(header.filter_word_count, genesis.expired_transfer_filter) &&
           consume_elements(header.instrument_count, genesis.instruments) &&
           consume_elements(header.account_count, genesis.accounts) &&
           consume_elements(header.login_count, genesis.logins) && consume_totals(genesis) &&
           (!has_day_start_time_ || consume_element(genesis.day_start_time)) &&
           (!has_events_ || consume_list(genesis.reference_events)) &&
           (!has_rule_version_ ||
            (consume_element(genesis.rule_version) &&
             consume_element(genesis.is_day_of_earlier_rules) &&
             consume_list(genesis.last_trades) && consume_list(genesis.owners))) &&
           bytes_.empty();
  }

 private:
  bool consume_prefix(auto& value, std::size_t size) {
    if (bytes_.size() < size) {
      return false;
    }
    std::ranges::copy(bytes_.first(size), std::as_writable_bytes(std::span{&value, 1}).begin());
    bytes_ = bytes_.subspan(size);
    return true;
  }

  template <WireValue Record>
  bool consume_record(Record& record) {
    return consume_prefix(record, is_version_3_ ? Record::kVersion3Size : sizeof(Record));
  }

  bool consume_element(WireValue auto& value) { return consume_prefix(value, sizeof(value)); }

  bool consume_element(GenesisAccount& account) {
    AccountRecord record;
    if (!consume_record(record)) {
      return false;
    }
    account = {
        record.id, record.balance,    record.filled,  record.limits,    record.is_killed != 0,
        {},        record.net_filled, record.firm_id, record.is_closed, record.is_killed_by_firm};
    account.highest_order_id = record.highest_order_id;
    return consume_elements(record.restricted_instrument_count, account.restricted_instruments);
  }

  bool consume_element(Login& login) {
    LoginRecord record;
    if (!consume_record(record)) {
      return false;
    }
    login = {.credential = record.credential, .firm_id = record.firm_id};
    if (record.has_creation_generation) {
      login.creation_generation = record.creation_generation;
    }
    return consume_elements(record.account_count, login.account_ids);
  }

  template <typename Element>
  bool consume_elements(std::size_t count, std::vector<Element>& elements) {
    elements.clear();
    while (elements.size() < count) {
      if (!consume_element(elements.emplace_back())) {
        return false;
      }
    }
    return true;
  }

  bool consume_requests(std::size_t count, std::vector<CompletedRequest>& requests) {
    if (!is_version_3_) {
      return consume_elements(count, requests);
    }
    std::vector<V1CompletedRequest> stored_requests;
    const bool is_complete = consume_elements(count, stored_requests);
    std::ranges::transform(stored_requests, std::back_inserter(requests),
                           &V1CompletedRequest::convert_request);
    return is_complete;
  }

  bool consume_totals(Genesis& genesis) {
    genesis.first_counted_generation.reset();
    TotalsHeader header;
    if (!has_totals_ || !consume_element(header)) {
      return !has_totals_;
    }
    genesis.first_counted_generation = header.first_counted_generation;
    return consume_elements(header.total_count, genesis.execution_totals) &&
           consume_elements(header.empty_ancestor_count, genesis.empty_ancestor_generations);
  }

  bool consume_list(auto& elements) {
    std::uint32_t count = 0;
    return consume_element(count) && consume_elements(count, elements);
  }

  Bytes bytes_;
  bool is_version_3_;
  bool has_totals_;
  bool has_day_start_time_;
  bool has_events_;
  bool has_rule_version_;
};

struct GenesisFile {
  Genesis genesis;
  std::uint64_t version = 0;
};

Result<GenesisFile> read_genesis_file(const std::filesystem::path& path, std::size_t engine_count) {
  const auto contents = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(contents);
  Bytes bytes = std::as_bytes(std::span{*contents});
  const auto header = consume_value<FileHeader>(bytes);
  if (!header || header->magic != kMagic) {
    return make_error("{} is not a genesis file", path.string());
  }
  if (header->version < kOldestFormatVersion || header->version > kFormatVersion) {
    return make_error("{} has format version {}, but this program reads versions {} to {}",
                      path.string(), header->version, kOldestFormatVersion, kFormatVersion);
  }
  if (header->body_checksum != XXH3_64bits(bytes.data(), bytes.size())) {
    return make_error("{} has a wrong checksum; copy it again from another host", path.string());
  }
  GenesisFile file{.version = header->version};
  if (!BodyDecoder{bytes, file.version}.decode_body(file.genesis)) {
    return make_error("{}: the record counts do not match the file size", path.string());
  }
  if (file.genesis.rule_version > get_newest_rule_version()) {
    return make_error("{} has rule version {}, but this release supports only up to {}",
                      path.string(), file.genesis.rule_version, get_newest_rule_version());
  }
  if (file.version == 3) {
    file.genesis.engine_count = static_cast<std::uint8_t>(engine_count);
    file.genesis.id = compute_hash(bytes, engine_count);
  }
  if (engine_count < file.genesis.engine_count) {
    return make_error("the config has {} engines, but {} has {}; restore the removed engines",
                      engine_count, path.string(), file.genesis.engine_count);
  }
  return file;
}

}  // namespace

Result<Genesis> load_genesis(const std::filesystem::path& path, std::size_t engine_count) {
  return read_genesis_file(path, engine_count).map([](GenesisFile file) {
    return std::move(file.genesis);
  });
}

Result<Genesis> load_genesis(const Deployment& deployment) {
  return load_genesis(deployment.genesis_path, deployment.cluster.engine_count);
}

bool is_genesis_upgraded(const std::filesystem::path& path) {
  const auto header = read_file_range(path, 0, sizeof(FileHeader));
  return header && load_value<FileHeader>(std::as_bytes(std::span{*header})).version >=
                       kUncountedFormatVersion;
}

Result<> upgrade_genesis(const Deployment& deployment) {
  const auto file = read_genesis_file(deployment.genesis_path, deployment.cluster.engine_count);
  KESTREL_RETURN_IF_ERROR(file);
  if (file->version >= kUncountedFormatVersion) {
    return {};
  }
  return write_genesis(deployment.genesis_path, file->genesis);
}

Result<> write_genesis(const std::filesystem::path& path, const Genesis& genesis) {
  const std::string body =
      encode_body(genesis, genesis.id != 0 ? genesis.id : compute_content_hash(genesis, 0));
  const std::uint64_t version = select_format_version(genesis);
  std::string contents;
  append_raw(contents,
             to_bytes(FileHeader{kMagic, version, XXH3_64bits(body.data(), body.size())}));
  return replace_whole_file(path, contents + body, kPrivateFileMode);
}

std::uint64_t compute_genesis_id(const Genesis& genesis, const SecretKey& identity_key) {
  return compute_hash(to_bytes(identity_key), compute_content_hash(genesis, 0));
}

bool is_foreign_genesis(const Genesis& genesis, const SecretKey& identity_key) {
  return select_format_version(genesis) > kUncountedFormatVersion &&
         genesis.id != compute_content_hash(genesis, 0) &&
         genesis.id != compute_genesis_id(genesis, identity_key);
}

std::uint64_t compute_fingerprint(const Genesis& genesis) {
  return compute_content_hash(genesis, genesis.engine_count);
}

}  // namespace kestrel
