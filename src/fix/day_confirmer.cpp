#include "fix/day_confirmer.h"

#include <utility>

namespace kestrel::fix {
namespace {

/// Returns the time at which `request` was first sent, by the client's clock.
WallTime find_first_sending_time(const Message& request) {
  const auto get_time = [&](Tag tag) {
    return parse_timestamp(get_field(request, tag, request.at(Tag::kSendingTime)));
  };
  // With PossResend, OrigSendingTime is that of the application's resend, not of the request.
  const bool is_duplicate = get_field(request, Tag::kPossDupFlag) == "Y";
  const WallTime sending_time = get_time(is_duplicate ? Tag::kOrigSendingTime : Tag::kSendingTime);
  const bool needs_transact_time = get_field(request, Tag::kPossResend) == "Y" ||
                                   (is_duplicate && !request.contains(Tag::kOrigSendingTime));
  return needs_transact_time ? std::min(sending_time, get_time(Tag::kTransactTime)) : sending_time;
}

}  // namespace

bool is_resend(const Message& request) {
  return get_field(request, Tag::kPossDupFlag) == "Y" ||
         get_field(request, Tag::kPossResend) == "Y";
}

bool is_resend_from_before(const Message& request, WallTime arrival_time, WallTime time) {
  return is_resend(request) && time != WallTime{} &&
         parse_timestamp(request.at(Tag::kSendingTime)) - find_first_sending_time(request) >
             arrival_time - time;
}

void DayConfirmer::follow_account(const LoginStore& store, const OrderTracker& tracker) {
  store_ = &store;
  tracker_ = &tracker;
  apply_logon_answer();
}

void DayConfirmer::on_logon(const Logon& logon) {
  logon_sending_time_ = logon.sending_time;
  record_sending_time(logon.sending_time);
  const bool is_within_session = std::exchange(has_logon_, true);
  if (!is_within_session) {
    min_sending_time_ = now_.monotonic;
  }
  if (!logon.is_reset) {
    return;
  }
  clock_sample_.reset();
  confirmation_ = {is_within_session ? confirmation_.day : TradingDay{}};
  if (first_number_after_logon_) {
    first_number_after_logon_ = 0;
  }
}

void DayConfirmer::on_early_input_end(int first_number) {
  first_number_after_logon_ = first_number;
  apply_logon_answer();
}

void DayConfirmer::apply_logon_answer() {
  if (!first_number_after_logon_ || !tracker_->has_reconciled()) {
    return;
  }
  if (const std::optional<TradingDay> day = tracker_->get_login_day()) {
    if (!is_confirmed(*day)) {
      confirmation_ = {*day, *first_number_after_logon_};
    }
    has_own_confirmation_ = true;
  }
  first_number_after_logon_.reset();
}

void DayConfirmer::on_test_request_sent() {
  test_request_time_ = now_.monotonic;
  requested_day_ = tracker_->is_current() ? std::optional{get_target_day()} : std::nullopt;
}

void DayConfirmer::on_test_request_answered(int answer_number) {
  min_sending_time_ = test_request_time_;
  if (const std::optional<TradingDay> day = std::exchange(requested_day_, std::nullopt)) {
    if (confirmation_.day != *day) {
      confirmation_ = {*day, answer_number + 1};
      client_clock_.reset();
    }
    has_own_confirmation_ = true;
  }
}

void DayConfirmer::on_test_answer_seen(const Message& heartbeat) {
  const std::string& text = heartbeat.at(Tag::kSendingTime);
  const Duration resolution = text.find('.') == std::string::npos ? Duration{1s} : 1ms;
  clock_sample_ = {get_number(heartbeat, Tag::kMsgSeqNum),
                   parse_timestamp(text).time_since_epoch() + resolution -
                       test_request_time_.time_since_epoch()};
}

void DayConfirmer::on_tracker_slice() {
  apply_logon_answer();
  update_offsets();
}

void DayConfirmer::record_sending_time(WallTime time) {
  const std::int64_t offset =
      std::chrono::floor<std::chrono::milliseconds>(time - now_.wall).count();
  unstored_milliseconds_ = std::max(unstored_milliseconds_.value_or(offset), offset);
  update_offsets();
}

void DayConfirmer::update_offsets() {
  if (!tracker_->has_reconciled()) {
    return;
  }
  if (offsets_.day_index != own_store_.get_day_index()) {
    offsets_ = {.day_index = own_store_.get_day_index(),
                .previous_day_milliseconds = offsets_.day_milliseconds};
  }
  if (offsets_.first_sending_time == WallTime{}) {
    offsets_.first_sending_time = logon_sending_time_;
  }
  if (const auto offset = std::exchange(unstored_milliseconds_, std::nullopt)) {
    offsets_.day_milliseconds = std::max(offsets_.day_milliseconds, *offset);
  }
}

std::optional<Duration> DayConfirmer::find_previous_day_offset() const {
  if (has_previous_day()) {
    return std::min<Duration>(offsets_.previous_day_milliseconds * 1ms, kMaxClockSkew);
  }
  const Duration close_duration = tracker_->get_close_duration();
  return close_duration >= kMaxClockSkew ? std::optional{kMaxClockSkew - close_duration}
                                         : std::nullopt;
}

// With only PossDupFlag, the MsgSeqNum shows whether the first sending followed a Logon.
bool DayConfirmer::may_precede_unseen_step(const Message& request) const {
  const WallTime start_time = get_day_start_time();
  if (get_field(request, Tag::kPossResend) != "Y" || start_time == WallTime{} ||
      has_previous_day()) {
    return false;
  }
  const WallTime time =
      parse_timestamp(get_field(request, Tag::kTransactTime, request.at(Tag::kSendingTime)));
  const bool is_within_sessions =  // Either time may have whole seconds.
      time >= std::chrono::floor<std::chrono::seconds>(offsets_.first_sending_time) &&
      time < parse_timestamp(request.at(Tag::kSendingTime)) + 1s;
  return !is_within_sessions && find_first_sending_time(request) <=
                                    start_time + find_previous_day_offset().value_or(kMaxClockSkew);
}

// The client's clock may have stepped. The request lies between the previous day's offset and the
// sample, so the higher one covers a step. A higher offset than the sample's shows a further step.
bool DayConfirmer::follows_day_start(const Message& request, int number) const {
  const std::optional<Duration> previous_offset = find_previous_day_offset();
  if (!previous_offset || !clock_sample_ || clock_sample_->number < number) {
    return false;
  }
  const Duration offset =
      clock_sample_->max_offset + now_.monotonic.time_since_epoch() - now_.wall.time_since_epoch();
  return offsets_.day_milliseconds * 1ms <= offset &&
         find_first_sending_time(request) >
             get_day_start_time() + std::max(offset, *previous_offset);
}

bool DayConfirmer::lacks_clock_sample(int number) const {
  const bool is_confirmed_number =
      number >= confirmation_.first_number &&
      is_confirmed({store_->get_trading_day(), store_->get_generation()});
  return tracker_->is_current() && !is_confirmed_number && find_previous_day_offset() &&
         (!clock_sample_ || clock_sample_->number < number);
}

void DayConfirmer::on_message(const Message& message) {
  const WallTime time = parse_timestamp(message.at(Tag::kSendingTime));
  record_sending_time(time);
  const Duration offset = time.time_since_epoch() - min_sending_time_.time_since_epoch();
  const ClientClock previous = client_clock_.value_or(ClientClock{time, offset});
  client_clock_ = {std::min(previous.first_time, time), std::min(previous.max_offset, offset)};
}

bool DayConfirmer::is_stale_resend(const Message& request, WallTime arrival_time) const {
  const WallTime start_time = get_day_start_time();
  if (is_resend_from_before(request, arrival_time, start_time)) {
    return true;
  }
  if (!is_resend(request) || !client_clock_ || start_time == WallTime{}) {
    return false;
  }
  // Its own delay makes a resend look younger. Each of these times follows the close regardless.
  const MonotonicTime open_time = now_.monotonic - (now_.wall - start_time);
  const WallTime client_open_time{open_time.time_since_epoch() + client_clock_->max_offset};
  // After a backward step, the request may have the earlier clock's time. Whole seconds are no
  // step.
  Duration offset = find_previous_day_offset().value_or(Duration::max());
  if (!has_previous_day()) {  // A long close gives only a limit, which the clock need not have had.
    offset = std::min<Duration>(offset, offsets_.day_milliseconds * 1ms);
  }
  if (start_time + offset > client_open_time + 1s) {
    return find_first_sending_time(request) < start_time + offset;
  }
  return find_first_sending_time(request) <
         std::min({client_clock_->first_time, client_open_time, start_time + kMaxClockSkew});
}

bool DayConfirmer::needs_test_request() const {
  return tracker_->is_current() && confirmation_.day != get_target_day() &&
         requested_day_ != get_target_day();
}

std::optional<std::uint32_t> DayConfirmer::find_request_day(const Message& request,
                                                            WallTime arrival_time) const {
  const TradingDay today{store_->get_trading_day(), store_->get_generation()};
  const WallTime start_time = get_day_start_time();
  if (is_stale_resend(request, arrival_time) || may_precede_unseen_step(request)) {
    return std::nullopt;
  }
  const int number = get_number(request, Tag::kMsgSeqNum);
  if (number >= confirmation_.first_number) {
    if (is_confirmed(today)) {
      // A resend is known to be of the next day only once that has a start time.
      const bool is_of_next_day = confirmation_.day == get_target_day() && !is_resend(request);
      return is_of_next_day ? confirmation_.day.number : today.number;
    }
    if (has_own_confirmation_) {
      return follows_day_start(request, number) ? std::optional{today.number} : std::nullopt;
    }
  }
  // Until the first recovery ends, a request can only reduce orders. Day 1 has no start time.
  const bool follows_logon_answer =
      first_number_after_logon_ && number >= *first_number_after_logon_;
  if (follows_logon_answer || start_time == WallTime{} ||
      find_first_sending_time(request) > start_time + kMaxClockSkew ||
      follows_day_start(request, number)) {
    return today.number;
  }
  return std::nullopt;
}

TradingDay DayConfirmer::get_target_day() const {
  return {store_->get_trading_day() + (tracker_->is_market_closed() ? 1 : 0),
          store_->get_generation()};
}

bool DayConfirmer::is_confirmed(TradingDay day) const {
  const TradingDay confirmed_day = confirmation_.day;
  return confirmed_day.generation == day.generation && confirmed_day.number >= day.number;
}

}  // namespace kestrel::fix
