#include "accounts/ledger_checkpoint.h"

#include <spdlog/spdlog.h>

namespace kestrel {

std::string format_checkpoint_name(AccountFilter accounts) {
  return accounts.selects_all()
             ? "ledgers"
             : fmt::format("shard{}of{}.ledgers", accounts.remainder, accounts.modulus);
}

std::optional<Checkpoint> load_enclosing_checkpoint(Disk& disk, AccountFilter accounts) {
  std::optional<Checkpoint> newest;
  for (std::uint32_t count = accounts.modulus / 2; count > 0; count /= 2) {
    const std::string name = format_checkpoint_name({count, accounts.remainder % count});
    auto checkpoint = CheckpointStore{disk, name, kLedgerCheckpointVersion}.load_newest();
    if (!checkpoint) {
      spdlog::error("ignoring the checkpoints of {}: {}", name, checkpoint.error().message);
    } else if (*checkpoint && (!newest || (*checkpoint)->index > newest->index)) {
      newest = std::move(*checkpoint);
    }
  }
  return newest;
}

StoredLedgers decode_ledgers(const Checkpoint& checkpoint, AccountFilter accounts) {
  LedgerCopy copy{Sequence{checkpoint.index}, Sequence{checkpoint.index}};
  Bytes payload = checkpoint.payload;
  const auto position = consume_value<StreamPosition>(payload);
  const bool is_whole = position && decode_array(payload, copy.ledgers);
  KESTREL_ASSERT(is_whole, "checkpoint {} ends inside a ledger", checkpoint.index);
  std::erase_if(copy.ledgers,
                [&](const AccountLedger& ledger) { return !accounts.selects(ledger.account_id); });
  return {*position, std::move(copy)};
}

}  // namespace kestrel
