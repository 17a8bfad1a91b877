// The FIX adapter's timeouts and flow control, with a scripted client in simulated time.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <deque>

#include "fix/message_framer.h"
#include "fix/reports.h"
#include "simulation/fix_adapter_host.h"
#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {
namespace {

using fix::Message;
using fix::Tag;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Key;
using testing::Not;
using testing::Pair;

constexpr Duration kTimeout = 60s;  // It only ends a failing test.

auto has_fields(const Message& fields) { return IsSupersetOf(fields); }

Message merge_fields(Message message, const Message& default_fields) {
  message.insert(default_fields.begin(), default_fields.end());
  return message;
}

Message make_request(const char* type, const std::string& client_order_id, Message fields = {}) {
  return merge_fields(std::move(fields), {{Tag::kMsgType, type},
                                          {Tag::kClOrdId, client_order_id},
                                          {Tag::kSymbol, "SYM0"},
                                          {Tag::kSide, "1"}});
}

Message make_order(const std::string& client_order_id, Message fields = {}) {
  return merge_fields(make_request("D", client_order_id, std::move(fields)),
                      {{Tag::kOrdType, "2"}, {Tag::kOrderQty, "10"}, {Tag::kPrice, "0.2"}});
}

Message make_cancel(const std::string& client_order_id, const std::string& original_id) {
  return make_request("F", client_order_id, {{Tag::kOrigClOrdId, original_id}});
}

/// Reads only within receive_message, which also runs the simulation.
class ScriptedClient {
 public:
  ScriptedClient(Environment& environment, TcpListener& adapter, const Login& login)
      : environment_{environment},
        adapter_{adapter},
        username_{trim_text(login.credential.username)},
        account_id_{login.account_ids.front()},
        poller_{environment, 1s, [this] { write_output(); }} {}

  void connect() {
    disconnect();
    connection_ = std::make_shared<TcpConnection>(environment_);
    connection_->attach_poller(TcpSide::kClient, poller_);
    adapter_.add_connection(connection_);
  }

  void disconnect() {
    if (connection_) {
      std::exchange(connection_, nullptr)->close_side(TcpSide::kClient);
    }
    framer_ = {};
    input_.clear();
    output_.clear();
  }

  void send_logon(Message fields = {}) {
    next_number_ = fields.contains(Tag::kResetSeqNumFlag) ? 1 : next_number_;
    send_message(
        merge_fields(std::move(fields), {{Tag::kMsgType, "A"},
                                         {Tag::kEncryptMethod, "0"},
                                         {Tag::kHeartBtInt, "300"},
                                         {Tag::kUsername, username_},
                                         {Tag::kPassword, std::string{trim_text(kPassword)}}}));
  }

  /// Connects, and returns the adapter's first message.
  Message log_on(Message fields = {}) {
    connect();
    send_logon(std::move(fields));
    return receive_message();
  }

  void send_message(Message message, Duration clock_offset = {}) {
    const std::string time =
        fix::format_timestamp(kWallOrigin + environment_.scheduler.get_time() + clock_offset);
    if (message.contains(Tag::kClOrdId) && message.at(Tag::kMsgType) != "H") {
      message.emplace(Tag::kTransactTime, time);
      message.emplace(Tag::kAccount, fmt::to_string(account_id_));
    }
    output_ += fix::encode_message(
        merge_fields(std::move(message), {{Tag::kMsgSeqNum, std::to_string(next_number_++)},
                                          {Tag::kSenderCompId, username_},
                                          {Tag::kSendingTime, time},
                                          {Tag::kTargetCompId, fix::kAdapterCompId}}));
    write_output();
  }

  void answer_test_request(const Message& request) {
    send_message({{Tag::kMsgType, "0"}, {Tag::kTestReqId, request.at(Tag::kTestReqId)}});
  }

  /// Returns an empty message after the adapter's close or `timeout`.
  Message receive_message(Duration timeout = kTimeout) {
    const Duration deadline = environment_.scheduler.get_time() + timeout;
    while (input_.empty() && !is_closed() && environment_.scheduler.get_time() < deadline) {
      environment_.scheduler.run_for(1ms);
      const ByteBuffer bytes = connection_->read_bytes(TcpSide::kClient);
      std::vector<fix::InboundMessage> messages;
      EXPECT_TRUE(framer_.split_messages(
          {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, messages));
      for (const fix::InboundMessage& message : messages) {
        input_.push_back(fix::decode_fields(message.text));
      }
    }
    Message message;
    if (!input_.empty()) {
      message = std::move(input_.front());
      input_.pop_front();
    }
    return message;
  }

  /// As receive_message, but answers and skips TestRequests, and skips Heartbeats and GapFills.
  Message receive_answer(Duration timeout = kTimeout) {
    const Duration deadline = environment_.scheduler.get_time() + timeout;
    while (true) {
      Message message = receive_message(deadline - environment_.scheduler.get_time());
      const std::string type = fix::get_field(message, Tag::kMsgType);
      if (type == "1") {
        answer_test_request(message);
      } else if (type != "0" && type != "4") {
        return message;
      }
    }
  }

  void enter_order(const std::string& client_order_id, Message fields = {}) {
    send_message(make_order(client_order_id, std::move(fields)));
    ASSERT_THAT(receive_answer(),
                has_fields({{Tag::kExecType, "0"}, {Tag::kClOrdId, client_order_id}}));
  }

  void log_out() {
    send_message({{Tag::kMsgType, "5"}});
    ASSERT_THAT(receive_answer(), has_fields({{Tag::kMsgType, "5"}}));
  }

  [[nodiscard]] int get_next_number() const { return next_number_; }
  [[nodiscard]] bool is_closed() const {
    return connection_->is_at_end_of_stream(TcpSide::kClient);
  }

 private:
  void write_output() {
    if (connection_) {
      output_.erase(0,
                    connection_->write_bytes(TcpSide::kClient, std::as_bytes(std::span{output_})));
    }
  }

  Environment& environment_;
  TcpListener& adapter_;
  std::string username_;
  AccountId account_id_;
  Poller poller_;
  TcpConnectionPointer connection_;
  fix::MessageFramer framer_;
  std::deque<Message> input_;
  std::string output_;
  int next_number_ = 1;
};

/// Returns the first seed whose cluster has none of the small limits that these tests do not
/// target.
std::uint64_t find_ordinary_seed() {
  for (std::uint64_t seed = 1;; ++seed) {
    Random random{seed};
    const Scenario scenario = draw_scenario(random, /*is_large=*/false);
    if (scenario.primary_login_count == 2 && scenario.tcp_window_bytes >= 64 << 10 &&
        scenario.network_delay <= 100us && scenario.config.stream.journal_retention_bytes == 0 &&
        scenario.config.gateway.resume_window_bytes >= 4 << 20 &&
        scenario.config.replication.checkpoint_interval_bytes >= 1 << 20 &&
        !scenario.genesis.logins[0].credential.cancel_on_disconnect) {
      return seed;
    }
  }
}

class FixSessionTest : public testing::Test {
 protected:
  /// Each Trade of an order with these fields has 3 KB, so 1,400 exceed kReportPauseSize.
  static constexpr int kBacklogTradeCount = 8000;
  const Message large_order_fields_{{Tag::kOrderQty, std::to_string(kBacklogTradeCount + 1)},
                                    {Tag::kSecondaryClOrdId, std::string(3000, 'x')}};
  const Message reset_fields_{{Tag::kResetSeqNumFlag, "Y"}};

  FixSessionTest() {
    spdlog::set_level(spdlog::level::off);
    for (std::size_t index = 0; index < 2; ++index) {
      cluster_.primary_clients[index].log_out();
      cluster_.admin.submit_transfer(EventType::kDeposit, get_account_id(index), 1'000'000'000);
    }
    adapter_.start_process();
    run_for(1s);
  }

  void run_for(Duration duration) { environment_.scheduler.run_for(duration); }
  [[nodiscard]] Duration get_time() const { return environment_.scheduler.get_time(); }
  [[nodiscard]] AccountId get_account_id(std::size_t login_index) const {
    return environment_.scenario.genesis.logins[login_index].account_ids.front();
  }
  [[nodiscard]] const TrueAccount& get_account() const {
    return cluster_.truth.accounts.at(get_account_id(0));
  }

  /// Executes `trade_count` single shares against the client's resting order.
  void sell_single_shares(int trade_count) {
    seller_.log_on();
    for (int count = 0; count < trade_count; ++count) {
      seller_.send_message(make_order(std::to_string(seller_.get_next_number()),
                                      {{Tag::kSide, "2"}, {Tag::kOrderQty, "1"}}));
    }
    for (int count = 0; count < 2 * trade_count; ++count) {
      ASSERT_THAT(seller_.receive_answer(), Not(Contains(Key(Tag::kText))));
    }
    seller_.log_out();
  }

  /// Returns the Trade, which the client has read but not acknowledged.
  Message receive_trade() {
    client_.log_on();
    client_.enter_order("a");
    client_.answer_test_request(client_.receive_message());
    sell_single_shares(1);
    return client_.receive_message();
  }

  void log_on_with_missed_trades() {
    client_.log_on();
    client_.enter_order("a", large_order_fields_);
    client_.log_out();
    sell_single_shares(kBacklogTradeCount);
    client_.log_on();
  }

  void expect_trades() {
    for (int quantity = 1; quantity <= kBacklogTradeCount; ++quantity) {
      const Message trade = client_.receive_answer();
      ASSERT_THAT(trade,
                  has_fields({{Tag::kExecType, "F"}, {Tag::kCumQty, std::to_string(quantity)}}));
      ASSERT_FALSE(trade.contains(Tag::kPossResend));
    }
  }

  Environment environment_{find_ordinary_seed(), /*is_large=*/false, std::nullopt};
  SimulatedCluster cluster_{environment_};
  FixAdapterHost adapter_{environment_, cluster_.listeners};
  ScriptedClient client_{environment_, adapter_.get_listener(),
                         environment_.scenario.genesis.logins[0]};
  ScriptedClient seller_{environment_, adapter_.get_listener(),
                         environment_.scenario.genesis.logins[1]};
};

TEST_F(FixSessionTest, SendsOneTestRequestAtATimeAndOnlyForUnacknowledgedReports) {
  client_.log_on();
  client_.enter_order("a");
  const Duration report_time = get_time();
  const Message request = client_.receive_message();
  EXPECT_THAT(request, has_fields({{Tag::kMsgType, "1"}}));
  EXPECT_NEAR((get_time() - report_time) / 1ms, 1000, 30);
  client_.enter_order("b");
  EXPECT_THAT(client_.receive_message(5s), IsEmpty());

  client_.answer_test_request(request);
  const Message next_request = client_.receive_message(100ms);
  ASSERT_NE(next_request.at(Tag::kTestReqId), request.at(Tag::kTestReqId));
  client_.answer_test_request(next_request);
  EXPECT_THAT(client_.receive_message(5s), IsEmpty());
}

TEST_F(FixSessionTest, AnswerToALogoutWaitsOneSecondForTheAcknowledgment) {
  const Message trade = receive_trade();
  client_.send_message({{Tag::kMsgType, "5"}});
  EXPECT_THAT(client_.receive_message(100ms), has_fields({{Tag::kMsgType, "1"}}));
  EXPECT_THAT(client_.receive_message(900ms), IsEmpty());
  EXPECT_THAT(client_.receive_message(200ms), has_fields({{Tag::kMsgType, "5"}}));
  client_.log_on(reset_fields_);
  EXPECT_THAT(client_.receive_message(),
              has_fields({{Tag::kExecId, trade.at(Tag::kExecId)}, {Tag::kPossResend, "Y"}}));
}

TEST_F(FixSessionTest, AnswerThatFollowsAResendRequestAcknowledgesNothing) {
  const Message trade = receive_trade();
  const Message request = client_.receive_message();
  client_.send_message(
      {{Tag::kMsgType, "2"}, {Tag::kBeginSeqNo, trade.at(Tag::kMsgSeqNum)}, {Tag::kEndSeqNo, "0"}});
  client_.answer_test_request(request);
  run_for(100ms);
  client_.log_on(reset_fields_);
  EXPECT_THAT(client_.receive_message(), has_fields({{Tag::kExecId, trade.at(Tag::kExecId)}}));
}

TEST_F(FixSessionTest, ResendRequestWithdrawsAnAcknowledgment) {
  const Message trade = receive_trade();
  client_.answer_test_request(client_.receive_message());
  client_.send_message(
      {{Tag::kMsgType, "2"}, {Tag::kBeginSeqNo, trade.at(Tag::kMsgSeqNum)}, {Tag::kEndSeqNo, "0"}});
  run_for(100ms);
  client_.log_on(reset_fields_);
  EXPECT_THAT(client_.receive_message(), has_fields({{Tag::kExecId, trade.at(Tag::kExecId)}}));
}

TEST_F(FixSessionTest, ReplacesATestRequestWhoseAnswerAGapFillMayHaveSkipped) {
  receive_trade();
  EXPECT_THAT(client_.receive_message(), has_fields({{Tag::kMsgType, "1"}}));
  client_.send_message({{Tag::kMsgType, "4"},
                        {Tag::kGapFillFlag, "Y"},
                        {Tag::kNewSeqNo, std::to_string(client_.get_next_number() + 1)}});
  EXPECT_THAT(client_.receive_message(100ms), has_fields({{Tag::kMsgType, "1"}}));
}

TEST_F(FixSessionTest, ReplacesATestRequestOnceASecondIfEitherSideRejectsItsExchange) {
  receive_trade();
  Message request = client_.receive_message();
  for (const bool is_answer_invalid : {true, false}) {
    const Duration request_time = get_time();
    if (is_answer_invalid) {
      client_.send_message({{Tag::kMsgType, "0"},
                            {Tag::kTestReqId, request.at(Tag::kTestReqId)},
                            {Tag::kSendingTime, "invalid"}});
      ASSERT_THAT(client_.receive_message(), has_fields({{Tag::kMsgType, "3"}}));
    } else {
      client_.send_message({{Tag::kMsgType, "3"}, {Tag::kRefSeqNum, request.at(Tag::kMsgSeqNum)}});
    }
    request = client_.receive_message();
    ASSERT_THAT(request, has_fields({{Tag::kMsgType, "1"}}));
    EXPECT_NEAR((get_time() - request_time) / 1ms, 1000, 30);
  }
}

TEST_F(FixSessionTest, ReportsWaitWithoutATimeoutUntilTheClientAcceptsTheLogon) {
  client_.log_on();
  client_.enter_order("a");
  client_.log_out();
  sell_single_shares(1);
  client_.log_on();
  EXPECT_THAT(client_.receive_message(), has_fields({{Tag::kMsgType, "1"}}));
  EXPECT_THAT(client_.receive_message(30s), IsEmpty());
  // The wait has used up no part of the 5 s for which a request waits for a recovery.
  client_.send_message(make_order("b"));
  client_.send_message(make_cancel("c", "b"));
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kExecType, "F"}}));
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kExecType, "0"}}));
}

TEST_F(FixSessionTest, NextExpectedMsgSeqNumStartsAResend) {
  const Message trade = receive_trade();
  const Message logon = client_.log_on({{Tag::kNextExpectedMsgSeqNum, trade.at(Tag::kMsgSeqNum)}});
  EXPECT_THAT(client_.receive_message(),
              has_fields({{Tag::kExecId, trade.at(Tag::kExecId)}, {Tag::kPossDupFlag, "Y"}}));
  EXPECT_EQ(fix::get_number(client_.receive_message(), Tag::kNewSeqNo),
            fix::get_number(logon, Tag::kMsgSeqNum) + 1);
  EXPECT_THAT(client_.log_on({{Tag::kNextExpectedMsgSeqNum, "99"}}), IsEmpty());
  EXPECT_TRUE(client_.is_closed());
}

TEST_F(FixSessionTest, RefusesEachLogonFieldThatItCannotHonor) {
  const std::pair<Message, const char*> test_cases[] = {
      {{{Tag::kNextExpectedMsgSeqNum, "2"}}, "NextExpectedMsgSeqNum (789)"},
      {{{Tag::kMaxMessageSize, "16383"}}, "MaxMessageSize (383)"},
      {{{Tag{95}, "1"}, {Tag::kRawData, "x"}}, "RawData (96)"},
      {{{Tag{90}, "1"}, {Tag{91}, "x"}}, "SecureData (91)"},
      {{{Tag{212}, "1"}, {Tag{213}, "x"}}, "XmlData (213)"},
      {{{Tag{384}, "0"}}, "NoMsgTypes (384)"},
  };
  for (const auto& [fields, expected_text] : test_cases) {
    EXPECT_THAT(client_.log_on(merge_fields(fields, reset_fields_)),
                Contains(Pair(Tag::kText, HasSubstr(expected_text))));
  }
  EXPECT_THAT(client_.log_on(merge_fields({{Tag::kMaxMessageSize, "16384"}}, reset_fields_)),
              has_fields({{Tag::kMsgType, "A"}}));
  client_.send_logon(merge_fields({{Tag::kPassword, "OTHER"}}, reset_fields_));
  EXPECT_THAT(client_.receive_message(), Contains(Pair(Tag::kText, HasSubstr("credentials"))));
}

TEST_F(FixSessionTest, NoOrderEntersAndNoReportFollowsTheAdaptersLogout) {
  const Message test_cases[] = {
      {{Tag::kSendingTime, "20000101-00:00:00"}},
      {{Tag::kSenderCompId, "OTHER"}},
      {{Tag::kBeginString, "FIX.4.2"}},
      {{Tag::kMsgSeqNum, "1"}},
      {{Tag::kMsgSeqNum, "1"},
       {Tag::kPossDupFlag, "Y"},
       {Tag::kOrigSendingTime, "20990101-00:00:00"}},
  };
  for (const Message& fields : test_cases) {
    client_.log_on(reset_fields_);
    run_for(100ms);
    client_.send_message(merge_fields(fields, {{Tag::kMsgType, "0"}}));
    client_.send_message(make_order("a"));
    std::string types;
    for (Message message; !(message = client_.receive_message()).empty();) {
      types += message.at(Tag::kMsgType);
    }
    EXPECT_THAT(types, testing::AnyOf("5", "35"));
  }
  EXPECT_THAT(get_account().orders, IsEmpty());
}

TEST_F(FixSessionTest, SilenceTimeoutIgnoresStepsOfTheWallClock) {
  client_.log_on({{Tag::kHeartBtInt, "5"}});
  for (const Duration offset : {100s, -100s}) {
    adapter_.set_wall_offset(offset);
    EXPECT_THAT(client_.receive_answer(4s), IsEmpty());
    client_.send_message({{Tag::kMsgType, "0"}});
  }
  const Duration silence_start_time = get_time();
  run_for(10ms);
  adapter_.set_wall_offset(-1h);
  std::string types;
  for (Message message; !(message = client_.receive_message()).empty();) {
    types += message.at(Tag::kMsgType);
  }
  EXPECT_EQ(types, "0105");
  EXPECT_NEAR((get_time() - silence_start_time) / 1ms, 12'000, 50);
}

TEST_F(FixSessionTest, OwnPauseIsNotTakenForTheClientsSilence) {
  client_.log_on({{Tag::kHeartBtInt, "1"}});
  adapter_.get_poller().set_paused(true);
  run_for(4s);
  adapter_.get_poller().set_paused(false);
  EXPECT_THAT(client_.receive_answer(5s), IsEmpty());
  client_.enter_order("a");
}

TEST_F(FixSessionTest, OwnPauseIsNotTakenForClockSkew) {
  client_.log_on();
  client_.enter_order("a");
  adapter_.get_poller().set_paused(true);
  client_.send_message(make_cancel("b", "a"), /*clock_offset=*/-118s);
  run_for(4s);
  adapter_.get_poller().set_paused(false);
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kExecType, "4"}}));
}

TEST_F(FixSessionTest, HoldStartsAtTheLogon) {
  client_.connect();
  run_for(5200ms);  // Over the hold's 5 s.
  client_.send_logon();
  client_.send_message(make_order("a"));
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kMsgType, "A"}}));
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kExecType, "0"}}));
}

TEST_F(FixSessionTest, OrderSurvivesASlowReadOfRepeatedReports) {
  log_on_with_missed_trades();
  client_.send_message({{Tag::kMsgType, "0"}});
  for (int count = 0; count <= kBacklogTradeCount; ++count) {
    client_.receive_message();  // It answers no TestRequest.
  }
  client_.log_on(reset_fields_);
  client_.send_message(make_order("b"));
  client_.send_message(make_cancel("c", "b"));
  for (int quantity = 1; quantity <= kBacklogTradeCount; ++quantity) {
    ASSERT_THAT(client_.receive_answer(),
                has_fields({{Tag::kCumQty, std::to_string(quantity)}, {Tag::kPossResend, "Y"}}));
    run_for(3ms);  // In all, longer than a request may wait.
  }
  EXPECT_THAT(client_.receive_answer(), has_fields({{Tag::kExecType, "0"}, {Tag::kClOrdId, "b"}}));
}

TEST_F(FixSessionTest, RequestsPauseWhileTheirAnswersQueueBehindMissedTrades) {
  constexpr int kRequestCount = 8000;
  log_on_with_missed_trades();
  for (int count = 0; count < kRequestCount; ++count) {
    client_.send_message(make_request("H", "a"));
  }
  run_for(3s);
  EXPECT_GT(adapter_.get_request_count(), kBacklogTradeCount + 1000);
  EXPECT_LT(adapter_.get_request_count(), kBacklogTradeCount + kRequestCount);
  expect_trades();
  for (int count = 0; count < kRequestCount; ++count) {
    ASSERT_THAT(
        client_.receive_answer(),
        has_fields({{Tag::kExecType, "I"}, {Tag::kCumQty, std::to_string(kBacklogTradeCount)}}));
  }
}

/// The parameters are whether a resend is in progress, and how long the client idles first.
class MissedTradesTest : public FixSessionTest,
                         public testing::WithParamInterface<std::tuple<bool, Duration>> {};

TEST_P(MissedTradesTest, OrderEntersBeforeTheyAreRead) {
  const auto [has_resend, idle_duration] = GetParam();
  const int received_count = has_resend ? 3000 : 0;
  client_.log_on();
  client_.enter_order("a", large_order_fields_);
  sell_single_shares(received_count);
  for (int count = 0; count < received_count; ++count) {
    client_.receive_answer();
  }
  client_.log_out();
  sell_single_shares(kBacklogTradeCount - received_count);
  client_.log_on();
  client_.send_message(
      has_resend ? Message{{Tag::kMsgType, "2"}, {Tag::kBeginSeqNo, "3"}, {Tag::kEndSeqNo, "0"}}
                 : Message{{Tag::kMsgType, "0"}});
  run_for(idle_duration);
  client_.send_message(make_order("b"));
  client_.send_message(make_cancel("c", "a"));
  run_for(6s - idle_duration + 100ms);
  if (!has_resend) {  // Input waits for a resend.
    EXPECT_EQ(get_account().orders.size(), 2);
  }
  expect_trades();
  Message answer = client_.receive_answer();
  answer = answer.at(Tag::kClOrdId) == "b" ? answer : client_.receive_answer();
  EXPECT_THAT(answer, has_fields({{Tag::kExecType, "0"}, {Tag::kClOrdId, "b"}}));
}

// Below and above the 5 s for which a request waits for a recovery.
INSTANTIATE_TEST_SUITE_P(FixSessionTest, MissedTradesTest,
                         testing::Combine(testing::Bool(), testing::Values<Duration>(0s, 6s)));

}  // namespace
}  // namespace kestrel::simulation
