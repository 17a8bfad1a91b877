#include <gmock/gmock.h>
#include <poll.h>

#include <atomic>

#include "io/http_client.h"
#include "io/http_server.h"
#include "io/login_throttle.h"
#include "io/socket.h"

namespace kestrel {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr WorkerPool kPool{1};
constexpr Duration kTimeout = 60s;
const std::string kAuthorization = "Authorization: Bearer secret\r\n";

/// A server whose POST /echo takes up to 8 bytes.
class TestServer {
 public:
  explicit TestServer(HttpRoute route = {}, int health_status = 200) {
    HttpRouter& router = server_.get_router();
    router.tokens = {"secret"};
    const auto echo_body = [](const ReceivedRequest& request) {
      return HttpResponse{200, request.body};
    };
    router.add_route("POST", "/echo", {.handler = echo_body, .max_body_bytes = 8});
    const auto report_health = [=](const ReceivedRequest&) { return HttpResponse{health_status}; };
    router.add_route("GET", "/health", {.handler = report_health, .is_public = true});
    router.add_route("GET", "/test", std::move(route));
    EXPECT_TRUE(server_.start("127.0.0.1", 0));
  }

  [[nodiscard]] std::string get_url() const {
    return fmt::format("http://127.0.0.1:{}", server_.get_port());
  }

  [[nodiscard]] FileDescriptor send_text(const std::string& text) const {
    FileDescriptor socket{::socket(AF_INET, SOCK_STREAM, 0)};
    EXPECT_TRUE(
        connect_socket(socket, parse_socket_address("127.0.0.1", server_.get_port()).value()));
    EXPECT_EQ(::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
    return socket;
  }

  [[nodiscard]] std::string exchange_text(const std::string& text) const {
    return read_to_end(send_text(text));
  }

  static std::string read_to_end(const FileDescriptor& socket) {
    std::string text(4096, '\0');
    text.resize(std::max<ssize_t>(::recv(socket.get(), text.data(), text.size(), MSG_WAITALL), 0));
    return text;
  }

 private:
  HttpServer server_;
};

/// A route that answers only once its client has left.
HttpRoute make_stalled_route() {
  return {[](const ReceivedRequest&) { return HttpResponse{HttpResponse::kDeferredStatus}; },
          &kPool};
}

HttpRoute make_fixed_route(int status) {
  return {[=](const ReceivedRequest&) { return HttpResponse{status}; }};
}

TEST(HttpServerTest, RefusesARequestBeforeItsExcessArrives) {
  const std::string head = "POST /echo HTTP/1.1\r\n" + kAuthorization;
  const std::pair<std::string, const char*> test_cases[] = {
      {head + "Content-Length: 8\r\n\r\n12345678", "200"},
      {head + "Content-Length: 9\r\n\r\n", "413"},
      {head + "Transfer-Encoding: chunked\r\n\r\n4\r\n1234\r\n4\r\n5678\r\n0\r\n\r\n", "200"},
      {head + "Transfer-Encoding: chunked\r\n\r\n4\r\n1234\r\n5\r\n", "413"},
      {head + "Content-Encoding: gzip\r\nContent-Length: 1\r\n\r\n", "415"},
      {"POST /echo HTTP/1.1\r\nContent-Length: 1\r\n\r\n", "401"},
      {"POST /absent HTTP/1.1\r\nContent-Length: 1\r\n\r\n", "404"},
      {"GET /" + std::string(HttpServer::kMaxHeaderBytes, 'x'), "431"},
      {"\r\rinvalid\r\n\r\n", "400"},
  };
  const TestServer server;
  for (const auto& [request, expected_status] : test_cases) {
    EXPECT_EQ(server.exchange_text(request).substr(9, 3), expected_status)
        << request.substr(0, 200);
  }
}

TEST(HttpServerTest, ClosesTheOldestIdleConnectionAndKeepsAnAuthorizedOne) {
  const TestServer server;
  const FileDescriptor authorized =
      server.send_text("POST /echo HTTP/1.1\r\n" + kAuthorization +
                       "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  pollfd entry{.fd = authorized.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&entry, 1, kTimeout / 1ms), 1);
  std::vector<FileDescriptor> idle_sockets;
  while (idle_sockets.size() <= HttpRouter{}.max_anonymous_count) {
    idle_sockets.push_back(server.send_text(""));
  }
  EXPECT_EQ(TestServer::read_to_end(idle_sockets.front()), "");
  EXPECT_THAT(server.exchange_text("GET /health HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  ASSERT_EQ(::send(authorized.get(), "ok", 2, MSG_NOSIGNAL), 2);
  EXPECT_THAT(TestServer::read_to_end(authorized), EndsWith("\r\n\r\nok"));
}

TEST(HttpServerTest, ThrottlesWrongTokensAndStillAcceptsTheRightOne) {
  const TestServer server;
  const auto send_token = [&](const char* token) {
    return server.exchange_text(
        fmt::format("POST /echo HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", token));
  };
  int unthrottled_count = 0;
  while (send_token("wrong").starts_with("HTTP/1.1 401")) {
    ASSERT_LT(++unthrottled_count, 100);
  }
  EXPECT_GE(unthrottled_count, LoginThrottle::kBurstCount);
  EXPECT_THAT(send_token("secret"), StartsWith("HTTP/1.1 200"));
}

TEST(HttpServerTest, AcceptsTheRightTokenBehindAnyNumberOfWrongOnes) {
  const TestServer server;
  std::vector<FileDescriptor> sockets;
  while (std::ssize(sockets) <= LoginThrottle::kBurstCount + LoginThrottle::kMaxWaitingCount) {
    sockets.push_back(
        server.send_text("POST /echo HTTP/1.1\r\nAuthorization: Bearer wrong\r\n\r\n"));
  }
  EXPECT_THAT(server.exchange_text("POST /echo HTTP/1.1\r\n" + kAuthorization + "\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST(LoginThrottleTest, BoundsWaitingChecksAndEndsWithTheFailures) {
  LoginThrottle throttle;
  LoginThrottle::Entry& entry = throttle.get_entry(1);
  const MonotonicTime now{1h};
  for (int count = 0; count < LoginThrottle::kBurstCount; ++count) {
    EXPECT_FALSE(entry.is_throttled(now));
    entry.record_failure(now);
  }
  EXPECT_TRUE(entry.is_throttled(now));
  EXPECT_FALSE(throttle.get_entry(2).is_throttled(now));
  EXPECT_FALSE(entry.is_throttled(now + LoginThrottle::kRefillInterval));
  for (int count = 0; count < LoginThrottle::kMaxWaitingCount; ++count) {
    EXPECT_TRUE(entry.begin_wait());
  }
  EXPECT_FALSE(entry.begin_wait());
  entry.end_wait();
  EXPECT_TRUE(entry.begin_wait());
}

TEST(HttpServerTest, DeferredRequestsLeaveThePoolToOthers) {
  std::atomic<bool> is_released = false;
  const auto wait_or_release = [&](const ReceivedRequest& request) {
    is_released = is_released || request.get_query_value("action") == "release all";
    return HttpResponse{is_released ? 200 : HttpResponse::kDeferredStatus};
  };
  const TestServer server{{wait_or_release, &kPool}};
  const FileDescriptor waiting =
      server.send_text("GET /test HTTP/1.1\r\n" + kAuthorization + "\r\n");
  EXPECT_THAT(
      server.exchange_text("GET /test?action=release%20all HTTP/1.1\r\n" + kAuthorization + "\r\n"),
      StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(TestServer::read_to_end(waiting), StartsWith("HTTP/1.1 200"));
}

TEST(HttpClientTest, MovesToTheNextServerUnlessTheAnswerIsFinal) {
  struct TestCase {
    const char* name;
    HttpRoute first_route;
    int first_health_status;
    Duration hedge_delay;
    std::size_t expected_index;
  };
  const TestCase test_cases[] = {
      {"refusal", make_fixed_route(409), 200, Duration::max(), 0},
      {"failure", make_fixed_route(503), 200, Duration::max(), 1},
      {"unhealthy", make_stalled_route(), 503, Duration::max(), 1},
      {"healthy but slow", make_stalled_route(), 200, 1ms, 1},
  };
  for (const auto& [name, first_route, first_health_status, hedge_delay, expected_index] :
       test_cases) {
    const TestServer first{first_route, first_health_status};
    const TestServer second{make_fixed_route(200)};
    const std::array urls{first.get_url(), second.get_url()};
    const auto result =
        send_with_failover(urls, 0, {.target = "/test"}, "secret", {kTimeout, hedge_delay});
    EXPECT_EQ(result.value().url_index, expected_index) << name;
  }
}

FailoverPolicy make_refusal_policy(Duration timeout, Duration hedge_delay) {
  return {.timeout = timeout,
          .hedge_delay = hedge_delay,
          .is_local_refusal = [](const HttpResponse& response) { return response.status == 401; }};
}

TEST(HttpClientTest, LocalRefusalIsNotFinalAfterAnAttemptThatMayHaveArrived) {
  for (const HttpRoute& first_route : {make_stalled_route(), make_fixed_route(504)}) {
    const TestServer first{first_route};
    const TestServer second{make_fixed_route(401)};
    const std::array urls{first.get_url(), second.get_url()};
    EXPECT_FALSE(send_with_failover(urls, 0, {.target = "/test"}, "secret",
                                    make_refusal_policy(1s, Duration::max())));
  }
}

TEST(HttpClientTest, LocalRefusalIsFinalIfNoOtherAttemptWasProcessed) {
  const TestServer server{make_fixed_route(401)};
  const FileDescriptor socket{::socket(AF_INET, SOCK_STREAM, 0)};  // Bound, but not listening.
  ASSERT_TRUE(bind_socket(socket, parse_socket_address("127.0.0.1", 0).value()));
  const auto closed_url = fmt::format("http://127.0.0.1:{}", get_local_address(socket).get_port());
  for (const std::string& first_url : {closed_url, server.get_url()}) {
    const std::array urls{first_url, server.get_url()};
    const auto result = send_with_failover(urls, 0, {.target = "/test"}, "secret",
                                           make_refusal_policy(kTimeout, 0ms));
    EXPECT_EQ(result.value().response.status, 401) << first_url;
  }
}

TEST(HttpClientTest, NamesEachServersErrorAfterTheTimeout) {
  const TestServer first{make_fixed_route(503)};
  const TestServer second{make_fixed_route(504)};
  const std::array urls{first.get_url(), second.get_url()};
  const auto result = send_with_failover(urls, 1, {.target = "/test"}, "secret", {300ms});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::AllOf(StartsWith(urls[1]), HasSubstr(urls[0])));
}

}  // namespace
}  // namespace kestrel
