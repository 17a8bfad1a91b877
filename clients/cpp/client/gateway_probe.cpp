#include "client/gateway_probe.h"

#include <algorithm>
#include <array>
#include <functional>
#include <string_view>
#include <utility>

namespace kestrel {

GatewayProbe::GatewayProbe(std::vector<ClientSocket::Address> addresses, const Username& username,
                           const Password& password, Duration interval)
    : socket_{std::move(addresses)},
      request_{username, password, *pad_text<soup::SessionName>("PROBE")},
      interval_{interval +
                interval / 1024 *
                    static_cast<int>(std::hash<std::string_view>{}(trim_text(username)) % 1024)} {}

bool GatewayProbe::poll_gateway(std::size_t gateway_index, MonotonicTime now) {
  if (!next_time_ || now >= *next_time_) {
    const bool is_due = next_time_.has_value();
    reset();
    next_time_ = now + interval_;
    if (is_due) {
      is_connected_ = true;
      socket_.connect(gateway_index);
      soup::append_login_request(output_, request_);
    }
  }
  if (!is_connected_) {
    return false;
  }
  if (!output_.empty()) {
    output_.erase(output_.begin(), output_.begin() + socket_.write(output_));
  }
  std::array<std::byte, 4096> buffer;
  const Result<Bytes> input = socket_.read(buffer);
  if (input && input->empty()) {
    return false;
  }
  ByteBuffer expected;
  soup::append_login_rejected(expected, soup::LoginRejectReason::kSessionUnavailable);
  const bool is_answered = input && std::ranges::equal(*input, expected);
  reset();
  return is_answered;
}

void GatewayProbe::reset() {
  next_time_.reset();
  if (std::exchange(is_connected_, false)) {
    output_.clear();
    socket_.close();
  }
}

}  // namespace kestrel
