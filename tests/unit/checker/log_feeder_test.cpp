#include "checker/log_feeder.h"

#include <gmock/gmock.h>

#include "checker/log_reader.h"
#include "scenario.h"

namespace kestrel::history {
namespace {

constexpr Duration kIdleTimeout = 100ms;  // The feeder polls 25 times in it.

/// Calls `publish` in the poll that follows three idle timeouts of finish_feeding.
class SlowReader final : public LogReader {
 public:
  SlowReader(std::function<void()> publish, bool reports_fetch)
      : publish_{std::move(publish)}, reports_fetch_{reports_fetch} {}

  [[nodiscard]] LogSource get_source() const override { return LogSource::kStream; }
  [[nodiscard]] std::uint64_t get_position(const LogRouter& /*router*/) const override {
    return remaining_poll_count_ > 0 ? 0 : 1;
  }
  bool poll_log(LogRouter& /*router*/, MonotonicTime /*now*/) override {
    // Polls of the feeder's own thread do not count, because their number varies.
    if (std::this_thread::get_id() == thread_id_ && --remaining_poll_count_ == 0) {
      publish_();
    }
    return false;
  }
  [[nodiscard]] bool is_fetching() const override {
    return reports_fetch_ && remaining_poll_count_ > 0;
  }
  [[nodiscard]] Result<> check_health(MonotonicTime /*now*/) const override { return {}; }

 private:
  std::function<void()> publish_;
  bool reports_fetch_;
  std::thread::id thread_id_ = std::this_thread::get_id();
  int remaining_poll_count_ = 76;
};

void feed_checker(Checker& checker, std::function<void()> publish, bool reports_fetch,
                  std::optional<LogEnd> end = std::nullopt, Duration lag_timeout = 1h) {
  LogFeeder feeder{std::make_unique<SlowReader>(std::move(publish), reports_fetch),
                   [end](NodeId /*group*/) { return end; }};
  feeder.start_feeding(checker);
  feeder.finish_feeding(kIdleTimeout, lag_timeout);
}

TEST_P(Scenario, FeederWaitsForFetchBeyondItsIdleTimeout) {
  log_in();
  accept_order(1, {});
  const TradeReport trade = make_trade(1, 1, 1);
  receive_execution(trade);
  feed_checker(*checker_, [&] { publish_trade(trade); }, true);
  expect_findings({});
}

TEST_P(Scenario, FeederStopsAtItsIdleTimeoutWithoutFetch) {
  log_in();
  accept_order(1, {});
  const TradeReport trade = make_trade(1, 1, 1);
  receive_execution(trade);
  feed_checker(*checker_, [&] { publish_trade(trade); }, false);
  expect_findings({{Promise::kExactBalance, "has no trade report"}});
}

TEST_P(Scenario, FeederWaitsForCommittedRecordsThatAreNotStoredYet) {
  log_in();
  accept_order(1, {});
  const TradeReport trade = make_trade(1, 1, 1);
  receive_execution(trade);
  feed_checker(*checker_, [&] { publish_trade(trade); }, false, LogEnd{1});
  expect_findings({});
}

TEST_P(Scenario, FeederReportsALossIfTheFilesShouldHaveEveryCommit) {
  log_in();
  accept_order(1, {});
  receive_execution(make_trade(1, 1, 1));
  feed_checker(*checker_, [] {}, false, LogEnd{2, /*is_stored=*/true});
  expect_findings({{Promise::kExactBalance, "has no trade report"}});
}

TEST_P(Scenario, FeederReportsALogThatStaysBehindAsASourceError) {
  log_in();
  accept_order(1, {});
  receive_execution(make_trade(1, 1, 1));
  feed_checker(*checker_, [] {}, false, LogEnd{2}, kIdleTimeout);
  const CheckResult result = checker_->finish_checks().value();
  EXPECT_EQ(result.violation_count, 0);
  EXPECT_THAT(result.source_errors, testing::ElementsAre(testing::HasSubstr("position 2")));
}

}  // namespace
}  // namespace kestrel::history
