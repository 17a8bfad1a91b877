#include "config/credentials.h"

#include <fmt/format.h>

#include <charconv>

#include "config/csv_reader.h"
#include "config/whole_file.h"

namespace kestrel {
namespace {

enum Column : std::uint8_t { kUsername, kPassword, kAccountIds };
constexpr std::array<CsvColumn, 3> kColumns{{{"username"}, {"password"}, {"account_ids"}}};

template <typename Text>
Result<> read_text(const CsvRow& row, Column column, Text& text) {
  const auto padded_text = pad_text<Text>(row.get_text(column));
  if (!padded_text || row.is_empty(column)) {
    return row.make_cell_error(column, fmt::format("expected 1 to {} characters", text.size()));
  }
  text = *padded_text;
  return {};
}

Result<> read_account_ids(const CsvRow& row, std::vector<AccountId>& account_ids) {
  std::string_view text = row.get_text(kAccountIds);
  do {
    std::uint32_t id = 0;
    const auto [id_end, status] = std::from_chars(text.begin(), text.end(), id);
    if (status != std::errc{} || account_ids.size() == kMaxAccountsPerLogin) {
      return row.make_cell_error(
          kAccountIds,
          fmt::format("expected 1 to {} account ids separated by spaces", kMaxAccountsPerLogin));
    }
    account_ids.push_back(AccountId{id});
    text.remove_prefix(std::min(text.find_first_not_of(' ', id_end - text.begin()), text.size()));
  } while (!text.empty());
  return {};
}

}  // namespace

Result<std::vector<ClientCredential>> load_credentials(const std::filesystem::path& path) {
  std::vector<ClientCredential> credentials;
  const auto read_row = [&](const CsvRow& row) -> Result<> {
    ClientCredential& credential = credentials.emplace_back();
    KESTREL_RETURN_IF_ERROR(read_text(row, kUsername, credential.username));
    KESTREL_RETURN_IF_ERROR(read_text(row, kPassword, credential.password));
    return read_account_ids(row, credential.account_ids);
  };
  KESTREL_RETURN_IF_ERROR(read_csv(path, kColumns, read_row));
  return credentials;
}

Result<> write_credentials(const std::filesystem::path& path,
                           std::span<const ClientCredential> credentials) {
  std::string text = "username,password,account_ids\n";
  for (const ClientCredential& credential : credentials) {
    text += fmt::format("{},{},{}\n", trim_text(credential.username),
                        trim_text(credential.password), fmt::join(credential.account_ids, " "));
  }
  return replace_whole_file(path, text, kPrivateFileMode);
}

}  // namespace kestrel
