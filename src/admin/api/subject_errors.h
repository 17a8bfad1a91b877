#pragma once

#include "admin/api/api_result.h"
#include "core/reference_data.h"

// A firm's operator gets these for another firm's subject too, so each has one text.

namespace kestrel::admin {

[[nodiscard]] inline tl::unexpected<ApiError> make_unknown_account_error(AccountId account_id) {
  return make_api_error(kUnknownAccount, "account {} does not exist", account_id);
}

[[nodiscard]] inline tl::unexpected<ApiError> make_unknown_login_error(const Username& username) {
  return make_api_error(kUnknownLogin, "login {} does not exist", trim_text(username));
}

[[nodiscard]] inline tl::unexpected<ApiError> make_unknown_firm_error(const FirmName& name) {
  return make_api_error(kUnknownFirm, "firm {} does not exist", trim_text(name));
}

}  // namespace kestrel::admin
