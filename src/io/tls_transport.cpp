#include "io/tls_transport.h"

#include <openssl/err.h>
#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

constexpr std::size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
/// A peer can request key updates without reading the answers.
constexpr std::size_t kMaxUnsentSize = 1 << 20;

}  // namespace

std::size_t TlsTransport::write(ConnectionId connection_id, Bytes bytes) {
  Connection& connection = connections_.at(connection_id);
  std::size_t written_size = 0;
  while (flush_output(connection_id, connection) && written_size < bytes.size()) {
    std::size_t size = std::min(bytes.size() - written_size, kMaxRecordSize);
    if (SSL_write_ex(connection.session.get(), &bytes[written_size], size, &size) != 1) {
      break;  // The handshake is incomplete.
    }
    written_size += size;
  }
  return written_size;
}

std::size_t TlsTransport::get_unacknowledged_size(ConnectionId connection_id) {
  return transport_.get_unacknowledged_size(connection_id) +
         connections_.at(connection_id).unsent_bytes.size();
}

void TlsTransport::close(ConnectionId connection_id) {
  Connection& connection = connections_.at(connection_id);
  SSL_shutdown(connection.session.get());
  flush_output(connection_id, connection);
  transport_.close(connection_id);
  connections_.erase(connection_id);
}

void TlsTransport::on_connect(ConnectionId connection_id, ClockReading now) {
  TlsContext::Session session = context_.create_session();
  SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  connections_.emplace(connection_id, std::move(session));
  handler_->on_connect(connection_id, now);
}

void TlsTransport::on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
  Connection& connection = connections_.at(connection_id);
  SSL* const session = connection.session.get();
  BIO_write(SSL_get_rbio(session), bytes.data(), static_cast<int>(bytes.size()));
  ERR_clear_error();
  ByteBuffer input;
  std::array<std::byte, kMaxRecordSize> record;
  for (std::size_t size = 0; SSL_read_ex(session, record.data(), record.size(), &size) == 1;) {
    input.insert(input.end(), record.begin(), record.begin() + size);
  }
  const int status = SSL_get_error(session, 0);
  if (status == SSL_ERROR_SSL) {
    spdlog::info("closing a TLS connection: {}", take_tls_error());
  }
  flush_output(connection_id, connection);
  const bool has_ended =
      status != SSL_ERROR_WANT_READ || connection.unsent_bytes.size() > kMaxUnsentSize;
  if (!input.empty()) {
    handler_->on_data(connection_id, input, now);  // It may close the connection.
  }
  if (has_ended && connections_.contains(connection_id)) {
    close(connection_id);
    handler_->on_disconnect(connection_id, now);
  }
}

void TlsTransport::on_writable(ConnectionId connection_id) {
  if (flush_output(connection_id, connections_.at(connection_id))) {
    handler_->on_writable(connection_id);
  }
}

void TlsTransport::on_disconnect(ConnectionId connection_id, ClockReading now) {
  connections_.erase(connection_id);
  handler_->on_disconnect(connection_id, now);
}

bool TlsTransport::flush_output(ConnectionId connection_id, Connection& connection) {
  ByteBuffer& bytes = connection.unsent_bytes;
  BIO* const output = SSL_get_wbio(connection.session.get());
  if (const std::size_t size = BIO_ctrl_pending(output); size > 0) {
    bytes.resize(bytes.size() + size);
    BIO_read(output, &bytes[bytes.size() - size], static_cast<int>(size));
  }
  if (!bytes.empty()) {
    bytes.erase(bytes.begin(), bytes.begin() + transport_.write(connection_id, bytes));
  }
  return bytes.empty();
}

}  // namespace kestrel
