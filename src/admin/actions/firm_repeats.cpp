#include "admin/actions/firm_repeats.h"

namespace kestrel::admin {

ApiResult<std::string> fetch_account_firm(Call& call) {
  std::string name;
  const auto sequence = call.fetch_ledger().and_then([&](const LedgerSnapshot& snapshot) {
    return call.visit_reference_data([&](const ReferenceData& data) {
      name = trim_text(data.get_risk_settings().get_firm(snapshot.ledger.firm_id).name);
    });
  });
  if (!sequence && sequence.error().kind.http_status != kUnknownAccount.http_status) {
    return tl::unexpected{sequence.error()};
  }
  return name;
}

FirmId find_known_firm(ClusterAccess& cluster, std::string_view name) {
  FirmId firm_id = kAllFirms;
  const auto find_firm = [&](const ReferenceData& data) {
    const auto firm_name = pad_text<FirmName>(name);
    if (const Firm* firm = firm_name ? data.get_risk_settings().find_firm(*firm_name) : nullptr) {
      firm_id = firm->id;
    }
  };
  if (const auto reader = cluster.acquire_reader()) {
    std::ignore = cluster.visit_reference_data(**reader, Sequence{}, find_firm);
  }
  return firm_id;
}

}  // namespace kestrel::admin
