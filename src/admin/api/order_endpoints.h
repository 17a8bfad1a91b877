#pragma once

#include "admin/api/endpoints.h"

namespace kestrel::admin {

[[nodiscard]] std::vector<Endpoint> make_order_endpoints();

}  // namespace kestrel::admin
