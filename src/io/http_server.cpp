#include "io/http_server.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <list>
#include <thread>
#include <utility>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "io/login_throttle.h"
#include "io/socket.h"
#include "io/tls_context.h"

namespace kestrel {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kTransferTimeout = 60s;  // For a whole request, and again for its response.
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kRetryInterval = 20ms;  // Of a deferred request at most, and of a failed accept.
constexpr Duration kMinRetryInterval = 100us;

class Connection;

/// What the connections of one server share. Only the I/O thread changes it.
struct ServerState {
  const HttpRouter& router;
  std::map<const WorkerPool*, asio::thread_pool> pools;
  LoginThrottle throttle;
  std::list<Connection*> anonymous_connections;  // Oldest first.
  std::list<Connection*> authorized_connections;
  std::atomic<bool> is_stopping = false;
};

awaitable<void> sleep_for(Duration duration) {
  asio::steady_timer timer{co_await asio::this_coro::executor, duration};
  co_await timer.async_wait(use_awaitable);
}

std::string_view parse_bearer_token(std::string_view authorization) {
  constexpr std::string_view kPrefix = "Bearer ";
  return authorization.starts_with(kPrefix) ? authorization.substr(kPrefix.size()) : "";
}

HttpResponse make_login_refusal(bool is_throttled) {
  if (is_throttled) {
    HttpResponse response = make_error_response(429, "too many wrong tokens from this address");
    response.headers["Retry-After"] = "1";
    return response;
  }
  HttpResponse response = make_error_response(
      401, "expected the header \"Authorization: Bearer <token>\" with a valid token");
  response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

/// An AsyncStream that has TLS or not.
struct OptionalTlsStream {
  using executor_type = boost::beast::tcp_stream::executor_type;

  executor_type get_executor() noexcept { return tcp_stream.get_executor(); }

  void async_read_some(const auto& buffers, auto&& handler) {
    tls ? tls->async_read_some(buffers, std::forward<decltype(handler)>(handler))
        : tcp_stream.async_read_some(buffers, std::forward<decltype(handler)>(handler));
  }
  void async_write_some(const auto& buffers, auto&& handler) {
    tls ? tls->async_write_some(buffers, std::forward<decltype(handler)>(handler))
        : tcp_stream.async_write_some(buffers, std::forward<decltype(handler)>(handler));
  }

  boost::beast::tcp_stream tcp_stream;
  std::optional<asio::ssl::stream<boost::beast::tcp_stream&>> tls;
};

/// `tls_context` is null for plain HTTP.
std::unique_ptr<OptionalTlsStream> make_stream(tcp::socket socket, TlsContext* tls_context) {
  auto stream = std::make_unique<OptionalTlsStream>(boost::beast::tcp_stream{std::move(socket)});
  if (tls_context != nullptr) {
    error_code error;  // Each record is a write of its own.
    std::ignore = stream->tcp_stream.socket().set_option(tcp::no_delay{true}, error);
    stream->tls.emplace(stream->tcp_stream, tls_context->create_session().release());
  }
  return stream;
}

/// One request on a stream, which the next one's object takes over.
class Connection {
 public:
  Connection(ServerState& server, std::unique_ptr<OptionalTlsStream> stream,
             asio::ip::address_v4 address)
      : server_{server},
        owned_stream_{std::move(stream)},
        address_{std::move(address)},
        list_{&server.anonymous_connections},
        position_{list_->insert(list_->end(), this)} {
    parser_.header_limit(HttpServer::kMaxHeaderBytes);
    parser_.body_limit(UINT64_MAX);  // Until the route is known.
    request_.is_encrypted = message_stream_.tls.has_value();
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { move_to_list(nullptr); }

  /// Returns the object for the socket's next request, or null. Throws if the connection fails.
  awaitable<std::unique_ptr<Connection>> serve_request() {
    stream_.expires_after(kTransferTimeout);
    if (message_stream_.tls && SSL_is_init_finished(message_stream_.tls->native_handle()) == 0) {
      co_await message_stream_.tls->async_handshake(asio::ssl::stream_base::server, use_awaitable);
    }
    co_await write_response(co_await process_request());
    if (can_persist()) {
      auto next = std::make_unique<Connection>(server_, std::move(owned_stream_), address_);
      next->move_to_list(list_);
      co_return next;
    }
    // To close with unread input would reset the connection, and so discard the response.
    stream_.socket().shutdown(tcp::socket::shutdown_send);
    stream_.expires_after(kLingerTimeout);
    while (!parser_.is_done() && !server_.is_stopping) {
      buffer_.clear();
      co_await stream_.async_read_some(buffer_.prepare(buffer_.max_size()), use_awaitable);
    }
    co_return nullptr;
  }

  /// Ends any pending read or write. A running handler's response is still sent.
  void cancel_transfer() {
    move_to_list(nullptr);
    if (!is_in_handler_) {
      stream_.close();
    }
  }

 private:
  [[nodiscard]] bool can_persist() const {
    return route_ != nullptr && route_->is_persistent && list_ == &server_.authorized_connections &&
           parser_.is_done() && parser_.keep_alive() && buffer_.size() == 0;
  }

  awaitable<HttpResponse> process_request() {
    error_code error;
    co_await http::async_read_header(message_stream_, buffer_, parser_,
                                     asio::redirect_error(use_awaitable, error));
    if (error) {
      co_return describe_read_error(error);
    }
    const auto& header = parser_.get();
    request_.method = header.method() == http::verb::head ? "GET" : header.method_string();
    request_.target = header.target();
    request_.remote_address = address_.to_string();
    const auto entry = server_.router.routes.find({request_.method, request_.get_path()});
    if (entry == server_.router.routes.end() ||
        (request_.is_encrypted && !entry->second.is_external)) {
      co_return make_error_response(404, "no route has this method and path");
    }
    route_ = &entry->second;
    std::optional<HttpResponse> refusal;
    if (!route_->is_public) {
      refusal = co_await check_token();
    }
    if (!refusal) {
      refusal = co_await read_body();
    }
    if (refusal) {
      co_return std::move(*refusal);
    }
    co_return co_await run_handler();
  }

  // The right token never waits, because it may carry a kill switch. It is too long to guess, so
  // the delay only slows down a client that keeps sending a stale one.
  awaitable<std::optional<HttpResponse>> check_token() {
    request_.token = parse_bearer_token(parser_.get()[http::field::authorization]);
    if (route_->accepts_token ? route_->accepts_token(request_.token)
                              : contains_token(server_.router.tokens, request_.token)) {
      move_to_list(&server_.authorized_connections);
      co_return std::nullopt;
    }
    LoginThrottle::Entry& entry = server_.throttle.get_entry(address_.to_uint());
    const bool is_throttled = entry.is_throttled(read_clocks().monotonic);
    entry.record_failure(read_clocks().monotonic);
    if (!is_throttled && entry.is_throttled(read_clocks().monotonic)) {
      spdlog::warn("throttling HTTP requests from {} after repeated wrong tokens",
                   request_.remote_address);
    }
    if (route_->on_unauthorized) {
      route_->on_unauthorized(request_);
    }
    if (is_throttled && entry.begin_wait()) {
      co_await sleep_for(LoginThrottle::kCheckDelay);
      entry.end_wait();
    }
    co_return make_login_refusal(is_throttled);
  }

  awaitable<std::optional<HttpResponse>> read_body() {
    const auto& header = parser_.get();
    const std::string_view encoding = header[http::field::content_encoding];
    if (!encoding.empty() && encoding != "identity") {
      co_return make_error_response(415, "the body must not have a Content-Encoding");
    }
    if (parser_.content_length().value_or(0) > route_->max_body_bytes) {
      co_return describe_read_error(http::error::body_limit);
    }
    parser_.body_limit(route_->max_body_bytes);  // Applies to a chunked body.
    if (boost::beast::iequals(header[http::field::expect], "100-continue")) {
      const http::response<http::string_body> interim{http::status::continue_, header.version()};
      co_await http::async_write(message_stream_, interim, use_awaitable);
    }
    buffer_.reserve(buffer_.max_size());  // Beast reads only as much at once as is allocated.
    error_code error;
    co_await http::async_read(message_stream_, buffer_, parser_,
                              asio::redirect_error(use_awaitable, error));
    if (error) {
      co_return describe_read_error(error);
    }
    request_.body = std::move(parser_.get().body());
    co_return std::nullopt;
  }

  [[nodiscard]] HttpResponse describe_read_error(const error_code& error) const {
    if (error == http::error::body_limit) {
      return make_error_response(
          413, fmt::format("the body exceeds the limit of {} bytes", route_->max_body_bytes));
    }
    if (error == http::error::header_limit || error == http::error::buffer_overflow) {
      return make_error_response(431, fmt::format("the header exceeds the limit of {} bytes",
                                                  HttpServer::kMaxHeaderBytes));
    }
    return make_error_response(400, "cannot read the request: " + error.message());
  }

  awaitable<HttpResponse> run_handler() {
    request_.receive_time = read_clocks().monotonic;
    const std::string_view timeout_text = parser_.get()[kTimeoutHeader];
    if (std::uint32_t milliseconds = 0;
        std::from_chars(timeout_text.begin(), timeout_text.end(), milliseconds).ec == std::errc{}) {
      request_.client_timeout = milliseconds * 1ms;
    }
    request_.is_abandoned = [descriptor = stream_.socket().native_handle()] {
      pollfd entry{.fd = descriptor, .events = POLLRDHUP};
      return ::poll(&entry, 1, 0) > 0;
    };
    if (route_->pool == nullptr) {
      co_return co_await call_handler();
    }
    is_in_handler_ = true;
    asio::thread_pool& pool = server_.pools.at(route_->pool);
    HttpResponse response = co_await asio::co_spawn(pool, call_handler(), use_awaitable);
    while (response.status == HttpResponse::kDeferredStatus) {
      if (response.resume) {
        resume_ = std::move(response.resume);
      }
      const Duration age = read_clocks().monotonic - request_.receive_time;
      co_await sleep_for(std::clamp(age / 8, kMinRetryInterval, kRetryInterval));
      response = co_await asio::co_spawn(pool, call_handler(), use_awaitable);
    }
    is_in_handler_ = false;
    co_return response;
  }

  awaitable<HttpResponse> call_handler() {
    if (server_.is_stopping) {
      co_return make_error_response(503, "the node is stopping");
    }
    // An abandoned action still applies, because it may be a kill switch.
    if (route_->pool != nullptr && request_.method == "GET" && request_.is_abandoned()) {
      co_return make_error_response(400, "the client has closed its connection");
    }
    try {
      co_return resume_ ? resume_() : route_->handler(request_);
    } catch (const std::exception& error) {
      spdlog::error("{} {} failed: {}", request_.method, request_.get_path(), error.what());
      co_return make_error_response(500, error.what());
    }
  }

  awaitable<void> write_response(HttpResponse response) {
    http::response<http::string_body> message;
    message.result(response.status);
    response.headers.insert(server_.router.default_headers.begin(),
                            server_.router.default_headers.end());
    for (const auto& [name, value] : response.headers) {
      message.set(name, value);
    }
    message.keep_alive(can_persist());
    message.content_length(response.body.size());
    if (!parser_.is_header_done() || parser_.get().method() != http::verb::head) {
      message.body() = std::move(response.body);
    }
    stream_.expires_after(server_.is_stopping ? kLingerTimeout : kTransferTimeout);
    co_await http::async_write(message_stream_, message, use_awaitable);
  }

  /// A connection that has left its list stays out.
  void move_to_list(std::list<Connection*>* list) {
    if (list_ == nullptr) {
      return;
    }
    if (list == nullptr) {
      list_->erase(position_);
    } else {
      list->splice(list->end(), *list_, position_);
    }
    list_ = list;
  }

  ServerState& server_;
  std::unique_ptr<OptionalTlsStream> owned_stream_;
  OptionalTlsStream& message_stream_ = *owned_stream_;
  boost::beast::tcp_stream& stream_ = message_stream_.tcp_stream;
  asio::ip::address_v4 address_;
  std::list<Connection*>* list_;
  std::list<Connection*>::iterator position_;
  boost::beast::flat_buffer buffer_{HttpServer::kMaxHeaderBytes};
  http::request_parser<http::string_body> parser_;
  ReceivedRequest request_;
  std::function<HttpResponse()> resume_;
  const HttpRoute* route_ = nullptr;
  bool is_in_handler_ = false;
};

awaitable<void> serve_connection(std::unique_ptr<Connection> connection) {
  while (connection) {
    connection = co_await connection->serve_request();
  }
}

}  // namespace

class HttpServer::Listener {
 public:
  /// `tls_socket` is open only with a `tls_context`.
  Listener(const HttpRouter& router, const FileDescriptor& socket, const FileDescriptor& tls_socket,
           TlsContext* tls_context)
      : port_{get_local_address(socket).get_port()}, state_{router} {
    for (const auto& [key, route] : router.routes) {
      if (route.pool != nullptr) {
        state_.pools.try_emplace(route.pool, route.pool->thread_count);
      }
    }
    start_acceptor(socket, nullptr);
    if (tls_context != nullptr) {
      start_acceptor(tls_socket, tls_context);
    }
    thread_ = std::jthread{[this] { context_.run(); }};
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  /// The I/O thread ends with the last connection.
  ~Listener() {
    asio::post(context_, [this] {
      state_.is_stopping = true;
      for (tcp::acceptor& acceptor : acceptors_) {
        acceptor.close();
      }
      close_oldest(state_.anonymous_connections, 0);
      close_oldest(state_.authorized_connections, 0);
    });
  }

  [[nodiscard]] std::uint16_t get_port() const { return port_; }

 private:
  static void close_oldest(std::list<Connection*>& connections, std::size_t kept_count) {
    while (connections.size() > kept_count) {
      connections.front()->cancel_transfer();
    }
  }

  void start_acceptor(const FileDescriptor& socket, TlsContext* tls_context) {
    tcp::acceptor& acceptor =
        acceptors_.emplace_back(context_, tcp::v4(), ::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
    asio::co_spawn(context_, accept_connections(acceptor, tls_context), asio::detached);
  }

  awaitable<void> accept_connections(tcp::acceptor& acceptor, TlsContext* tls_context) {
    while (acceptor.is_open()) {
      error_code error;
      tcp::endpoint peer;
      tcp::socket socket =
          co_await acceptor.async_accept(peer, asio::redirect_error(use_awaitable, error));
      if (!acceptor.is_open()) {
        break;
      }
      if (error) {
        co_await sleep_for(kRetryInterval);  // The process may be out of descriptors.
        continue;
      }
      auto connection = std::make_unique<Connection>(
          state_, make_stream(std::move(socket), tls_context), peer.address().to_v4());
      asio::co_spawn(context_, serve_connection(std::move(connection)), asio::detached);
      close_oldest(state_.anonymous_connections, state_.router.max_anonymous_count);
    }
  }

  std::uint16_t port_;
  asio::io_context context_{1};
  ServerState state_;
  std::list<tcp::acceptor> acceptors_;
  std::jthread thread_;
};

HttpServer::HttpServer() = default;

HttpServer::~HttpServer() = default;

Result<> HttpServer::start(const std::string& address, std::uint16_t port) {
  const auto socket = parse_socket_address(address, port).and_then(open_tcp_listener);
  if (!socket) {
    return make_error("cannot serve HTTP: {}", socket.error().message);
  }
  const auto tls_socket = tls_context_
                              ? parse_socket_address(address, tls_port_).and_then(open_tcp_listener)
                              : FileDescriptor{};
  if (!tls_socket) {
    return make_error("cannot serve HTTPS: {}", tls_socket.error().message);
  }
  listener_ = std::make_unique<Listener>(router_, *socket, *tls_socket, tls_context_.get());
  return {};
}

Result<> HttpServer::add_tls_port(std::uint16_t port, const std::filesystem::path& certificate_path,
                                  const std::filesystem::path& key_path) {
  tls_port_ = port;
  return TlsContext::open(certificate_path, key_path).map([this](TlsContext context) {
    tls_context_ = std::make_unique<TlsContext>(std::move(context));
  });
}

void HttpServer::stop() { listener_.reset(); }

std::uint16_t HttpServer::get_port() const { return listener_->get_port(); }

}  // namespace kestrel
