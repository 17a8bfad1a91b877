#include <algorithm>
#include <numeric>

#include "fix/logon.h"
#include "fix/message_framer.h"
#include "fix/request_parser.h"
#include "fuzz/fuzz_target.h"

namespace kestrel::fuzz {
namespace {

constexpr char kDelimiter = '\x01';
constexpr const char* kSendingTime = "20270108-12:00:00.000";

/// Adds BeginString, BodyLength and CheckSum to `body`, in which '|' stands for the delimiter.
std::string frame_body(std::string body) {
  std::ranges::replace(body, '|', kDelimiter);
  const std::string text =
      fmt::format("8={1}{0}9={2}{0}{3}", kDelimiter, fix::kBeginString, body.size(), body);
  const auto checksum =
      std::accumulate(text.begin(), text.end(), std::uint8_t{}, std::plus<std::uint8_t>{});
  return fmt::format("{}10={:03}{}", text, checksum, kDelimiter);
}

void check_order(const ouch::EnterOrder& order) {
  KESTREL_ASSERT(order.quantity > 0 && order.minimum_quantity <= order.quantity,
                 "accepted quantity {} with minimum {}", order.quantity, order.minimum_quantity);
}

void parse_fix_message(const fix::InboundMessage& message) {
  const WallTime sending_time{fix::parse_timestamp(kSendingTime).time_since_epoch()};
  std::ignore = fix::parse_logon(message, {MonotonicTime{}, sending_time});
  std::ignore = fix::is_session_message(message.text);
  std::ignore = fix::may_reduce_orders(message.text);
  const fix::DecodedMessage decoded = fix::decode_message(message);
  std::ignore = fix::encode_message(fix::reverse_route(decoded.fields));
  std::ignore = fix::parse_timestamp(fix::get_field(decoded.fields, fix::Tag::kTransactTime));
  if (!decoded.error.text.empty()) {
    return;
  }
  const fix::ExpectedValues expected_values{"U1", "USD"};
  const std::string type = fix::get_field(decoded.fields, fix::Tag::kMsgType);
  if (type == fix::message_type::kOrderMassCancelRequest) {
    std::ignore = fix::check_mass_cancel(decoded.fields, expected_values);
  } else if (type == fix::message_type::kNewOrderSingle ||
             type == fix::message_type::kOrderCancelReplaceRequest) {
    std::ignore = fix::parse_order(decoded.fields, expected_values).map(check_order);
  }
}

/// Returns the messages of `stream` before its first framing error.
std::vector<fix::InboundMessage> split_stream(std::string_view stream, std::size_t read_size) {
  fix::MessageFramer framer;
  std::vector<fix::InboundMessage> messages;
  for (std::size_t offset = 0;
       offset < stream.size() && framer.split_messages(stream.substr(offset, read_size), messages);
       offset += read_size) {
  }
  return messages;
}

/// The input is used twice: as a client's bytes, and as the body of a message with a valid frame.
void run_fix_messages(Bytes input) {
  const std::string text{to_text(input)};
  for (const std::string& stream : {text, frame_body(text)}) {
    const auto messages = split_stream(stream, stream.size());
    KESTREL_ASSERT(std::ranges::equal(messages, split_stream(stream, 7), {},
                                      &fix::InboundMessage::text, &fix::InboundMessage::text),
                   "the messages of {} bytes depend on the read size", stream.size());
    std::ranges::for_each(messages, parse_fix_message);
  }
}

Seeds make_fix_seeds() {
  const std::string order = fmt::format("1=U1|11=B|55=AAA|54=1|60={}|38=10|", kSendingTime);
  const std::pair<const char*, std::string> bodies[] = {
      {"A", "98=0|108=30|141=Y|789=1|553=U1|554=SECRET|"},
      {"D", order + "40=2|44=100.25|59=0|15=USD|18=6|"},
      {"D", order + "40=1|59=3|110=5|453=1|448=P|447=D|452=1|354=2|355=a||"},
      {"G", order + "41=A|40=2|44=99|59=7|"},
      {"F", order + "41=A|"},
      {"q", fmt::format("1=U1|11=C|530=1|55=AAA|54=2|60={}|", kSendingTime)}};
  Seeds seeds;
  std::string stream;
  for (const auto& [type, fields] : bodies) {
    const std::string body =
        fmt::format("35={}|34=1|49=U1|56=KESTREL|52={}|{}", type, kSendingTime, fields);
    const std::string error = fix::decode_message({frame_body(body)}).error.text;
    KESTREL_ASSERT(error.empty(), "the seed {} is invalid: {}", body, error);
    seeds.push_back(to_buffer(body));
    stream += frame_body(body);
  }
  seeds.push_back(to_buffer(stream + frame_body(std::string(fix::kMaxMessageSize, 'x') + "|")));
  return seeds;
}

}  // namespace

Target make_fix_target() { return {"fix_messages", run_fix_messages, make_fix_seeds}; }

}  // namespace kestrel::fuzz
