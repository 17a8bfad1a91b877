#include "admin/actions/firm_repeats.h"

#include <vector>

namespace kestrel::admin {
namespace {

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

}  // namespace

// The account may have changed its firm since, so this asks for the key of every firm.
ApiResult<std::string> find_transfer_firm(Call& call, std::span<const AdminRequest> batch) {
  if (call.get_cluster().get_rule_version() < RuleVersion::kRelease041) {
    return fetch_account_firm(call);
  }
  std::vector<std::string> names;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    for (const Firm& firm : data.get_risk_settings().get_firms()) {
      names.emplace_back(trim_text(firm.name));
    }
  });
  KESTREL_RETURN_IF_ERROR(sequence);
  std::vector<RequestIdentity> requests;
  for (const std::string& name : names) {
    const RequestKey key = make_request_key(call.get_value<std::string>("request_id"), name);
    requests.push_back({key.id, key.id_high, compute_batch_hash(key.id, batch)});
  }
  return call.get_reader().find_accepted_request(requests, *sequence).map([&](std::size_t index) {
    return index < names.size() ? names[index] : "";
  });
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
