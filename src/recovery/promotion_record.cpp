#include "recovery/promotion_record.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "config/whole_file.h"
#include "core/sleep.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWatchInterval = 1s;
constexpr Duration kRequestTimeout = 1s;

fs::path get_record_path(const Deployment& deployment) {
  return fs::path{deployment.genesis_path} += ".superseded";
}

Result<> check_is_not_superseded(const std::optional<Promotion>& promotion,
                                 const Genesis& genesis) {
  if (promotion && promotion->supersedes(genesis)) {
    return make_error(
        "the standby site was promoted to generation {}, so this site must not continue "
        "generation {}",
        promotion->generation, genesis.generation);
  }
  return {};
}

}  // namespace

Result<std::optional<Promotion>> read_promotion(const fs::path& path) {
  if (std::error_code error; !fs::exists(path, error) && !error) {
    return std::nullopt;
  }
  const auto text = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(text);
  Promotion promotion;
  if (!(std::istringstream{*text} >> promotion.generation >> promotion.genesis_id)) {
    return make_error("{} does not hold a generation and a genesis id", path.string());
  }
  return promotion;
}

Result<> write_promotion(const fs::path& path, Promotion promotion) {
  return replace_whole_file(
      path, fmt::format("{} {}\n", promotion.generation, promotion.genesis_id), kPublicFileMode);
}

Result<> check_no_recorded_promotion(const Deployment& deployment, const Genesis& genesis) {
  return read_promotion(get_record_path(deployment)).and_then([&](const auto& promotion) {
    return check_is_not_superseded(promotion, genesis);
  });
}

PromotionWatch::PromotionWatch(const Deployment& deployment, const Genesis& genesis)
    : deployment_{deployment}, genesis_{genesis}, client_{deployment, kRequestTimeout} {}

Result<> PromotionWatch::check_standby() {
  const auto promotion = client_.fetch_progress().value_or(StandbyProgress{}).promotion;
  auto result = check_is_not_superseded(promotion, genesis_);
  if (promotion && !result) {
    if (const auto stored = write_promotion(get_record_path(deployment_), *promotion); !stored) {
      spdlog::warn("cannot record the promotion: {}", stored.error().message);
    }
  }
  return result;
}

Result<> PromotionWatch::watch_standby(const std::stop_token& stop_token) {
  Result<> result = check_standby();
  while (result && sleep_unless_stopped(stop_token, kWatchInterval)) {
    result = check_standby();
  }
  return result;
}

}  // namespace kestrel
