#include "fix/message_sender.h"

#include <spdlog/spdlog.h>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

Message make_gap_fill(int next_number) {
  return {{Tag::kMsgType, message_type::kSequenceReset},
          {Tag::kGapFillFlag, "Y"},
          {Tag::kNewSeqNo, std::to_string(next_number)}};
}

}  // namespace

void MessageSender::set_state(State state) {
  state_ = state;
  last_resend_number_ = state == State::kClosed ? 0 : last_resend_number_;
}

void MessageSender::send_report(const Message& report) {
  if (is_ready()) {
    send_message(report, /*is_report=*/true);
  } else {
    queued_size_ += store_.push_report(report);
  }
}

void MessageSender::start_resend(int first_number, int last_number) {
  next_resend_number_ = first_number;
  last_resend_number_ = last_number;
  resend_slice();
}

bool MessageSender::has_pending_work() const {
  return is_resending() ? output_.size() < kReportPauseSize
                        : can_send_reports() && store_.has_queued_reports();
}

void MessageSender::send_slice() {
  if (is_resending() && has_pending_work()) {
    return resend_slice();
  }
  for (int count = 0; count < context_.slice_size && has_pending_work(); ++count) {
    if (Message report = store_.pop_report(); !report.empty()) {
      send_message(std::move(report), /*is_report=*/true);
    }
  }
}

void MessageSender::send_message(Message message, bool is_report) {
  KESTREL_ASSERT(!is_resending(), "login {} is resending message {}", store_.get_username(),
                 next_resend_number_);
  context_.report_count.add(is_report ? 1 : 0);
  store_.append_message(write_message(std::move(message), store_.get_next_outbound_number()),
                        is_report);
}

void MessageSender::resend_slice() {
  const int last_number = next_resend_number_ + std::min(last_resend_number_ - next_resend_number_,
                                                         context_.slice_size - 1);
  std::map<int, std::string> texts = store_.load_messages(next_resend_number_, last_number);
  const auto fill_gap = [&](int next_number) {
    if (next_resend_number_ < next_number) {
      resend_message(make_gap_fill(next_number), std::exchange(next_resend_number_, next_number));
    }
  };
  for (int number = next_resend_number_; number <= last_number; ++number) {
    Message message = parse_stored_message(texts[number]);
    if (message.empty()) {
      spdlog::error("the stored message {} of login {} is corrupt or missing", number,
                    store_.get_username());
      message = make_lost_message_news();
    } else if (is_session_message(texts[number]) &&
               message[Tag::kMsgType] != message_type::kReject) {  // That answers a request.
      continue;
    }
    fill_gap(number);
    resend_message(std::move(message), next_resend_number_++);
  }
  fill_gap(last_number + 1);
}

void MessageSender::resend_message(Message message, int number) {
  message[Tag::kPossDupFlag] = "Y";
  // A client logs out if OrigSendingTime is the later one, as after a backward step of the clock.
  const std::string now = format_timestamp(context_.now.wall);
  message[Tag::kOrigSendingTime] = std::min(get_field(message, Tag::kSendingTime, now), now);
  write_message(std::move(message), number);
}

std::string MessageSender::write_message(Message message, int number) {
  message[Tag::kMsgSeqNum] = std::to_string(number);
  message[Tag::kSenderCompId] = kAdapterCompId;
  message[Tag::kSendingTime] = format_timestamp(context_.now.wall);
  message[Tag::kTargetCompId] = store_.get_username();
  std::string text = encode_message(message);
  if (state_ != State::kClosed) {
    output_ += text;
    last_output_time_ = context_.now.monotonic;
  }
  return text;
}

}  // namespace kestrel::fix
