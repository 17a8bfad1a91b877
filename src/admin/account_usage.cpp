#include "admin/account_usage.h"

#include <vector>

namespace kestrel::admin {

void AccountUsage::copy_view(const GatewayView& view) {
  if (view.header.has_stream_gap) {
    return;
  }
  const AccountExposure& exposure = view.exposure;
  view_sequence = view.header.sequence;
  balance = exposure.balance;
  filled = exposure.filled;
  reserved = exposure.reserved;
  open_order_count = exposure.open_order_count;
}

// As at a gateway, a trade that the ledger lacks still counts as reserved.
void add_engine_totals(Call& call, std::span<AccountUsage> accounts) {
  const Epoch initial_epoch = make_ledger({}, call.get_cluster().get_genesis().generation).epoch;
  std::vector<AccountId> account_ids;
  for (AccountUsage& account : accounts) {
    if (account.ledger->epoch == initial_epoch) {  // No gateway has ever owned it.
      account.reserved = Money{};
      account.open_order_count = 0;
    } else if (!account.reserved) {
      account_ids.push_back(account.ledger->account_id);
    }
  }
  const std::size_t engine_count = call.get_cluster().get_initial_deployment().cluster.engine_count;
  const auto totals = call.get_reader().fetch_engine_totals(account_ids, engine_count);
  for (AccountUsage& account : accounts) {
    if (totals && !account.reserved) {
      const EngineTotals& total = totals->at(account.ledger->account_id);
      account.reserved = total.net_reserved - account.ledger->consumed;
      account.open_order_count = total.open_order_count;
    }
  }
}

}  // namespace kestrel::admin
