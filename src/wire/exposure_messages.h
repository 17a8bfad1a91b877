#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/money.h"
#include "core/time.h"
#include "wire/read_index.h"

// Datagrams with which an admin node reads accounts as a gateway or an engine sees them, and a
// gateway reads another's status.

namespace kestrel {

/// A reply fits the smallest MTU, and bounds the work between two orders.
inline constexpr std::size_t kMaxExposureCount = 18;

/// MessageKind::kExposureRequest: followed by at most kMaxExposureCount account ids.
struct ExposureRequest {
  std::uint64_t tag = 0;  // Echoed.
};

/// MessageKind::kExposureReply: followed by an AccountExposure, as of `sequence`, for each
/// requested account that is active at the gateway.
struct ExposureReply {
  std::uint64_t tag = 0;
  Sequence sequence{};
  Flag has_stream_gap = false;
  Flag has_all_groups = false;  // The sequencer and every engine answer the gateway.
  std::array<std::uint8_t, 6> padding{};
  // Of an engine replica's log. Its rows are current if it has reached the query's ReadIndex.
  std::uint64_t applied_index = 0;
  LeaderProgress leader;
};

struct AccountExposure {
  AccountId account_id{};
  std::uint32_t open_order_count = 0;
  Epoch epoch{};
  Money balance;
  Money reserved;
  Money filled;
  // What counts against the balance, for each side. In gross mode both are `reserved` + `filled`.
  Money buy_exposure;
  Money sell_exposure;
};

/// An engine replica follows ExposureReply, of which it sets `tag` and the indexes, with one of
/// these for each requested account. Summed over the engines, `net_reserved` less the ledger's
/// `consumed` is the reserved amount.
struct EngineExposure {
  AccountId account_id{};
  std::uint32_t open_order_count = 0;
  MoneyCounter net_reserved;
  MoneyCounter buy_counter;  // See FenceReply.
  MoneyCounter sell_counter;
};

}  // namespace kestrel
