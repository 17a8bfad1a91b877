#include <thread>

#include "central_check/backends.h"
#include "central_check/native_protocol.h"
#include "config/genesis_file.h"
#include "core/cpu_affinity.h"
#include "core/prefetch.h"

namespace kestrel::central_check {
namespace {

class NativeService {
 public:
  explicit NativeService(const Genesis& genesis) : funds_{make_initial_funds(genesis)} {}

  Result<> start_thread(const Deployment& deployment, std::optional<int> cpu) {
    auto transport = open_check_transport(deployment, kServiceNode);
    KESTREL_RETURN_IF_ERROR(transport);
    transport_ = std::move(*transport);
    const std::vector<int> caller_cpus = get_thread_affinity();
    KESTREL_RETURN_IF_ERROR(set_thread_affinity(cpu ? std::vector{*cpu} : caller_cpus));
    thread_ = std::jthread{
        [this, cpu](const std::stop_token& stop) { serve_requests(stop, cpu.has_value()); }};
    return set_thread_affinity(caller_cpus);
  }

 private:
  struct GatewayState {
    std::uint64_t nonce = 0;
    std::uint64_t next_sequence = 0;
    std::array<Verdict, kWindowSize> verdicts{};  // By sequence, to answer retransmissions.
  };

  void serve_requests(const std::stop_token& stop, bool should_spin) {
    const NetworkTransport::Handler handler = [this](const Datagram& datagram) {
      on_request(datagram);
    };
    while (!stop.stop_requested()) {
      const bool is_idle = transport_.receive_batch(handler) == BatchStatus::kEmpty;
      if (is_idle && !should_spin) {
        transport_.network->wait_for_input(10ms);
        transport_.network->receive_unicast(handler);  // Consumes a ring's wakeup packet.
      }
    }
  }

  void on_request(const Datagram& datagram) {
    Bytes operations = datagram.payload;
    const auto header = load_value<BatchHeader>(operations);
    operations = operations.subspan(sizeof(header));
    GatewayState& gateway = gateways_.at(datagram.source.index);
    if (std::exchange(gateway.nonce, header.gateway_nonce) != header.gateway_nonce) {
      gateway.next_sequence = 0;
    }
    if (header.first_sequence > gateway.next_sequence) {
      return;  // An earlier request was lost. The gateway retransmits both.
    }
    for (Bytes remaining = operations;
         const auto operation = consume_value<Operation>(remaining);) {
      prefetch_line(&funds_.at(operation->account_index));
    }
    reply_.clear();
    for (std::uint64_t sequence = header.first_sequence;
         const auto operation = consume_value<Operation>(operations); ++sequence) {
      Verdict& verdict = gateway.verdicts[sequence % kWindowSize];
      if (sequence == gateway.next_sequence) {
        verdict = apply_operation(*operation);
        ++gateway.next_sequence;
      }
      reply_.push_back(verdict);
    }
    transport_.send_batch(datagram.source, header, std::as_bytes(std::span{reply_}));
  }

  Verdict apply_operation(const Operation& operation) {
    Money& funds = funds_[operation.account_index];
    if (funds + operation.increment < Money{}) {
      return Verdict::kRefused;
    }
    funds += operation.increment;
    return Verdict::kApplied;
  }

  std::vector<Money> funds_;
  std::vector<GatewayState> gateways_{kMaxGatewayCount};
  std::vector<Verdict> reply_;
  CheckTransport transport_;
  std::jthread thread_;
};

}  // namespace

Result<ServiceHandle> start_native_service(const Deployment& deployment, std::optional<int> cpu) {
  const auto genesis = load_genesis(deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  auto service = std::make_shared<NativeService>(*genesis);
  KESTREL_RETURN_IF_ERROR(service->start_thread(deployment, cpu));
  return service;
}

}  // namespace kestrel::central_check
