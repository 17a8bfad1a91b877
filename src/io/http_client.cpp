#include "io/http_client.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <httplib.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <regex>
#include <thread>
#include <utility>

#include "config/secrets.h"
#include "core/assert.h"
#include "core/file_descriptor.h"

namespace kestrel {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kProbeInterval = 250ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kRetryInterval = 100ms;

/// Ends the transfer on a socket when a stop is requested. The library's own Client::stop waits for
/// a pending connect.
class SocketCanceler {
 public:
  SocketCanceler(int socket, const std::stop_token& stop_token)
      : socket_{::fcntl(socket, F_DUPFD_CLOEXEC, 0)},
        callback_{stop_token, [this] { ::shutdown(socket_.get(), SHUT_RDWR); }} {}

 private:
  FileDescriptor socket_;  // A duplicate, because the library may close its descriptor.
  std::stop_callback<std::function<void()>> callback_;
};

struct AttemptResult {
  Result<HttpResponse> response;
  bool may_have_arrived = true;  // False if no connection was established.
};

/// Gives `context` the default authorities. Parsing a distribution's file takes tens of
/// milliseconds, so the requests of each kTrustStoreLifetime share one copy.
void set_trust_store(SSL_CTX* context) {
  constexpr Duration kTrustStoreLifetime = 10s;
  static std::mutex mutex;
  static X509_STORE* store = nullptr;  // Never freed at exit, when a thread may still use it.
  static MonotonicTime load_time;
  const std::scoped_lock lock{mutex};
  if (const MonotonicTime now = read_clocks().monotonic;
      store == nullptr || now - load_time >= kTrustStoreLifetime) {
    SSL_CTX_set_default_verify_paths(context);
    X509_STORE_free(std::exchange(store, SSL_CTX_get_cert_store(context)));
    X509_STORE_up_ref(store);
    load_time = now;
  } else {
    SSL_CTX_set1_cert_store(context, store);
  }
}

/// Has OpenSSL verify the server's certificate for the host of `url`. The HTTP library's own check
/// accepts a Common Name beside other alternative names, and a wildcard in any label.
void require_certificate(SSL_CTX* context, std::string_view url) {
  url.remove_prefix(url.find("://") + 3);
  const std::string host{url.substr(0, url.find_first_of(":/"))};
  X509_VERIFY_PARAM* const parameters = SSL_CTX_get0_param(context);
  const bool has_host = X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1 ||
                        X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), host.size()) == 1;
  KESTREL_ASSERT(has_host && !host.empty(), "cannot verify certificates for host \"{}\"", host);
  set_trust_store(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
}

void configure_client(httplib::Client& client, const std::string& url, const std::string& token,
                      Duration timeout) {
  if (SSL_CTX* const context = client.ssl_context()) {
    client.enable_server_certificate_verification(false);
    require_certificate(context, url);
  }
  client.set_connection_timeout(std::min(timeout, kConnectTimeout));
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_tcp_nodelay(true);
  if (!token.empty()) {
    client.set_bearer_token_auth(token);
  }
}

AttemptResult send_with_client(httplib::Client& client, const HttpRequest& request,
                               Duration timeout) {
  httplib::Request message{.method = request.method, .path = request.target, .body = request.body};
  message.set_header(kTimeoutHeader, std::to_string(timeout / 1ms));
  if (!message.body.empty()) {
    message.set_header("Content-Type", request.content_type);
  }
  ERR_clear_error();
  httplib::Result result = client.send(message);
  if (result.error() == httplib::Error::SSLConnection &&
      ERR_GET_REASON(ERR_peek_error()) == SSL_R_CERTIFICATE_VERIFY_FAILED) {
    return {make_error("its certificate is not trusted, or is for another host; SSL_CERT_FILE "
                       "selects the trusted authorities"),
            false};
  }
  if (!result) {
    return {make_error("no response ({} error)", httplib::to_string(result.error())),
            result.error() != httplib::Error::Connection &&
                result.error() != httplib::Error::ConnectionTimeout};
  }
  return {HttpResponse{
      result->status, std::move(result->body), {result->headers.begin(), result->headers.end()}}};
}

AttemptResult send_request(const std::string& url, const HttpRequest& request,
                           const std::string& token, Duration timeout,
                           const std::stop_token& stop_token = {}) {
  std::optional<SocketCanceler> canceler;
  httplib::Client client{url};
  client.set_socket_options([&](int socket) { canceler.emplace(socket, stop_token); });
  configure_client(client, url, token, timeout);
  return send_with_client(client, request, timeout);
}

Result<std::string> extract_body(Result<HttpResponse> response) {
  KESTREL_RETURN_IF_ERROR(response);
  if (response->status != 200) {
    return make_error("{}", get_error_message(*response));
  }
  return std::move(response->body);
}

/// One request's attempts at several servers. Each server that has been tried has two threads: one
/// repeats the request, and the other probes the server's health.
class FailoverRequest {
 public:
  FailoverRequest(const HttpRequest& request, const std::string& token,
                  const FailoverPolicy& policy)
      : request_{request}, token_{token}, policy_{policy} {}

  Result<FailoverResult> run_attempts(std::span<const std::string> urls, std::size_t first_index) {
    std::unique_lock lock{mutex_};
    while (!result_) {
      const MonotonicTime now = read_clocks().monotonic;
      if (servers_.size() < urls.size() && (servers_.empty() || should_try_next(now))) {
        const std::size_t url_index = (first_index + servers_.size()) % urls.size();
        start_server(servers_.emplace_back(urls[url_index], url_index, now));
      } else if (std::ranges::all_of(servers_, &Server::has_ended)) {
        return make_error("{}", describe_errors());
      }
      condition_.wait_for(lock, kRetryInterval / 2);
      if (!result_ && policy_.report_progress) {
        policy_.report_progress(fmt::format("waiting for {}", servers_.back().url));
      }
    }
    return std::move(*result_);
  }

 private:
  struct Server {
    Server(std::string server_url, std::size_t index, MonotonicTime now)
        : url{std::move(server_url)}, url_index{index}, start_time{now} {}

    const std::string url;
    const std::size_t url_index;
    const MonotonicTime start_time;
    std::stop_source attempt_stop;  // Ends the current attempt only.
    std::string error;
    bool is_suspect = false;
    bool has_ended = false;
  };

  [[nodiscard]] bool should_try_next(MonotonicTime now) const {
    const Server& server = servers_.back();
    return server.is_suspect || now - server.start_time >= policy_.hedge_delay;
  }

  void start_server(Server& server) {
    threads_.emplace_back(
        [this, &server](const std::stop_token& stop) { repeat_request(server, stop); });
    threads_.emplace_back(
        [this, &server](const std::stop_token& stop) { probe_health(server, stop); });
  }

  void repeat_request(Server& server, const std::stop_token& stop_token) {
    std::unique_lock lock{mutex_};
    while (!result_) {
      std::stop_source attempt_stop = server.attempt_stop = {};
      ++unresolved_attempt_count_;
      lock.unlock();
      AttemptResult attempt = send_attempt(server.url, attempt_stop, stop_token);
      lock.lock();
      record_attempt(server, std::move(attempt));
      if (server.has_ended || read_clocks().monotonic >= deadline_ ||
          !sleep_until_result(lock, stop_token, kRetryInterval)) {
        break;
      }
    }
    server.has_ended = true;
    condition_.notify_all();
  }

  AttemptResult send_attempt(const std::string& url, std::stop_source& attempt_stop,
                             const std::stop_token& stop_token) const {
    const std::stop_callback on_stop{stop_token, [&] { attempt_stop.request_stop(); }};
    return send_request(url, request_, token_, policy_.timeout, attempt_stop.get_token());
  }

  void record_attempt(Server& server, AttemptResult attempt) {
    condition_.notify_all();
    if (result_) {
      return;
    }
    Result<HttpResponse>& response = attempt.response;
    if (response && response->status < 400 && policy_.required_header != nullptr &&
        response->get_header_value(policy_.required_header).empty()) {
      response = make_error(
          "the response (HTTP status {}) has no {} header, so a proxy, another program or an "
          "earlier release sent it",
          response->status, policy_.required_header);
    }
    const bool has_failed = !response || response->status >= 500;
    if (!has_failed && !(policy_.is_local_refusal && policy_.is_local_refusal(*response))) {
      result_ = {std::move(*response), server.url_index};
      return;
    }
    server.error = response ? get_error_message(*response) : response.error().message;
    server.is_suspect = true;
    if (!has_failed) {
      local_refusal_ = {std::move(*response), server.url_index};
      server.has_ended = true;
    }
    if ((!has_failed || !attempt.may_have_arrived) && --unresolved_attempt_count_ == 0) {
      result_ = local_refusal_;
    }
  }

  // A valid request can be slow, so its duration does not show that the server has failed.
  void probe_health(Server& server, const std::stop_token& stop_token) {
    std::unique_lock lock{mutex_};
    while (sleep_until_result(lock, stop_token, kProbeInterval) && !server.has_ended) {
      std::stop_source attempt_stop = server.attempt_stop;
      lock.unlock();
      const auto health =
          send_request(server.url, {.target = "/health"}, "", kProbeTimeout, stop_token).response;
      if (!health) {
        attempt_stop.request_stop();
      }
      lock.lock();
      server.is_suspect = server.is_suspect || !health || health->status >= 500;
      condition_.notify_all();
    }
  }

  /// Returns false if the request has ended.
  bool sleep_until_result(std::unique_lock<std::mutex>& lock, const std::stop_token& stop_token,
                          Duration duration) {
    condition_.wait_for(lock, stop_token, duration, [&] { return result_.has_value(); });
    return !result_ && !stop_token.stop_requested();
  }

  [[nodiscard]] std::string describe_errors() const {
    std::vector<std::string> errors;
    errors.reserve(servers_.size());
    for (const Server& server : servers_) {
      errors.push_back(fmt::format("{}: {}", server.url, server.error));
    }
    return fmt::format("{}", fmt::join(errors, "; "));
  }

  const HttpRequest& request_;
  const std::string& token_;
  const FailoverPolicy& policy_;
  const MonotonicTime deadline_ = read_clocks().monotonic + policy_.timeout;
  std::mutex mutex_;  // Guards the members from `servers_` to `result_`.
  std::condition_variable_any condition_;
  std::deque<Server> servers_;
  std::size_t unresolved_attempt_count_ = 0;  // In flight, or failed with an unknown effect.
  std::optional<FailoverResult> local_refusal_;
  std::optional<FailoverResult> result_;
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace

Result<FailoverResult> send_with_failover(std::span<const std::string> urls,
                                          std::size_t first_index, const HttpRequest& request,
                                          const std::string& token, const FailoverPolicy& policy) {
  return FailoverRequest{request, token, policy}.run_attempts(urls, first_index);
}

Result<std::string> send_node_request(const Deployment& deployment, const NodeConfig& node,
                                      const HttpRequest& request, Duration timeout,
                                      const std::string& token) {
  auto body = extract_body(
      send_request(format_node_url(deployment, node), request,
                   token.empty() ? list_node_tokens(deployment).front() : token, timeout)
          .response);
  if (!body) {
    return make_error("{} {} of {} failed: {}", request.method, request.target,
                      format_node_name(node.id), body.error().message);
  }
  return body;
}

PersistentClient::PersistentClient(const std::string& url, const std::string& token,
                                   Duration timeout)
    : client_{std::make_unique<httplib::Client>(url)}, timeout_{timeout} {
  configure_client(*client_, url, token, timeout);
  client_->set_keep_alive(true);
}

PersistentClient::~PersistentClient() = default;

Result<std::string> PersistentClient::send_request(const HttpRequest& request) {
  return extract_body(fetch_response(request));
}

Result<HttpResponse> PersistentClient::fetch_response(const HttpRequest& request) {
  return send_with_client(*client_, request, timeout_).response;
}

Result<std::string> fetch_status_text(const std::string& url, Duration timeout) {
  return probe_status(url, timeout).text;
}

StatusProbe probe_status(const std::string& url, Duration timeout) {
  AttemptResult result = send_request(url, {.target = "/status"}, "", timeout);
  const bool is_unanswered = !result.response && result.may_have_arrived;
  return {extract_body(std::move(result.response)), is_unanswered};
}

Result<> normalize_server_urls(std::span<std::string> urls) {
  const std::regex url_pattern{R"((https?://[\w.-]+(:\d{1,5})?)/?)"};
  for (std::string& url : urls) {
    std::smatch match;
    if (!std::regex_match(url, match, url_pattern)) {
      return make_error("URL \"{}\" is not of the form http://HOST:PORT", url);
    }
    url = match.str(1);
  }
  return {};
}

std::string format_node_url(const Deployment& deployment, const NodeConfig& node) {
  return fmt::format("http://{}:{}", deployment.get_address(node), node.http_port);
}

}  // namespace kestrel
