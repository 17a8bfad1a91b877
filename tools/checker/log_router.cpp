#include "checker/log_router.h"

#include <algorithm>
#include <ranges>

#include "wire/break_context.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"
#include "wire/superseded_messages.h"

namespace kestrel::history {
namespace {

constexpr std::size_t kBatchRecordsPerShard = 512;  // A batch fits the L1 cache.

EngineRecord make_order_record(EngineRecordType type, EngineId engine_id, GatewayId gateway_id,
                               const auto& request) {
  return {type,
          engine_id,
          gateway_id,
          request.account_id,
          Epoch{request.epoch.get_bits()},
          request.order_id,
          request.quantity,
          request.policy.is_market() ? Price{} : request.price,
          request.reserve_price};
}

std::optional<EngineRecord> convert_message(EngineId engine_id, GatewayId gateway_id, Bytes message,
                                            LogTime time, EngineRules& rules) {
  const auto convert_order = [&](EngineRecordType type, const auto& request,
                                 InstrumentId instrument_id) {
    EngineRecord record = make_order_record(type, engine_id, gateway_id, request);
    record.stamp_sequence = rules.get_stamp_sequence(gateway_id);
    record.type = rules.find_broken_rule(record, instrument_id, time).value_or(type);
    return record;
  };
  switch (get_message_type(message)) {
    case MessageType::kEnterRequest:
    case MessageType::kExtendedEnterRequest: {
      const auto request = load_value<EnterRequest>(message);
      return convert_order(EngineRecordType::kEnter, request, request.instrument_id);
    }
    case MessageType::kSupersededEnterRequest: {
      const auto request = load_value<SupersededEnterRequest>(message);
      return convert_order(EngineRecordType::kEnter, request.convert_request(),
                           request.instrument_id);
    }
    case MessageType::kReplaceRequest:
    case MessageType::kExtendedReplaceRequest:
      return convert_order(EngineRecordType::kReplace, load_value<ReplaceRequest>(message),
                           kNoInstrument);
    case MessageType::kStamp:
      rules.on_stamp(gateway_id, load_value<Stamp>(message));
      return std::nullopt;
    case MessageType::kFenceRequest: {
      const auto fence = load_value<FenceRequest>(message);
      return EngineRecord{EngineRecordType::kFence, engine_id,
                          fence.is_kill ? kNoGateway : gateway_id, fence.account_id, fence.epoch};
    }
    case MessageType::kFirmControl:
      rules.on_firm_control(load_value<FirmControl>(message));
      return std::nullopt;
    case MessageType::kEngineCommand: {
      const StreamEvent event = load_value<EngineCommand>(message).event;
      rules.on_command(event);
      if (event.type == EventType::kInstrumentChanged ||
          (event.sequence != Sequence{} && (event.type == EventType::kTradingAction ||
                                            event.type == EventType::kMassCancelOrdered))) {
        return EngineRecord{EngineRecordType::kCommand, engine_id, kNoGateway, kNoAccount,
                            Epoch{to_underlying(event.sequence)}};
      }
      if (event.type == EventType::kMassCancelOrdered &&
          event.get_body<BreakCancel>().step == BreakCancel::Step::kCancel) {
        EngineRecord record{EngineRecordType::kCommand, engine_id, kNoGateway, event.account_id};
        record.quantity = event.get_body<BreakCancel>().is_buy ? 1 : 0;
        return record;
      }
      if (event.type == EventType::kEngineSetChanged) {
        const auto change = event.get_body<EngineSetChange>();
        return EngineRecord{EngineRecordType::kRemoval, engine_id, kNoGateway, change.account_id,
                            change.void_epoch};
      }
      if (event.type != EventType::kAccountKilled) {
        return std::nullopt;
      }
      return EngineRecord{EngineRecordType::kFence, engine_id, kNoGateway, event.account_id,
                          event.get_body<EpochChange>().epoch};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace

LogRouter::LogRouter(const CheckerConfig& config)
    : batches_(config.shard_count),
      queues_(config.shard_count),
      stream_check_{config.start_sequence, config.starts_at_genesis},
      has_other_clients_{config.has_other_clients} {
  if (config.starts_at_genesis) {
    firm_credit_check_.emplace(config);
  }
  for (const AccountConfig& account : config.accounts) {
    KESTREL_ASSERT(account.shard_index < config.shard_count, "shard_index {}", account.shard_index);
    if (account_indexes_.find_index(account.id) == kNoAccountIndex) {
      account_indexes_.add_account(account.id);
      shard_indexes_.push_back(account.shard_index);
    }
  }
}

void LogRouter::on_stream_event(const StreamEvent& event) {
  writer_.write_record({RecordType::kStreamEvent, 0, to_bytes(event)});
  ++result_.counts.stream_event_count;
  stream_check_.on_event(event, result_);
  if (event.type != EventType::kTradeReport && firm_credit_check_) {
    firm_credit_check_->on_event(event, result_);
  }
  if (event.account_id == kNoAccount) {
    for (LogBatch& batch : batches_) {
      batch.stream_events.push_back(event);
    }
  } else {
    get_batch(event.account_id).stream_events.push_back(event);
  }
  count_record();
}

void LogRouter::skip_stream_through(Sequence sequence) {
  if (sequence > get_stream_sequence()) {
    writer_.write_record({RecordType::kStreamSkip, 0, to_bytes(sequence)});
    stream_check_.skip_through(sequence);
    firm_credit_check_.reset();
    count_record();
  }
}

void LogRouter::on_engine_messages(EngineId engine_id, NodeId sender, Bytes messages,
                                   LogTime time) {
  EngineRules& rules = engine_rules_.at(to_underlying(engine_id));
  for (Bytes message; !(message = consume_message(messages)).empty();) {
    if (const auto record =
            convert_message(engine_id, GatewayId{sender.index}, message, time, rules)) {
      on_engine_record(*record);
    }
  }
}

void LogRouter::on_engine_record(const EngineRecord& record) {
  writer_.write_record({RecordType::kEngineRecord, 0, to_bytes(record)});
  ++result_.counts.engine_record_count;
  if (record.type == EngineRecordType::kCommand) {
    for (LogBatch& batch : batches_) {
      batch.engine_records.push_back(record);
    }
  } else {
    get_batch(record.account_id).engine_records.push_back(record);
  }
  count_record();
}

void LogRouter::on_source_error(LogSource source, std::string_view message) {
  writer_.write_record(
      {RecordType::kSourceError, to_underlying(source), std::as_bytes(std::span{message})});
  result_.source_errors.emplace_back(message);
  for (LogBatch& batch : batches_) {
    (source == LogSource::kStream ? batch.has_stream : batch.has_engine_logs) = false;
  }
  count_record();
}

void LogRouter::publish_batch() {
  if (std::exchange(unpublished_count_, 0) == 0 && !is_batch_announced_) {
    return;
  }
  writer_.write_record({RecordType::kBatchPublished});
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    LogBatch& batch = batches_[index];
    batch.stream_sequence = get_stream_sequence();
    queues_[index].push_batch(batch);
    batch.stream_events.clear();
    batch.engine_records.clear();
  }
}

void LogRouter::announce_batch() { std::ranges::for_each(queues_, &LogQueue::announce_batch); }

void LogRouter::publish_announced_batch(const std::function<void()>& feed_records) {
  is_batch_announced_ = true;
  feed_records();
  publish_batch();
  is_batch_announced_ = false;
}

std::size_t LogRouter::count_queued_batches() const {
  return std::ranges::max(queues_ | std::views::transform(&LogQueue::get_size));
}

LogBatch& LogRouter::get_batch(AccountId account_id) {
  const AccountIndex index = account_indexes_.find_index(account_id);
  return batches_[index != kNoAccountIndex ? shard_indexes_[index]
                                           : to_underlying(account_id) % batches_.size()];
}

void LogRouter::count_record() {
  if (++unpublished_count_ >= kBatchRecordsPerShard * batches_.size() && !is_batch_announced_) {
    publish_batch();
  }
}

void LogRouter::finish_checks() {
  if (batches_.front().has_stream) {
    stream_check_.finish_checks(has_other_clients_, result_);
  }
}

}  // namespace kestrel::history
