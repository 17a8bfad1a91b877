#include "fix/day_confirmer.h"

#include <utility>

#include "fix/logon.h"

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

void DayConfirmer::on_logon(bool is_reset) {
  const bool is_within_session = std::exchange(has_logon_, true);
  if (!is_within_session) {
    min_sending_time_ = now_.monotonic;
  }
  if (!is_reset) {
    return;
  }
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

void DayConfirmer::on_message(const Message& message) {
  const WallTime time = parse_timestamp(message.at(Tag::kSendingTime));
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
  return find_first_sending_time(request) <
         std::min({client_clock_->first_time,
                   WallTime{open_time.time_since_epoch() + client_clock_->max_offset},
                   start_time + kMaxClockSkew});
}

bool DayConfirmer::needs_test_request() const {
  return tracker_->is_current() && confirmation_.day != get_target_day() &&
         requested_day_ != get_target_day();
}

std::optional<std::uint32_t> DayConfirmer::find_request_day(const Message& request,
                                                            WallTime arrival_time) const {
  const TradingDay today{store_->get_trading_day(), store_->get_generation()};
  const WallTime start_time = get_day_start_time();
  if (is_stale_resend(request, arrival_time)) {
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
      return std::nullopt;
    }
  }
  // Until the first recovery ends, a request can only reduce orders. Day 1 has no start time.
  const bool follows_logon_answer =
      first_number_after_logon_ && number >= *first_number_after_logon_;
  if (follows_logon_answer || start_time == WallTime{} ||
      find_first_sending_time(request) > start_time + kMaxClockSkew) {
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
