#pragma once

#include <optional>

#include "wire/operator.h"

namespace kestrel::admin {

/// The authenticated sender of a request.
struct Caller : Operator {
  std::optional<FirmName> firm_name;  // Of `firm_id`.

  [[nodiscard]] bool is_named() const { return id != OperatorId{}; }
  /// Returns the namespace of its request ids. See make_request_key.
  [[nodiscard]] std::string_view get_firm_text() const {
    return firm_name ? trim_text(*firm_name) : "";
  }
};

}  // namespace kestrel::admin
