#pragma once

#include <vector>

#include "wire/stream_event.h"

namespace kestrel::history {

enum class EngineRecordType : std::uint8_t {
  kEnter = 1,
  kReplace,
  kFence,  // A gateway's fence, or the kill switch.
  // An Enter or Replace that its engine must reject.
  kExpiredOrder,
  kOrderBeforeControl,
  kOrderOutsideBand,
  /// A band or a mass cancel of the risk desk. `epoch` holds its stream sequence. A trade break's
  /// cancel instead has an `account_id`, and a `quantity` of 1 for buys or 0 for sells.
  kCommand,
  kRemoval,  // The engine leaves the account's set. No epoch through `epoch` has an owner there.
};

/// What the checker needs of one request in an engine's committed log.
struct EngineRecord {
  EngineRecordType type{};
  EngineId engine_id{};
  GatewayId gateway_id = kNoGateway;  // The sender; kNoGateway for the sequencer.
  AccountId account_id{};
  Epoch epoch{};  // Of an Enter or Replace, only its EpochTag is known.
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};  // 0 for a market order.
  Price reserve_price{};
  Sequence stamp_sequence{};  // Of an Enter or Replace; 0 if unknown.
};

enum class LogSource : std::uint8_t { kStream, kEngineLogs };

/// The log records of one shard's accounts.
struct LogBatch {
  std::vector<StreamEvent> stream_events;
  std::vector<EngineRecord> engine_records;  // Every shard has those of type kCommand.
  Sequence stream_sequence{};  // With this batch, the shard has all of its events up to here.
  bool has_stream = true;      // False once the source has failed.
  bool has_engine_logs = true;
};

}  // namespace kestrel::history
