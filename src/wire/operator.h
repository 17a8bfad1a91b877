#pragma once

#include <array>
#include <cstdint>

#include "core/reference_data.h"

namespace kestrel {

/// Identifies one token: a new token gets a new id. 0 is `admin_token`.
enum class OperatorId : std::uint32_t {};

/// Each role includes those before it.
enum class OperatorRole : std::uint8_t { kViewer, kRisk, kAdmin };

struct OperatorName : PaddedText<16> {};
using TokenHash = std::array<std::uint8_t, 16>;

inline constexpr FirmId kAllFirms{UINT16_MAX};

/// A caller of the admin API, and the body of kOperatorChanged. The default is the holder of
/// `admin_token`.
struct Operator {
  OperatorName name{};
  TokenHash token_hash{};
  OperatorId id{};  // The sequencer sets it.
  FirmId firm_id = kAllFirms;
  OperatorRole role = OperatorRole::kAdmin;
  Flag is_revoked = false;

  [[nodiscard]] bool has_firm() const { return firm_id != kAllFirms; }
  [[nodiscard]] bool can_access_firm(FirmId other_id) const {
    return !has_firm() || firm_id == other_id;
  }
};

}  // namespace kestrel
