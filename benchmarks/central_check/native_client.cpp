#include <algorithm>

#include "central_check/backends.h"
#include "central_check/native_protocol.h"

namespace kestrel::central_check {
namespace {

constexpr Duration kRetransmitTimeout = 6ms;

/// Repairs loss by go-back-N.
class NativeClient final : public CheckClient {
 public:
  NativeClient(const NodeContext& context, CheckTransport transport)
      : transport_{std::move(transport)},
        nonce_{context.nonce},
        max_batch_size_{(context.config.get_max_payload_size() - sizeof(BatchHeader)) /
                        sizeof(Operation)},
        batch_count_{add_batch_counter(context.metrics)} {}

  std::size_t send_operations(std::span<const Operation> operations, MonotonicTime now) override {
    if (std::exchange(has_progress_, false) || in_flight_count_ == 0) {
      retransmit_deadline_ = now + kRetransmitTimeout;
    } else if (now >= retransmit_deadline_) {
      retransmit_deadline_ = now + kRetransmitTimeout;
      in_flight_count_ = 0;
    }
    const std::size_t limit = std::min(operations.size(), kWindowSize);
    while (in_flight_count_ < limit) {
      const std::size_t count = std::min(limit - in_flight_count_, max_batch_size_);
      if (count < max_batch_size_ && in_flight_count_ > 0) {
        break;
      }
      transport_.send_batch(kServiceNode, {nonce_, verdict_count_ + in_flight_count_},
                            std::as_bytes(operations.subspan(in_flight_count_, count)));
      in_flight_count_ += count;
      batch_count_.add();
    }
    return in_flight_count_;
  }

  void receive_verdicts(std::vector<Verdict>& verdicts) override {
    const NetworkTransport::Handler handler = [this, &verdicts](const Datagram& datagram) {
      on_reply(datagram.payload, verdicts);
    };
    while (in_flight_count_ > 0 && transport_.receive_batch(handler) != BatchStatus::kEmpty) {
    }
  }

 private:
  void on_reply(Bytes payload, std::vector<Verdict>& verdicts) {
    const auto header = consume_value<BatchHeader>(payload);
    if (!header || header->gateway_nonce != nonce_) {
      return;
    }
    for (std::uint64_t sequence = header->first_sequence;
         const auto verdict = consume_value<Verdict>(payload); ++sequence) {
      if (sequence == verdict_count_) {
        verdicts.push_back(*verdict);
        ++verdict_count_;
        --in_flight_count_;
        has_progress_ = true;
      }
    }
  }

  CheckTransport transport_;
  std::uint64_t nonce_;
  std::size_t max_batch_size_;
  Metric& batch_count_;
  std::uint64_t verdict_count_ = 0;
  std::size_t in_flight_count_ = 0;
  bool has_progress_ = false;
  MonotonicTime retransmit_deadline_;
};

}  // namespace

Result<std::unique_ptr<CheckClient>> open_native_client(const Deployment& deployment,
                                                        const NodeContext& context) {
  auto transport = open_check_transport(deployment, context.node_id);
  KESTREL_RETURN_IF_ERROR(transport);
  return std::make_unique<NativeClient>(context, std::move(*transport));
}

}  // namespace kestrel::central_check
