#include "admin/actions/request_id.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <chrono>
#include <memory>
#include <regex>
#include <span>

#include "admin/event_json.h"
#include "core/completed_request.h"
#include "core/password.h"
#include "stream/request_key.h"

namespace kestrel::admin {
namespace {

Date parse_date(std::string_view request_id) {
  static const std::regex kPattern{R"(auto-(2[01]\d\d)(\d\d)(\d\d)-[0-9a-f]{32})"};
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(request_id.begin(), request_id.end(), match, kPattern)) {
    return {};
  }
  const std::chrono::year_month_day date =
      std::chrono::year{std::stoi(match[1])} / std::stoi(match[2]) / std::stoi(match[3]);
  return date.ok() ? get_date(std::chrono::sys_days{date}) : Date{};
}

}  // namespace

std::string generate_request_id() {
  const SecretKey random_bytes = generate_secret_key();
  return fmt::format("auto-{:%Y%m%d}-{:02x}",
                     fmt::gmtime(read_clocks().wall.time_since_epoch() / 1s),
                     fmt::join(std::span{random_bytes}.first(16), ""));
}

Result<> check_request_id_encoding(const std::string& request_id) {
  const std::string quoted_id = format_json(request_id);
  return Json::parse(quoted_id) == request_id
             ? Result<>{}
             : make_error("request_id: {} is not UTF-8", quoted_id);
}

bool has_random_form(std::string request_id) {
  static const std::regex kPattern{"[0-9a-fA-F]{32}"};
  std::erase(request_id, '-');
  return std::regex_search(request_id, kPattern);
}

RequestKey make_request_key(std::string_view request_id, std::string_view firm_name) {
  const RequestIdHash hash = hash_request_id(request_id, firm_name);
  const Date date = parse_date(request_id);
  return {hash.request_id,
          hash.request_id_high,
          date,
          to_underlying(date) + kRequestLifetimeDays >= to_underlying(get_date(read_clocks().wall)),
          1 + randombytes_uniform(UINT32_MAX),
          get_cyclic_hour(read_clocks().wall)};
}

std::uint64_t compute_batch_hash(RequestId request_id, std::span<const AdminRequest> batch) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state{XXH3_createState(),
                                                                       XXH3_freeState};
  XXH3_64bits_reset(state.get());
  for (const AdminRequest& part : batch) {
    AdminRequest request = part;
    request.request_id = request_id;
    request.is_continued = &part != &batch.back();
    const auto bytes = get_hashed_bytes(request);
    XXH3_64bits_update(state.get(), bytes.data(), bytes.size());
  }
  return XXH3_64bits_digest(state.get());
}

}  // namespace kestrel::admin
