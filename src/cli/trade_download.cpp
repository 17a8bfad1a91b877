#include "cli/trade_download.h"

#include <sys/file.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <deque>
#include <future>
#include <ranges>
#include <thread>

#include "admin/client/progress_reporter.h"
#include "admin/queries/trade_formatter.h"
#include "cli/export_checkpoint.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "wire/stream_messages.h"

namespace kestrel::admin {
namespace {

constexpr std::uint64_t kTailSize = 4096;  // Holds several rows.
constexpr std::size_t kMaxConcurrentPageCount = 4;
constexpr Duration kFollowInterval = 10ms;

/// Standard output, or a file that can be resumed.
class ExportOutput {
 public:
  explicit ExportOutput(TradeFormat format) : is_csv_{format == TradeFormat::kCsv} {}

  Result<> open_file(const DownloadOptions& options) {
    path_ = options.output_path;
    std::error_code error;  // An export that was refused has left an empty file.
    if (!options.should_resume && std::filesystem::exists(path_) &&
        std::filesystem::file_size(path_, error) != 0) {
      return make_error("{} exists; pass --resume to continue it", path_.native());
    }
    auto stream = open_stream(path_, "ae");
    KESTREL_RETURN_IF_ERROR(stream);
    stream_ = std::move(*stream);
    if (::flock(fileno(stream_.get()), LOCK_EX | LOCK_NB) != 0) {
      return make_errno_error("cannot lock {}, which another export may be writing",
                              path_.native());
    }
    return recover_file();
  }

  // The last whole row, which is empty if there is none.
  [[nodiscard]] std::optional<std::uint64_t> get_resume_sequence() const {
    return parse_row_sequence(resume_row_);
  }
  [[nodiscard]] const std::string& get_resume_row() const { return resume_row_; }

  [[nodiscard]] std::string get_resume_account() const {
    if (!is_csv_) {
      const Json row = Json::parse(resume_row_, nullptr, false);
      return row.contains("account_id") ? format_json(row["account_id"]) : "";
    }
    std::vector<std::string> cells;
    boost::split(cells, resume_row_, boost::is_any_of(","));
    return cells.size() > 2 ? cells[2] : "";
  }

  Result<> write_page(std::string_view page) {
    if (is_csv_ && std::exchange(has_header_, true) && page.starts_with(kTradeCsvHeader)) {
      page.remove_prefix(kTradeCsvHeader.size());
    }
    update_resume_row(page);
    const bool is_written = std::fwrite(page.data(), 1, page.size(), stream_.get()) == page.size();
    return is_written && std::fflush(stream_.get()) == 0
               ? Result<>{}
               : make_errno_error("cannot write the export");
  }

  Result<> sync_file() {
    if (path_.empty()) {
      return {};
    }
    return ::fdatasync(fileno(stream_.get())) == 0
               ? sync_parent_directory(path_)
               : make_errno_error("cannot sync {}", path_.native());
  }

 private:
  /// Removes a partial last row, once the file is known to be an export in this format.
  Result<> recover_file() {
    const std::uint64_t size = std::filesystem::file_size(path_);
    const std::string_view signature = is_csv_ ? kTradeCsvHeader : kTradeJsonPrefix;
    const auto head = read_file_range(path_, 0, std::min(size, signature.size()));
    KESTREL_RETURN_IF_ERROR(head);
    const std::uint64_t tail_offset = size - std::min(size, kTailSize);
    const auto tail = read_file_range(path_, tail_offset, size);
    KESTREL_RETURN_IF_ERROR(tail);
    const std::size_t lines_size = tail->rfind('\n') + 1;
    const std::uint64_t valid_size = tail_offset + lines_size;
    const bool has_rows = valid_size > (is_csv_ ? kTradeCsvHeader.size() : 0);
    update_resume_row(tail->substr(0, lines_size));
    if (!signature.starts_with(*head) || (has_rows && !get_resume_sequence())) {
      return make_error("{} is not a trade export in the requested format", path_.native());
    }
    std::filesystem::resize_file(path_, valid_size);
    has_header_ = valid_size > 0;
    return {};
  }

  void update_resume_row(std::string_view lines) {
    const std::string_view line = lines.substr(lines.rfind('\n', lines.size() - 2) + 1);
    if (parse_row_sequence(line)) {
      resume_row_ = line;
    }
  }

  static std::optional<std::uint64_t> parse_row_sequence(std::string_view line) {
    line.remove_prefix(line.starts_with(kTradeJsonPrefix) ? kTradeJsonPrefix.size() : 0);
    return parse_unsigned(line.substr(0, line.find(',')));
  }

  bool is_csv_;
  bool has_header_ = false;
  std::filesystem::path path_;
  FileStream stream_{stdout, &std::fflush};
  std::string resume_row_;
};

Result<TradePage> parse_page(Result<HttpResponse> response) {
  KESTREL_RETURN_IF_ERROR(response);
  const auto last_sequence = parse_unsigned(response->get_header_value(kLastSequenceHeader));
  const auto end_sequence = parse_unsigned(response->get_header_value(kEndSequenceHeader));
  if (response->status != 200 || !last_sequence || !end_sequence) {
    return make_error("{}", get_error_message(*response));
  }
  return TradePage{.rows = std::move(response->body),
                   .last_sequence = Sequence{*last_sequence},
                   .end_sequence = Sequence{*end_sequence},
                   .position = response->get_header_value(kPositionHeader)};
}

Result<TradePage> fetch_page(ApiClient& client, const Endpoint& endpoint, const Json& values) {
  return parse_page(client.call_endpoint(endpoint, values));
}

/// If a new generation has voided the "after" of `saved_values`, lowers it to the last valid
/// sequence of its generation. The valid sequences are a prefix, so a binary search finds that one.
Result<> clamp_checkpoint(ApiClient& client, const Endpoint& endpoint, Json& saved_values) {
  const auto saved_sequence = saved_values.at("after").get<Sequence>();
  const Sequence base = get_generation_range(get_generation(saved_sequence)).after;
  // The number of valid sequences from `base` through `saved_sequence` is in [min_count,
  // max_count].
  std::uint64_t min_count = 0;
  std::uint64_t max_count = to_underlying(saved_sequence) - to_underlying(base) + 1;
  for (std::uint64_t offset = max_count - 1; min_count < max_count;
       offset = (min_count + max_count) / 2) {
    const auto response =
        client.call_endpoint(endpoint, {{"after", base + offset}, {"through", base + offset}});
    if (response && response->status == kHistoryMismatch.http_status) {
      max_count = offset;
    } else {
      KESTREL_RETURN_IF_ERROR(parse_page(response));
      min_count = offset + 1;
    }
  }
  if (min_count == 0) {
    return make_error(
        "the file's checkpoint is of generation {}, which the cluster has skipped; export to a new "
        "file",
        get_generation(saved_sequence));
  }
  if (const Sequence last = base + (min_count - 1); last < saved_sequence) {
    saved_values = {{"after", last}};
  }
  return {};
}

const Endpoint& get_endpoint(std::string_view command) {
  const auto endpoints =
      get_endpoint_groups() | std::views::transform(&EndpointGroup::endpoints) | std::views::join;
  return *std::ranges::find(endpoints, command, &Endpoint::get_command);
}

/// Returns whether the caller is a firm's operator, and the firm does not have `account`.
Result<bool> is_foreign_account(ApiClient& client, const std::string& account) {
  const auto caller = client.call_endpoint(get_endpoint("operator show"), Json::object());
  KESTREL_RETURN_IF_ERROR(caller);
  if (caller->status != 200 || Json::parse(caller->body).at("firm").is_null()) {
    return false;
  }
  return client.call_endpoint(get_endpoint("account balance"), {{"account_id", account}})
      .map([](const HttpResponse& reply) { return reply.status == kUnknownAccount.http_status; });
}

/// Continues after the file's last row, if the journal has that row. Its time and match number tell
/// it apart from the row of any other history. If retention has removed the row, or the start of an
/// export without rows, continues at `checkpoint`.
Result<> resume_export(ApiClient& client, const Endpoint& endpoint, const ExportOutput& output,
                       const ExportCheckpoint& checkpoint, Json& values) {
  const auto sequence = output.get_resume_sequence();
  auto saved_values = checkpoint.load_values(output.get_resume_row());
  if (!sequence && !saved_values) {
    return {};
  }
  Json row_values = values;
  row_values.erase("follow");
  if (sequence) {
    row_values.erase("account_id");
    row_values.erase("firm");
    row_values.update({{"after", *sequence - 1}, {"through", *sequence}});
  }
  const auto response = client.call_endpoint(endpoint, row_values);
  if (saved_values && response && response->status == kNotRetained.http_status) {
    KESTREL_RETURN_IF_ERROR(clamp_checkpoint(client, endpoint, *saved_values));
    values.update(*saved_values);
    return {};
  }
  const auto page = parse_page(response);
  KESTREL_RETURN_IF_ERROR(page);
  if (!sequence) {
    return {};
  }
  values.update({{"after", *sequence}, {"position", page->position}});
  if (page->rows.ends_with(output.get_resume_row())) {
    return {};
  }
  const Result<bool> is_hidden = is_foreign_account(client, output.get_resume_account());
  KESTREL_RETURN_IF_ERROR(is_hidden);
  if (!*is_hidden) {
    return make_error(
        "the trade journal does not contain the file's last row, with sequence {}: the cluster was "
        "restored from a backup or voided that trade, or the file is another cluster's; export to "
        "a new file",
        *sequence);
  }
  // The row's account has left the firm, so only the checkpoint can identify the history.
  if (saved_values) {
    KESTREL_RETURN_IF_ERROR(clamp_checkpoint(client, endpoint, *saved_values));
  }
  if (!saved_values || !saved_values->contains("position")) {
    return make_error(
        "the account of the file's last row, with sequence {}, is not the firm's, and no "
        "checkpoint "
        "shows that the file is this cluster's; export to a new file",
        *sequence);
  }
  values.update(*saved_values);
  return {};
}

Result<> check_stream_bounds(Sequence after, Sequence through, Sequence end_sequence) {
  for (const auto& [name, sequence] : {std::pair{"through", through}, {"after", after}}) {
    if (sequence > end_sequence) {
      return make_error("{}: {} is after the newest sequence, {}", name, sequence, end_sequence);
    }
  }
  return {};
}

/// Fetches pages in order. While there is a backlog, it requests several ranges ahead.
class PagePrefetcher {
 public:
  PagePrefetcher(ApiClient& client, const Endpoint& endpoint, bool is_one_account)
      : client_{client}, endpoint_{endpoint}, is_one_account_{is_one_account} {}

  Result<TradePage> fetch_next_page(Json values) {
    if (ranges_.empty()) {
      return fetch_page(client_, endpoint_, values);
    }
    const auto fetch_range = [&] {
      if (ranges_.front().after != values.at("after").get<Sequence>()) {
        // The previous page ended before its range, at a row limit or at a lagging replica's end.
        range_size_ = std::max<std::uint64_t>(range_size_ / 2, kPageSequenceCount);
        values["through"] = ranges_.front().after;
        return fetch_page(client_, endpoint_, values);
      }
      auto page = ranges_.front().page.get();
      if (is_one_account_ && page && page->rows.size() < kMinAccountPageBytes) {
        range_size_ = std::max(range_size_, 2 * (page->last_sequence - ranges_.front().after));
      }
      ranges_.pop_front();
      return page;
    };
    return fetch_range().map([this](TradePage page) {
      page.end_sequence = end_sequence_;  // The server's is that of the range.
      return page;
    });
  }

  /// Requests the whole ranges that are known to follow `page`.
  void prefetch_after(const TradePage& page, Json values) {
    end_sequence_ = page.end_sequence;
    next_sequence_ = ranges_.empty() ? page.last_sequence : next_sequence_;
    while (next_sequence_ + range_size_ <= end_sequence_ &&
           get_generation(next_sequence_) == get_generation(end_sequence_) &&
           ranges_.size() < kMaxConcurrentPageCount) {
      const Sequence after = std::exchange(next_sequence_, next_sequence_ + range_size_);
      values["after"] = after;
      values["through"] = next_sequence_;
      ranges_.push_back({after, std::async(std::launch::async, fetch_page, std::ref(client_),
                                           std::cref(endpoint_), values)});
    }
  }

 private:
  /// One account's ranges grow until their pages have this size, so a sparse one needs few.
  static constexpr std::size_t kMinAccountPageBytes = 512 << 10;

  struct Range {
    Sequence after{};
    std::future<Result<TradePage>> page;
  };

  ApiClient& client_;
  const Endpoint& endpoint_;
  bool is_one_account_;
  std::deque<Range> ranges_;
  std::uint64_t range_size_ = kPageSequenceCount;
  Sequence next_sequence_{};  // The end of the last of `ranges_`.
  Sequence end_sequence_{};
};

}  // namespace

Result<> download_trades(ApiClient& client, const Endpoint& endpoint, Json values,
                         const DownloadOptions& options) {
  const auto arguments = Arguments::parse(endpoint.parameters, values);
  if (!arguments) {
    return make_error("{}", arguments.error().message);
  }
  const Sequence after = arguments->find_value<Sequence>("after").value_or(Sequence{});
  std::optional<Sequence> through = arguments->find_value<Sequence>("through");
  if (through && after > *through) {
    return make_error("after: {} is greater than through, {}", after, *through);
  }
  ExportOutput output{static_cast<TradeFormat>(
      arguments->find_value<ChoiceIndex>("format").value_or(ChoiceIndex{}))};
  if (!options.output_path.empty()) {
    KESTREL_RETURN_IF_ERROR(output.open_file(options));
  }
  ExportCheckpoint checkpoint{options.output_path, values};
  if (options.should_resume) {
    KESTREL_RETURN_IF_ERROR(resume_export(client, endpoint, output, checkpoint, values));
  }
  const bool should_follow = arguments->find_value<bool>("follow").value_or(false);
  PagePrefetcher prefetcher{client, endpoint,
                            arguments->find_value<AccountId>("account_id").has_value()};
  ProgressReporter progress;
  while (true) {
    const auto page = prefetcher.fetch_next_page(values);
    KESTREL_RETURN_IF_ERROR(page);
    if (!should_follow) {
      through = through.value_or(page->end_sequence);
      values["through"] = *through;
      KESTREL_RETURN_IF_ERROR(check_stream_bounds(after, *through, page->end_sequence));
    }
    values["position"] = page->position;
    prefetcher.prefetch_after(*page, values);
    KESTREL_RETURN_IF_ERROR(output.write_page(page->rows));
    const bool is_last_page = through && page->last_sequence >= *through;
    if (options.should_resume) {
      checkpoint.record_page(*page, output.get_resume_row(), is_last_page);
    }
    if (is_last_page) {
      return output.sync_file();
    }
    values["after"] = page->last_sequence;
    if (page->last_sequence >= page->end_sequence) {
      std::this_thread::sleep_for(kFollowInterval);
    } else {
      progress.report_progress(fmt::format("exported through sequence {} of {}",
                                           page->last_sequence, page->end_sequence));
    }
  }
}

}  // namespace kestrel::admin
