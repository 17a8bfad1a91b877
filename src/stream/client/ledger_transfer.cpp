#include "stream/client/ledger_transfer.h"

#include <algorithm>
#include <utility>

#include "stream/send_array.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

constexpr std::size_t kWindowSize = 32;
constexpr std::uint32_t kMaxReservedLedgerCount = 1 << 20;

}  // namespace

void send_ledgers(const NodeContext& context, NodeId destination, SnapshotReply header,
                  std::span<const AccountLedger> ledgers) {
  do {
    const auto part =
        consume_prefix(ledgers, get_array_capacity<SnapshotReply, AccountLedger>(context.config));
    context.transport.send(destination, MessageKind::kSnapshotReply, to_bytes(header),
                           std::as_bytes(part));
    if (header.first_index != kNoLedgerIndex) {
      header.first_index += part.size();
    }
  } while (!ledgers.empty());
}

std::size_t send_ledger_page(const NodeContext& context, NodeId destination,
                             const LedgerPageRequest& request, Sequence sequence,
                             std::span<const AccountLedger> ledgers) {
  const SnapshotReply header{request.request_time, sequence, request.first_index,
                             static_cast<std::uint32_t>(ledgers.size())};
  ledgers = ledgers.subspan(std::min<std::size_t>(request.first_index, ledgers.size()));
  const auto page = consume_prefix(ledgers, request.ledger_count);
  send_ledgers(context, destination, header, page);
  return page.size();
}

LedgerTransfer::LedgerTransfer(const NodeContext& context, std::uint32_t shard,
                               Sequence min_sequence)
    : transport_{context.transport},
      shards_{context.config},
      shard_{shard},
      min_sequence_{min_sequence},
      page_size_(std::min(kMaxSnapshotCount,
                          get_array_capacity<SnapshotReply, AccountLedger>(context.config))),
      requests_{kWindowSize} {
  for (std::size_t index = 0; index < shards_.count_copies(shard); ++index) {
    if (const NodeId source = shards_.get_service(shard, index); source != context.node_id) {
      sources_.push_back(source);
    }
  }
  requests_.add_request(0);
}

void LedgerTransfer::add_stored_sources() {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    if (const NodeId source = make_sequencer_node(index); !is_source(source)) {
      sources_.push_back(source);
    }
  }
  for (std::uint32_t shard = 0; shard < shards_.get_count(); ++shard) {
    for (std::size_t index = 0; shard != shard_ && index < shards_.count_copies(shard); ++index) {
      if (const NodeId source = shards_.get_service(shard, index); !is_source(source)) {
        sources_.push_back(source);
      }
    }
  }
}

std::optional<LedgerCopy> LedgerTransfer::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto header = consume_value<SnapshotReply>(payload);
  std::vector<AccountLedger> page;
  if (!header || !is_source(datagram.source) || !decode_array(payload, page) ||
      !requests_.contains(header->first_index) || header->sequence < min_sequence_) {
    return std::nullopt;
  }
  if (!copy_) {
    start_copy(*header);
  }
  const std::size_t ledger_count = std::min(page_size_, account_count_ - header->first_index);
  if (header->sequence < copy_->first_sequence || page.size() < ledger_count) {
    return std::nullopt;
  }
  timer_.on_reply(header->request_time, now);
  source_deadline_ = now + timer_.get_timeout();
  std::vector<AccountLedger>& ledgers = copy_->ledgers;
  ledgers.resize(std::max(ledgers.size(), header->first_index + ledger_count));
  std::copy_n(page.begin(), ledger_count, ledgers.begin() + header->first_index);
  copy_->last_sequence = std::max(copy_->last_sequence, header->sequence);
  for (const AccountLedger& ledger : page) {  // Those of a LedgerBackup can be ahead of its header.
    copy_->last_sequence = std::max(copy_->last_sequence, ledger.last_sequence);
  }
  requests_.remove_request(header->first_index);
  request_next_page();
  return requests_.is_empty() ? std::exchange(copy_, std::nullopt) : std::nullopt;
}

void LedgerTransfer::on_poll(MonotonicTime now) {
  if (sources_.empty()) {
    return;
  }
  if (now >= source_deadline_) {
    std::ranges::rotate(sources_, sources_.begin() + 1);
    source_deadline_ = now + timer_.get_timeout();
  }
  const bool is_own_shard = sources_.front().role == Role::kAccountService &&
                            shards_.get_service_shard(sources_.front()) == shard_;
  requests_.send_due_requests(now, timer_.get_timeout(), [&](std::uint32_t first_index) {
    transport_.send(sources_.front(), MessageKind::kLedgerTransfer,
                    to_bytes(LedgerPageRequest{now, first_index, page_size_}),
                    is_own_shard ? Bytes{} : to_bytes(shard_));
  });
}

void LedgerTransfer::start_copy(const SnapshotReply& header) {
  copy_ = LedgerCopy{header.sequence, header.sequence};
  account_count_ = header.account_count;
  // A reallocation would stall the event loop.
  copy_->ledgers.reserve(std::min(account_count_, kMaxReservedLedgerCount));
  next_index_ = page_size_;
  for (std::size_t count = 1; count < kWindowSize; ++count) {
    request_next_page();
  }
}

/// Memory thus grows with the pages received, not with the count that a reply claims.
void LedgerTransfer::request_next_page() {
  if (next_index_ < account_count_) {
    requests_.add_request(std::exchange(next_index_, next_index_ + page_size_));
  }
}

}  // namespace kestrel
