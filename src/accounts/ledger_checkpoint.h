#pragma once

#include <optional>
#include <string>

#include "storage/checkpoint_store.h"
#include "stream/client/ledger_transfer.h"

namespace kestrel {

/// A StreamPosition and an array of AccountLedger.
inline constexpr std::uint32_t kLedgerCheckpointVersion = 3;

/// The name keeps a service from loading a checkpoint that lacks some of its accounts.
[[nodiscard]] std::string format_checkpoint_name(AccountFilter accounts);

/// Returns the newest checkpoint of any larger shard that contains `accounts`. Such files remain
/// from before services were added. Blocks.
[[nodiscard]] std::optional<Checkpoint> load_enclosing_checkpoint(Disk& disk,
                                                                  AccountFilter accounts);

struct StoredLedgers {
  StreamPosition position;
  LedgerCopy copy;
};

/// Returns the ledgers of `accounts`.
[[nodiscard]] StoredLedgers decode_ledgers(const Checkpoint& checkpoint, AccountFilter accounts);

}  // namespace kestrel
