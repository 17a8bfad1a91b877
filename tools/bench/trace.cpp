#include "bench/trace.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/request_tag.h"
#include "config/csv_reader.h"
#include "config/whole_file.h"

namespace kestrel::bench {
namespace {

enum Column : std::uint8_t {
  kTime,
  kAccountId,
  kAction,
  kOrderId,
  kSymbol,
  kSide,
  kPrice,
  kQuantity,
  kTimeInForce,
  kOriginalOrderId,
};

constexpr std::array<CsvColumn, 10> kColumns{{{"time_us"},
                                              {"account_id"},
                                              {"action"},
                                              {"order_id"},
                                              {"symbol"},
                                              {"side"},
                                              {"price"},
                                              {"quantity"},
                                              {"time_in_force"},
                                              {"original_order_id", false}}};
constexpr std::array<std::string_view, 3> kActionNames{"new", "cancel", "replace"};
constexpr std::array<std::string_view, 2> kSideNames{"buy", "sell"};
constexpr std::array<std::string_view, 2> kTimeInForceNames{"day", "ioc"};
constexpr std::uint64_t kProgressRowCount = 2'000'000;

/// Converts a parsed cell to the type of `field`.
template <typename Field, typename Value>
Result<> assign_field(Field& field, const Result<Value>& cell) {
  return cell.map([&](Value value) { field = static_cast<Field>(value); });
}

Result<> parse_new_order(const CsvRow& row, ScheduledRequest& request) {
  const auto symbol = pad_text<Symbol>(row.get_text(kSymbol));
  if (!symbol || row.is_empty(kSymbol)) {
    return row.make_cell_error(kSymbol, "expected 1 to 8 characters");
  }
  request.symbol = *symbol;
  return row.parse_choice(kSide, kSideNames).map([&](std::size_t index) {
    request.side = index == 0 ? Side::kBuy : Side::kSell;
  });
}

/// Values that OUCH can carry are sent as they are, so that the gateway decides their validity.
Result<> parse_request(const CsvRow& row, ScheduledRequest& request) {
  KESTREL_RETURN_IF_ERROR(assign_field(request.action, row.parse_choice(kAction, kActionNames)));
  KESTREL_RETURN_IF_ERROR(
      assign_field(request.order_id, row.parse_integer(kOrderId, UINT32_MAX - 1)));
  if (request.action == Action::kCancel) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(assign_field(request.price, row.parse_price(kPrice)));
  KESTREL_RETURN_IF_ERROR(assign_field(request.quantity, row.parse_integer(kQuantity, UINT32_MAX)));
  if (!row.is_empty(kTimeInForce)) {
    const auto index = row.parse_choice(kTimeInForce, kTimeInForceNames);
    KESTREL_RETURN_IF_ERROR(index);
    request.time_in_force = *index == 0 ? TimeInForce::kDay : TimeInForce::kImmediateOrCancel;
  }
  if (request.action == Action::kNew) {
    return parse_new_order(row, request);
  }
  return assign_field(request.original_order_id, row.parse_integer(kOriginalOrderId, UINT32_MAX));
}

/// Reads the requests that TraceConverter wrote.
class TraceSource final : public RequestSource {
 public:
  explicit TraceSource(FileStream file) : file_{std::move(file)} {
    std::ranges::generate(requests_, [this] { return read_request(); });
  }

  [[nodiscard]] RunTime get_next_time() const override { return peek_request(0).time; }
  ScheduledRequest take_request(const OrderView& orders) override {
    prefetch_orders(orders);
    return std::exchange(requests_[taken_count_++ % requests_.size()], read_request());
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 2;

  [[nodiscard]] const ScheduledRequest& peek_request(std::size_t distance) const {
    return requests_[(taken_count_ + distance) % requests_.size()];
  }

  /// Each step of a client's lookup is a cache miss, which would delay the sends of a wave.
  void prefetch_orders(const OrderView& orders) const {
    const auto prefetch_order = [&](std::size_t distance, LookupStep step) {
      const ScheduledRequest& request = peek_request(distance);
      if (request.time == kNever) {
        return;
      }
      if (request.action == Action::kCancel || step != LookupStep::kOrder) {
        orders.prefetch_order(request.account_slot, request.order_id, step);
      }
      if (request.action == Action::kReplace && step != LookupStep::kAccount) {
        orders.prefetch_order(request.account_slot, request.original_order_id, step);
      }
    };
    orders.prefetch_slot(peek_request(requests_.size() - 1).account_slot);
    prefetch_order(3 * kPrefetchDistance, LookupStep::kAccount);
    prefetch_order(2 * kPrefetchDistance, LookupStep::kOrderId);
    prefetch_order(kPrefetchDistance, LookupStep::kOrder);
  }

  ScheduledRequest read_request() {
    ScheduledRequest request;
    if (std::fread(&request, sizeof(request), 1, file_.get()) != 1) {
      KESTREL_ASSERT(std::feof(file_.get()) != 0, "cannot read a temporary file: errno {}", errno);
      request.time = kNever;
    }
    return request;
  }

  FileStream file_;
  std::array<ScheduledRequest, 8 * kPrefetchDistance> requests_;  // The next ones, as a ring.
  std::size_t taken_count_ = 0;
};

class TraceConverter {
 public:
  explicit TraceConverter(std::span<const GenesisAccount> accounts) {
    for (const GenesisAccount& account : accounts) {
      accounts_[account.id] = {};
    }
  }

  Result<> add_thread(std::span<const AccountId> account_ids) {
    std::FILE* file = files_.emplace_back(std::tmpfile(), std::fclose).get();
    if (file == nullptr) {
      return make_errno_error("cannot create a temporary file for the trace");
    }
    for (AccountSlot slot = 0; slot < account_ids.size(); ++slot) {
      accounts_[account_ids[slot]] = {.file = file, .slot = slot};
    }
    return {};
  }

  Result<> convert_row(const CsvRow& row) {
    if (row.get_row_number() % kProgressRowCount == 0) {
      fmt::print(stderr, "read {} trace rows\n", row.get_row_number());
    }
    AccountId account_id{};
    KESTREL_RETURN_IF_ERROR(assign_field(account_id, row.parse_integer(kAccountId, UINT32_MAX)));
    const auto entry = accounts_.find(account_id);
    if (entry == accounts_.end()) {
      return row.make_cell_error(kAccountId, "the cluster has no such account");
    }
    Account& account = entry->second;
    KESTREL_RETURN_IF_ERROR(advance_time(row));
    ScheduledRequest request{.time = last_time_, .account_slot = account.slot};
    KESTREL_RETURN_IF_ERROR(parse_request(row, request));
    if (request.action != Action::kCancel &&
        request.order_id <= std::exchange(account.last_order_id, request.order_id)) {
      return row.make_cell_error(kOrderId, "must be above 0 and the account's previous order_id");
    }
    request_count_ += account.file != nullptr ? 1 : 0;
    if (account.file != nullptr && std::fwrite(&request, sizeof(request), 1, account.file) != 1) {
      return make_write_error();
    }
    return {};
  }

  Result<Trace> finish_conversion() {
    Trace trace{.end_time = first_time_ ? last_time_ + 1us : RunTime{},
                .request_count = request_count_};
    for (FileStream& file : files_) {
      if (std::fseek(file.get(), 0, SEEK_SET) != 0) {  // Also flushes.
        return make_write_error();
      }
      trace.sources.push_back(std::make_unique<TraceSource>(std::move(file)));
    }
    return trace;
  }

 private:
  struct Account {
    std::FILE* file = nullptr;  // Null if another generator has the account.
    AccountSlot slot = 0;
    OrderId last_order_id{};
  };

  static tl::unexpected<Error> make_write_error() {
    return make_errno_error("cannot write the trace to a temporary file");
  }

  Result<> advance_time(const CsvRow& row) {
    std::chrono::microseconds time{};
    KESTREL_RETURN_IF_ERROR(assign_field(time, row.parse_integer(kTime, kNever / 1us)));
    first_time_ = first_time_.value_or(time);
    const RunTime run_time = time - *first_time_;
    if (run_time < last_time_) {
      return row.make_cell_error(kTime, "must not be below that of the previous row");
    }
    if (run_time >= kMaxRunTime) {
      return row.make_cell_error(
          kTime, fmt::format("must be within {} hours of the first row", kMaxRunTime / 1h));
    }
    last_time_ = run_time;
    return {};
  }

  boost::unordered_flat_map<AccountId, Account> accounts_;
  std::vector<FileStream> files_;
  std::optional<Duration> first_time_;
  RunTime last_time_{};
  std::uint64_t request_count_ = 0;
};

}  // namespace

Result<Trace> load_trace(const std::filesystem::path& path,
                         std::span<const GenesisAccount> accounts,
                         std::span<const std::vector<AccountId>> thread_account_ids) {
  TraceConverter converter{accounts};
  for (const std::vector<AccountId>& account_ids : thread_account_ids) {
    KESTREL_RETURN_IF_ERROR(converter.add_thread(account_ids));
  }
  KESTREL_RETURN_IF_ERROR(
      read_csv(path, kColumns, [&](const CsvRow& row) { return converter.convert_row(row); }));
  auto trace = converter.finish_conversion();
  if (trace && trace->end_time == RunTime{}) {
    return make_error("{} has no data row", path.string());
  }
  return trace;
}

}  // namespace kestrel::bench
