#pragma once

#include <map>

#include "admin/api/call.h"
#include "config/reference_csv.h"

namespace kestrel::admin {

/// The batch of an `account import`, and the cell from which each request comes.
class ImportPlan {
 public:
  /// Fails if the file as a whole is invalid. The plan of a repeat is not checked against the
  /// state, which may have changed since the import applied.
  [[nodiscard]] static ApiResult<std::shared_ptr<ImportPlan>> create(Call& call,
                                                                     const SecretKey& password_key,
                                                                     bool is_repeat);

  [[nodiscard]] const std::vector<AdminRequest>& get_batch() const { return batch_; }
  /// Makes the sequencer refuse the batch, and store that as the outcome of the request id.
  void add_invalid_request() {
    batch_.push_back({.import_mode = mode_, .removal = Removal::kRemove});
  }
  [[nodiscard]] bool has_logins() const { return !logins_.empty(); }
  [[nodiscard]] std::string format_location(std::size_t request_index) const;

  /// A Submission::ResultHandler. An error has a line for each invalid row.
  [[nodiscard]] ApiResult<Json> apply_findings(ApiResult<Json> result,
                                               std::span<const ImportFinding> findings) const;
  /// Adds the passwords of the logins that this request id has created, unless they were reset.
  [[nodiscard]] ApiResult<> add_passwords(Call& call, Json& result) const;

 private:
  struct Cell {
    std::uint64_t row_number = 0;
    const char* column_name = "";
  };

  /// A firm's or login's setting, which several rows can give.
  template <typename Value>
  struct SharedSetting {
    std::uint64_t row_number = 0;  // Of the first that has a value, or else that has the name.
    std::optional<Value> value;
  };

  ImportPlan(const Call& call, const SecretKey& password_key);

  [[nodiscard]] ApiResult<> read_rows(const Call& call);
  [[nodiscard]] ApiResult<> check_against_state(Call& call);
  void add_firms();
  void add_account(const AccountRow& row);
  void add_logins(const Call& call);
  void add_request(Cell cell, const StreamEvent& event, std::uint8_t kept_mask = 0);
  void add_error(Cell cell, std::string_view message);
  template <typename Value>
  void merge_setting(SharedSetting<Value>& setting, const std::optional<Value>& value, Cell cell);
  [[nodiscard]] std::string format_cell(Cell cell) const;
  [[nodiscard]] Json summarize_changes(std::span<const ImportFinding> findings) const;

  std::string file_name_;
  SecretKey password_key_;
  ImportMode mode_;
  bool is_dry_run_;
  std::vector<AccountRow> rows_;
  std::vector<std::string> ignored_headers_;
  std::map<std::uint64_t, ApiError> errors_;  // The first of each row.
  std::map<FirmName, SharedSetting<Money>> firms_;
  std::map<Username, SharedSetting<bool>> logins_;
  std::vector<AdminRequest> batch_;
  std::vector<Cell> cells_;  // Parallel to `batch_`, without an added invalid request.
};

}  // namespace kestrel::admin
