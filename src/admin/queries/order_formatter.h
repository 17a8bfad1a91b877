#pragma once

#include "admin/event_json.h"
#include "admin/queries/trade_formatter.h"
#include "core/node_id.h"
#include "wire/order_record.h"

namespace kestrel::admin {

[[nodiscard]] Json describe_open_order(const OrderEvent& order, const Instrument& instrument);
[[nodiscard]] Json describe_reject(const RejectRecord& reject, NodeId gateway);

/// Writes the rows of the order export. In JSON, a row omits the fields that do not apply.
class OrderFormatter {
 public:
  OrderFormatter(TradeFormat format, std::span<const Instrument> instruments,
                 std::uint8_t generation);

  [[nodiscard]] static std::string format_csv_header();
  void append_event(std::size_t engine_index, const OrderEvent& event, std::string& rows);
  void append_gap(WallTime time, const std::string& description, std::string& rows);

 private:
  TradeFormat format_;
  std::uint8_t generation_;
  std::vector<Symbol> symbols_;  // Indexed by InstrumentId.
  TimeFormatter times_;
};

}  // namespace kestrel::admin
