#include "fix/session.h"

#include <spdlog/spdlog.h>

#include <cstdint>

#include "fix/login_owner.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kReadSize = 64 << 10;
constexpr Duration kLoginSaveInterval = 10s;
constexpr std::uint64_t kMaxUnsavedLoginCount = 1 << 20;  // Exceeds those of that interval.

}  // namespace

Session::Session(AdapterContext& context, const std::string& username, const SavedLogin& login)
    : Session{context,
              {username, std::string{trim_text(login.password)}},
              login.run,
              login.login_number + kMaxUnsavedLoginCount,
              login.accepted_login} {
  has_connection_ended_ = true;
  update_saved_login();
}

Session::Session(AdapterContext& context, const LogonCredentials& credentials, std::uint64_t run,
                 std::uint64_t last_login_number, const AcceptedLogin& last_accepted_login)
    : credentials_{credentials},
      context_{context, credentials.username, client_, engine_},
      socket_{context.runtime.create_gateway_socket()},
      client_{{.username = pad_text<Username>(credentials.username).value(),
               .password = pad_text<Password>(credentials.password).value(),
               .gateway_count = context.runtime.get_gateway_count(),
               .max_output_bytes = SIZE_MAX,  // No cancel is refused; RequestHandler limits orders.
               .run = run,
               .client_token = context.client_token ^ std::hash<std::string>{}(get_username()),
               .max_output_delay = Duration::max(),
               .reports_trading_status = context.reports_security_status,
               .uses_all_accounts = true,
               .last_login_number = last_login_number,
               .last_accepted_login = last_accepted_login},
              *this,
              accounts_,
              this} {}

void Session::poll_gateway() {
  const MonotonicTime now = context_.adapter.now.monotonic;
  std::array<std::byte, kReadSize> buffer;
  const Result<Bytes> input = socket_->read(buffer);
  if (!input) {
    client_.on_disconnect(now, input.error().message);
  } else if (!input->empty()) {
    context_.gateway_read_time = context_.adapter.runtime.read_clocks();
    client_.on_data(*input, context_.gateway_read_time.monotonic);
  }
  accounts_.on_poll();
  client_.on_poll(now);
}

MonotonicTime Session::get_poll_deadline() const {
  return client_.get_output_size() > 0
             ? context_.adapter.now.monotonic
             : std::min(client_.get_poll_deadline(), accounts_.get_poll_deadline());
}

void Session::process_slice() {
  accounts_.process_slice();
  day_confirmer_->on_tracker_slice();
  request_handler_->process_deferred_requests();
}

void Session::on_recovery_timeout() {
  if (AccountSession* const account =
          day_confirmer_->is_current() ? nullptr : accounts_.find_current_account()) {
    day_confirmer_->follow_account(account->get_store(), account->get_tracker());
  }
}

bool Session::needs_clock_sample(const InboundMessage& input) const {
  using namespace message_type;
  const int number = engine_->get_next_inbound_number();
  if (!day_confirmer_->lacks_clock_sample(number)) {
    return false;
  }
  const auto [request, error] = decode_message(input);
  const std::string type = get_field(request, Tag::kMsgType);
  const WallTime now = context_.adapter.now.wall;
  return error.text.empty() && get_number(request, Tag::kMsgSeqNum) == number &&
         (type == kNewOrderSingle || type == kOrderCancelReplaceRequest ||
          type == kOrderMassCancelRequest) &&
         !day_confirmer_->is_stale_resend(request, now) &&
         !day_confirmer_->find_request_day(request, now);
}

void Session::on_connection_end() {
  has_connection_ended_ = true;
  if (request_handler_) {
    request_handler_->on_connection_end();
  }
}

void Session::update_saved_login() {
  const AdapterContext& adapter = context_.adapter;
  const bool is_needed =
      adapter.keyring && state_ != State::kClosed &&
      (has_connection_ended_ || !is_ready()
           ? has_pending_cancels()
           : accounts_.has_overdue_cancel() && !accounts_.has_cancel_on_disconnect());
  if (!is_needed) {
    return delete_saved_login();
  }
  if (save_time_ && adapter.now.monotonic < *save_time_ + kLoginSaveInterval) {
    return;
  }
  save_time_ = adapter.now.monotonic;
  const SavedLogin login{client_.get_run(), client_.get_login_number(),
                         client_.get_accepted_login(),
                         pad_text<Password>(credentials_.password).value()};
  if (const Result<> result = adapter.keyring->save_login(get_username(), login); !result) {
    spdlog::warn("after a crash, the cancels of {} would wait for its next logon: {}",
                 get_username(), result.error().message);
  }
}

void Session::delete_saved_login() {
  if (std::exchange(save_time_, std::nullopt)) {
    context_.adapter.keyring->delete_login(get_username(), client_.get_run());
  }
}

// Only a pursuit after a crash has ended before its authentication.
bool Session::has_pending_cancels() {
  return (has_connection_ended_ && state_ == State::kAuthenticating) ||
         client_.has_pending_reductions() || accounts_.has_unsent_cancels();
}

const char* Session::find_end_reason() const {
  if (const auto reason = client_.get_stop_reason()) {
    return get_stop_message(*reason);
  }
  switch (accounts_.get_state()) {
    case AccountSet::State::kIncomplete:
      return "another login has taken an account of this session";
    case AccountSet::State::kInvalid:
      return "the login's accounts have changed, or another login has taken one";
    case AccountSet::State::kComplete:
      break;
  }
  return nullptr;
}

void Session::save_state() {
  if (engine_) {
    accounts_.save_state();
    engine_->save_state();
  }
  update_saved_login();
}

void Session::stop_engine() {
  if (engine_) {
    accounts_.stop_reports();
  }
  save_state();
  engine_.reset();
}

void Session::flush_gateway_output() {
  is_flushing_ = state_ != State::kClosed;
  client_.flush();
  is_flushing_ = false;
}

void Session::on_fix_request(const Message& request, WallTime arrival_time) {
  day_confirmer_->on_message(request);
  request_handler_->on_request(request, arrival_time);
}

void Session::claim_stored_rows() {
  std::vector<soup::Grant> grants;
  for (std::size_t index = 0; index < client_.get_account_count(); ++index) {
    if (const std::optional<soup::Grant>& grant = client_.get_grant(index)) {
      grants.push_back(*grant);
    }
  }
  if (!grants.empty()) {
    claim_stored_login(context_.adapter.database, credentials_, grants);
  }
}

void Session::on_session_start(std::size_t /*gateway_index*/, const soup::LoginAccepted& /*login*/,
                               bool is_resumed) {
  AdapterContext& adapter = context_.adapter;
  claim_stored_rows();
  accounts_.on_session_start(is_resumed, has_connection_ended_);
  adapter.recovery_count.add(is_resumed ? 0 : 1);
  if (accounts_.get_state() == AccountSet::State::kInvalid) {
    state_ = State::kClosed;
  } else if (state_ == State::kAuthenticating) {
    state_ = State::kAuthenticated;
    AccountSession& account = accounts_.get_first_account();
    day_confirmer_.emplace(account.get_store(), account.get_tracker(), adapter.now);
    request_handler_.emplace(context_, accounts_, *day_confirmer_);
    if (has_connection_ended_) {
      accounts_.stop_reports();
    }
  }
}

}  // namespace kestrel::fix
