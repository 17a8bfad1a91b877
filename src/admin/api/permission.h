#pragma once

#include <cstdint>

#include "wire/operator.h"

namespace kestrel::admin {

/// What a route's data belongs to.
enum class DataScope : std::uint8_t {
  kMarket,  // Instruments, prices and the day, which identify no firm.
  kFirm,    // Firms, accounts and logins. A firm's operator reaches only its firm's.
  kVenue,   // The whole exchange. A firm's operator is refused.
};

/// Who may call a route. It has no default, so a route without one does not compile.
struct Permission {
  constexpr Permission(OperatorRole role, DataScope data_scope)
      : min_role{role}, scope{data_scope} {}

  OperatorRole min_role;
  DataScope scope;
};

inline constexpr Permission kViewMarket{OperatorRole::kViewer, DataScope::kMarket};
inline constexpr Permission kViewFirm{OperatorRole::kViewer, DataScope::kFirm};
inline constexpr Permission kViewVenue{OperatorRole::kViewer, DataScope::kVenue};
inline constexpr Permission kControlFirm{OperatorRole::kRisk, DataScope::kFirm};
inline constexpr Permission kControlVenue{OperatorRole::kRisk, DataScope::kVenue};
inline constexpr Permission kAdministerFirm{OperatorRole::kAdmin, DataScope::kFirm};
inline constexpr Permission kAdministerVenue{OperatorRole::kAdmin, DataScope::kVenue};

}  // namespace kestrel::admin
