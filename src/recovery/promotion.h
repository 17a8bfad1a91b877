#pragma once

#include "recovery/restore.h"

namespace kestrel {

struct PromotionSummary {
  BackupSummary restore;
  std::string loss_statement;  // Lines of text.
  std::filesystem::path statement_path;
};

/// Ends the standby's copying for good, and creates a cluster that continues from its directory,
/// with a market halt and no standby. The caller has fenced the old site; this only fails if one of
/// its nodes answers. Its time does not grow with the trade journal. After a failure, repeat it.
/// Without `accepts_data_loss`, it fails for a copy that may lack confirmed actions. A refusal
/// leaves the standby following, and the old site able to start.
[[nodiscard]] Result<PromotionSummary> promote_standby(
    const std::filesystem::path& standby_directory, const RestoreOptions& options,
    bool accepts_data_loss);

}  // namespace kestrel
