#include "config/genesis_file.h"

#include <xxhash.h>

#include "config/whole_file.h"
#include "core/bytes.h"

namespace kestrel {
namespace {

// The file is a FileHeader, a BodyHeader, the completed requests, the instruments, the accounts
// and the logins. The ids that an account or login record counts follow that record.

constexpr std::array<char, 8> kMagic{'K', 'E', 'S', 'T', 'G', 'E', 'N', '\n'};
constexpr std::uint64_t kFormatVersion = 3;

struct FileHeader {
  std::array<char, 8> magic;
  std::uint64_t version;
  std::uint64_t body_checksum;  // XXH3.
};

struct BodyHeader {
  std::uint32_t generation;
  std::uint32_t instrument_count;
  std::uint32_t account_count;
  std::uint32_t login_count;
  MarketState market;
  std::uint32_t request_count;
  std::uint32_t filter_word_count;
};

struct AccountRecord {
  Money balance;
  Money filled;
  AccountLimits limits;
  AccountId id;
  std::uint16_t restricted_instrument_count;
  std::uint16_t is_killed;
};

struct LoginRecord {
  Credential credential;
  std::uint32_t account_count;
};

static_assert(sizeof(Instrument) == 28 && sizeof(AccountRecord) == 48 &&
                  sizeof(LoginRecord) == 44 && sizeof(CompletedRequest) == 40,
              "a new record layout needs a new kFormatVersion");

void append_raw(std::string& output, Bytes bytes) {
  output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

std::string encode_body(const Genesis& genesis) {
  std::string body;
  body.reserve(genesis.accounts.size() * sizeof(AccountRecord) +
               genesis.logins.size() * 2 * sizeof(LoginRecord));
  append_raw(body, to_bytes(BodyHeader{
                       genesis.generation, static_cast<std::uint32_t>(genesis.instruments.size()),
                       static_cast<std::uint32_t>(genesis.accounts.size()),
                       static_cast<std::uint32_t>(genesis.logins.size()), genesis.market,
                       static_cast<std::uint32_t>(genesis.completed_requests.size()),
                       static_cast<std::uint32_t>(genesis.expired_transfer_filter.size())}));
  append_raw(body, std::as_bytes(std::span{genesis.completed_requests}));
  append_raw(body, std::as_bytes(std::span{genesis.expired_transfer_filter}));
  append_raw(body, std::as_bytes(std::span{genesis.instruments}));
  for (const GenesisAccount& account : genesis.accounts) {
    const auto id_count = static_cast<std::uint16_t>(account.restricted_instruments.size());
    append_raw(body, to_bytes(AccountRecord{account.balance, account.filled, account.limits,
                                            account.id, id_count, account.is_killed}));
    append_raw(body, std::as_bytes(std::span{account.restricted_instruments}));
  }
  for (const Login& login : genesis.logins) {
    const auto id_count = static_cast<std::uint32_t>(login.account_ids.size());
    append_raw(body, to_bytes(LoginRecord{login.credential, id_count}));
    append_raw(body, std::as_bytes(std::span{login.account_ids}));
  }
  return body;
}

template <WireValue Element>
bool consume_elements(Bytes& bytes, std::size_t count, std::vector<Element>& elements) {
  if (bytes.size() / sizeof(Element) < count) {
    return false;
  }
  elements.reserve(count);
  while (elements.size() < count) {
    elements.push_back(*consume_value<Element>(bytes));
  }
  return true;
}

bool consume_account(Bytes& bytes, GenesisAccount& account) {
  const auto record = consume_value<AccountRecord>(bytes);
  if (!record) {
    return false;
  }
  account = {record->id, record->balance, record->filled, record->limits, record->is_killed != 0};
  return consume_elements(bytes, record->restricted_instrument_count,
                          account.restricted_instruments);
}

bool consume_login(Bytes& bytes, Login& login) {
  const auto record = consume_value<LoginRecord>(bytes);
  if (!record) {
    return false;
  }
  login.credential = record->credential;
  return consume_elements(bytes, record->account_count, login.account_ids);
}

bool decode_body(Bytes bytes, Genesis& genesis) {
  const auto header = consume_value<BodyHeader>(bytes);
  if (!header || !consume_elements(bytes, header->request_count, genesis.completed_requests) ||
      !consume_elements(bytes, header->filter_word_count, genesis.expired_transfer_filter) ||
      !consume_elements(bytes, header->instrument_count, genesis.instruments) ||
      header->account_count > bytes.size() / sizeof(AccountRecord) ||
      header->login_count > bytes.size() / sizeof(LoginRecord)) {
    return false;
  }
  genesis.generation = header->generation;
  genesis.market = header->market;
  genesis.accounts.resize(header->account_count);
  genesis.logins.resize(header->login_count);
  bool is_valid = true;
  for (GenesisAccount& account : genesis.accounts) {
    is_valid = is_valid && consume_account(bytes, account);
  }
  for (Login& login : genesis.logins) {
    is_valid = is_valid && consume_login(bytes, login);
  }
  return is_valid && bytes.empty();
}

}  // namespace

Result<Genesis> load_genesis(const std::filesystem::path& path) {
  const auto contents = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(contents);
  Bytes bytes = std::as_bytes(std::span{*contents});
  const auto header = consume_value<FileHeader>(bytes);
  if (!header || header->magic != kMagic) {
    return make_error("{} is not a genesis file", path.string());
  }
  if (header->version != kFormatVersion) {
    return make_error("{} has format version {}, but this program reads version {}", path.string(),
                      header->version, kFormatVersion);
  }
  if (header->body_checksum != XXH3_64bits(bytes.data(), bytes.size())) {
    return make_error("{} has a wrong checksum; copy it again from another host", path.string());
  }
  Genesis genesis;
  if (!decode_body(bytes, genesis)) {
    return make_error("{}: the record counts do not match the file size", path.string());
  }
  return genesis;
}

Result<> write_genesis(const std::filesystem::path& path, const Genesis& genesis) {
  const std::string body = encode_body(genesis);
  std::string contents;
  append_raw(contents,
             to_bytes(FileHeader{kMagic, kFormatVersion, XXH3_64bits(body.data(), body.size())}));
  return replace_whole_file(path, contents + body, kPrivateFileMode);
}

std::uint64_t compute_fingerprint(const Genesis& genesis, std::size_t engine_count) {
  const std::string body = encode_body(genesis);
  return XXH3_64bits_withSeed(body.data(), body.size(), engine_count);
}

}  // namespace kestrel
