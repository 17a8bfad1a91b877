#include "stream/server/ledger_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/checksummed_file.h"
#include "stream/client/range_fetcher.h"

namespace kestrel {
namespace {

constexpr const char* kFileName = "ledgers.backup";
/// A FileHeader and an array of AccountLedger, in which each shard's are in order of creation.
constexpr std::uint32_t kFileVersion = 1;
constexpr Duration kIdlePollInterval = 10ms;
constexpr Duration kReadRetryInterval = 1s;
constexpr Duration kWriteRetryInterval = 5s;
constexpr Duration kCacheTime = 10s;
/// Exceeds an election and an ordinary start.
constexpr Duration kGroupDownTime = 5s;

struct FileHeader {
  std::uint64_t genesis_id = 0;
  Sequence sequence{};
  std::uint64_t shard_count = 0;
};

}  // namespace

LedgerBackup::LedgerBackup(const NodeContext& context, Disk& disk)
    : context_{context},
      disk_{disk},
      shards_{context.config},
      sequence_{get_base_sequence(context.genesis)},
      sequence_gauge_{context.metrics.add_gauge(
          "ledger_backup_sequence", "The sequence of the stored copy of the services' ledgers")} {}

void LedgerBackup::on_service_position(NodeId service, PositionCheck check) {
  if (check == PositionCheck::kContained) {
    verified_services_.insert(service);
  } else if (check == PositionCheck::kForeign) {
    verified_services_.erase(service);
  }
}

void LedgerBackup::on_reply(const Datagram& datagram, MonotonicTime now) {
  if (!transfer_ || !verified_services_.contains(datagram.source)) {
    return;
  }
  if (auto copy = transfer_->on_reply(datagram, now)) {
    copies_.push_back(std::move(*copy));
    transfer_.reset();
  }
  poll_time_ = now;
}

bool LedgerBackup::on_request(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<LedgerPageRequest>(payload);
  const auto shard = consume_value<std::uint32_t>(payload);
  if (!request || !shard || !payload.empty() || request->ledger_count > kMaxSnapshotCount ||
      *shard >= shards_.get_count()) {
    return false;
  }
  served_expiry_time_ = now + kCacheTime;
  if (served_shards_.empty()) {
    if (!task_result_ && now >= read_retry_time_) {
      read_retry_time_ = now + kReadRetryInterval;
      start_read(/*should_keep_ledgers=*/true);
    }
    return true;  // The service repeats its request.
  }
  send_ledger_page(context_, datagram.source, *request, sequence_, served_shards_[*shard]);
  return true;
}

void LedgerBackup::on_poll(MonotonicTime now, const JournalState& journal) {
  poll_time_ = now + kIdlePollInterval;
  down_start_time_ =
      journal.is_serving ? std::nullopt : std::optional{down_start_time_.value_or(now)};
  is_group_down_ = now - down_start_time_.value_or(now) >= kGroupDownTime;
  if (task_result_ && disk_.is_complete(operation_)) {
    complete_task(now);
  }
  if (now >= served_expiry_time_) {
    served_shards_.clear();
  }
  if (task_result_ || (is_idle() && journal.required_sequence <= sequence_)) {
    return;
  }
  if (!is_sequence_read_) {
    start_read(/*should_keep_ledgers=*/false);
  } else if (copies_.size() == shards_.get_count()) {
    // A copy that is ahead of the journal could outlive the history that it belongs to.
    if (std::ranges::all_of(copies_, [&](const LedgerCopy& copy) {
          return copy.last_sequence <= journal.synced_sequence;
        })) {
      start_write();
    }
  } else if (!verified_services_.empty() && now >= write_retry_time_) {
    if (!transfer_) {
      transfer_.emplace(context_, copies_.size(), journal.required_sequence);
    }
    transfer_->on_poll(now);
  }
}

void LedgerBackup::start_task(std::function<Result<Content>()> task) {
  task_result_ = std::make_shared<Result<Content>>();
  operation_ = disk_.run_task([result = task_result_, task = std::move(task)] { *result = task(); },
                              DiskQueue::kBulk);
}

/// A file that cannot be used counts as none, so the services' ledgers replace it.
void LedgerBackup::start_read(bool should_keep_ledgers) {
  start_task([&disk = disk_, shards = shards_, genesis_id = context_.genesis.id,
              base_sequence = get_base_sequence(context_.genesis),
              should_keep_ledgers]() -> Result<Content> {
    const auto file = read_checksummed_file(disk, kFileName, kFileVersion);
    KESTREL_RETURN_IF_ERROR(file);
    Bytes payload = file->payload;
    const auto header = consume_value<FileHeader>(payload);
    std::vector<AccountLedger> ledgers;
    if (!header || header->genesis_id != genesis_id || header->sequence <= base_sequence ||
        get_generation(header->sequence) != get_generation(base_sequence) ||
        header->shard_count > shards.get_count() || !decode_array(payload, ledgers)) {
      return Content{base_sequence};
    }
    Content content{header->sequence};
    if (should_keep_ledgers) {
      content.shards.resize(shards.get_count());
      for (const AccountLedger& ledger : ledgers) {
        content.shards[shards.get_account_shard(ledger.account_id)].push_back(ledger);
      }
    }
    return content;
  });
}

void LedgerBackup::start_write() {
  is_writing_ = true;
  const auto copies = std::make_shared<std::vector<LedgerCopy>>(std::exchange(copies_, {}));
  start_task([&disk = disk_, copies, genesis_id = context_.genesis.id] {
    const Sequence sequence =
        std::ranges::min_element(*copies, {}, &LedgerCopy::first_sequence)->first_sequence;
    ByteBuffer payload;
    append_value(payload, FileHeader{genesis_id, sequence, copies->size()});
    for (const LedgerCopy& copy : std::exchange(*copies, {})) {
      append_bytes(payload, std::as_bytes(std::span{copy.ledgers}));
    }
    return replace_compressed_file(disk, kFileName, kFileVersion, payload).map([&] {
      return Content{sequence};
    });
  });
}

void LedgerBackup::complete_task(MonotonicTime now) {
  Result<Content> content = std::move(*std::exchange(task_result_, nullptr));
  if (std::exchange(is_writing_, false)) {
    has_write_failed_ = !content;
    write_retry_time_ = content ? now : now + kWriteRetryInterval;
  }
  is_sequence_read_ = true;
  if (!content) {
    spdlog::error("cannot use {}: {}", kFileName, content.error().message);
    return;
  }
  sequence_ = content->sequence;
  served_shards_ = std::move(content->shards);
  sequence_gauge_.set(to_underlying(sequence_));
}

}  // namespace kestrel
