#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>

#include "io/standby_client.h"

// A promotion is recorded in the standby's directory, and the standby's process reports it. A node
// of the replaced site that learns of it records it beside its genesis, stops, and never starts
// with that genesis again.

namespace kestrel {

/// Returns std::nullopt if there is no file.
[[nodiscard]] Result<std::optional<Promotion>> read_promotion(const std::filesystem::path& path);
[[nodiscard]] Result<> write_promotion(const std::filesystem::path& path, Promotion promotion);

/// Fails if this host has recorded a promotion that supersedes `genesis`.
[[nodiscard]] Result<> check_no_recorded_promotion(const Deployment& deployment,
                                                   const Genesis& genesis);

/// Asks a cluster's standby whether it has replaced the cluster. For one thread at a time.
class PromotionWatch {
 public:
  /// `deployment` has a standby. The arguments must outlive the watch.
  PromotionWatch(const Deployment& deployment, const Genesis& genesis);

  /// Asks once. If the standby is promoted, records that and fails. No answer is no failure.
  [[nodiscard]] Result<> check_standby();
  /// Repeats check_standby until it fails, or a stop is requested.
  [[nodiscard]] Result<> watch_standby(const std::stop_token& stop_token);

 private:
  const Deployment& deployment_;
  const Genesis& genesis_;
  StandbyClient client_;
};

}  // namespace kestrel
