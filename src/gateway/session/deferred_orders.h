#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "gateway/client_messages.h"

namespace kestrel::gateway {

/// Restated orders that are sent after their live reports, and so have to reflect those. Its size
/// depends only on the number of orders.
class DeferredOrders {
 public:
  void add_order(const ClientReport& restated_order) {
    indexes_[restated_order.order_id] = orders_.size();
    orders_.push_back(restated_order);
  }

  /// Does nothing unless `report`, a live one, concerns one of the orders.
  void apply_report(const ClientReport& report) {
    const bool is_replace = report.type == ReportType::kReplaced;
    const auto entry = indexes_.find(is_replace ? report.original_order_id : report.order_id);
    if (entry == indexes_.end()) {
      return;
    }
    ClientReport& order = orders_[entry->second];
    if (is_replace) {
      order.quantity =
          0;  // No earlier execution names the replacement, which needs no restatement.
    } else if (report.type == ReportType::kModified) {
      order.side = report.side;
      order.quantity = report.quantity;
    } else if (report.type == ReportType::kExecuted) {
      order.quantity -= report.quantity;
      order.executed_quantity += report.quantity;
    } else if (report.type == ReportType::kCanceled) {
      order.quantity -= report.quantity;
    }
  }

  /// An order that has closed has quantity 0.
  [[nodiscard]] const std::vector<ClientReport>& get_orders() const { return orders_; }

 private:
  std::vector<ClientReport> orders_;
  boost::unordered_flat_map<OrderId, std::size_t> indexes_;
};

}  // namespace kestrel::gateway
