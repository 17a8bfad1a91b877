#include "replay/recorded_load.h"

#include <spdlog/spdlog.h>

#include "bench/ouch_requests.h"
#include "core/password.h"

namespace kestrel {
namespace {

constexpr Password kPassword = *pad_text<Password>("SECRET");
constexpr bench::WorkloadConfig kWorkload{.rates = {.rate = 1e6}, .seed = 1};

Genesis make_genesis(const RecordedLoadConfig& config) {
  Genesis genesis{
      .instruments = bench::generate_instruments(config.instrument_count, kWorkload.seed),
      .engine_count = static_cast<std::uint8_t>(config.cluster.engine_count)};
  for (Instrument& instrument : genesis.instruments) {
    instrument.engine_id =
        static_cast<EngineId>(to_underlying(instrument.id) % config.cluster.engine_count);
  }
  for (std::uint32_t index = 0; index < config.account_count; ++index) {
    if (index % config.accounts_per_login == 0) {
      const Username username = pad_text<Username>(fmt::format("U{}", index)).value();
      genesis.logins.push_back({{username, true, false, hash_password({}, username, kPassword)}});
    }
    genesis.accounts.push_back({AccountId{index}, kMaxBalance});
    genesis.logins.back().account_ids.push_back(AccountId{index});
  }
  config.change_genesis(genesis);
  return genesis;
}

}  // namespace

RecordedLoad::RecordedLoad(const RecordedLoadConfig& config)
    : accounts_per_login_{config.accounts_per_login},
      genesis_{make_genesis(config)},
      cluster_{config.cluster, genesis_},
      workload_{kWorkload, genesis_.instruments,
                bench::draw_zipf_shares(config.account_count, 0, bench::Random{kWorkload.seed}),
                0} {
  spdlog::set_level(spdlog::level::warn);
  for (auto& [node_id, process] : cluster_.get_processes()) {
    if (process.node) {
      process.node = std::make_unique<RecordingNode>(std::move(process.node));
    }
  }
  cluster_.run_for(500ms);
  for (const Login& login : genesis_.logins) {
    const auto gateway_id = static_cast<GatewayId>(connections_.size() % config.gateway_count != 0);
    connections_.emplace_back(
        *this, make_gateway_node(gateway_id),
        ClientSessionConfig{login.credential.username, kPassword, accounts_per_login_});
  }
  const MonotonicTime deadline = get_time() + 5s;
  while (!std::ranges::all_of(connections_, &ClientSession::are_all_accounts_ready,
                              &Connection::session)) {
    KESTREL_ASSERT(get_time() < deadline, "the logins did not complete");
    run_step();
  }
  workload_.on_start(*this);
}

void RecordedLoad::enter_and_cancel_orders(std::uint32_t order_count) {
  const Instrument& instrument = genesis_.instruments.front();
  for (const bench::Action action : {bench::Action::kNew, bench::Action::kCancel}) {
    for (bench::AccountSlot slot = 0; slot < genesis_.accounts.size(); ++slot) {
      const std::uint32_t first_id = to_underlying(get_next_order_id(slot)) -
                                     (action == bench::Action::kCancel ? order_count : 0);
      for (std::uint32_t id = first_id; id < first_id + order_count; ++id) {
        submit_request({.symbol = instrument.symbol,
                        .account_slot = slot,
                        .order_id = OrderId{id},
                        .price = bench::get_middle_price(instrument),
                        .quantity = 1,
                        .action = action});
      }
      run_step();
    }
  }
  workload_.on_start(*this);
}

void RecordedLoad::send_requests(std::size_t request_count, std::size_t requests_per_step) {
  for (std::size_t count = 1; count <= request_count; ++count) {
    submit_request(workload_.take_request(*this));
    if (count % requests_per_step == 0) {
      run_step();
    }
  }
}

NodeReplay RecordedLoad::start_replay(NodeId node_id) {
  return {cluster_.get_processes().at(node_id).context.value(), get_node(node_id).get_inputs()};
}

OrderId RecordedLoad::get_next_order_id(bench::AccountSlot slot) const {
  return connections_[slot / accounts_per_login_].session.get_next_order_id(slot %
                                                                            accounts_per_login_);
}

bool RecordedLoad::is_order_closed(bench::AccountSlot slot, OrderId order_id) const {
  const ClientSession& session = connections_[slot / accounts_per_login_].session;
  return !session.get_orders(slot % accounts_per_login_).has_order(order_id) &&
         order_id < get_next_order_id(slot);
}

RecordingNode& RecordedLoad::get_node(NodeId node_id) {
  return static_cast<RecordingNode&>(*cluster_.get_processes().at(node_id).node);
}

void RecordedLoad::submit_request(const bench::ScheduledRequest& request) {
  Connection& connection = connections_[request.account_slot / accounts_per_login_];
  ClientSession& session = connection.session;
  const auto account_index = static_cast<std::uint8_t>(request.account_slot % accounts_per_login_);
  bool is_queued = false;
  if (request.action == bench::Action::kCancel) {
    is_queued = session.cancel_order({request.order_id, 0, account_index}).has_value();
  } else if (request.action == bench::Action::kReplace) {
    is_queued = session.replace_order(make_replace_order(request, account_index)).has_value();
  } else {
    is_queued = session.enter_order(make_enter_order(request, account_index)).has_value();
  }
  KESTREL_ASSERT(is_queued, "the client refused order {}", request.order_id);
  gateway_request_count_ += connection.gateway_id.index == 0 ? 1 : 0;
}

void RecordedLoad::run_step() {
  for (Connection& connection : connections_) {
    connection.session.on_poll(get_time());
  }
  cluster_.run_for(100us);
  for (Connection& connection : connections_) {
    if (ByteBuffer& received = connection.socket->received; !received.empty()) {
      connection.session.on_data(received, get_time());
      received.clear();
    }
  }
}

RecordedLoad::Connection::Connection(RecordedLoad& load, NodeId gateway_id,
                                     const ClientSessionConfig& config)
    : load{load}, gateway_id{gateway_id}, session{config, *this, listener} {}

void RecordedLoad::Connection::connect(std::size_t /*gateway_index*/) {
  auto& sockets = load.cluster_.get_processes().at(gateway_id).connections.sockets;
  id = static_cast<ConnectionId>(sockets.size());
  socket = &sockets.emplace_back();
  load.get_node(gateway_id).on_input({NodeInput::Type::kConnect, load.cluster_.get_time(), {}, id});
}

std::size_t RecordedLoad::Connection::write(Bytes bytes) {
  load.get_node(gateway_id)
      .on_input({NodeInput::Type::kData, load.cluster_.get_time(), {.payload = bytes}, id});
  return bytes.size();
}

void RecordedLoad::Connection::close() { KESTREL_ASSERT(false, "connection {} failed", id); }

}  // namespace kestrel
