#include "io/tls_context.h"

#include <openssl/err.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstring>
#include <utility>

#include "core/assert.h"

namespace kestrel {

Result<TlsContext> TlsContext::open(const std::filesystem::path& certificate_path,
                                    const std::filesystem::path& key_path) {
  TlsContext context;
  context.certificate_path_ = certificate_path;
  context.key_path_ = key_path;
  KESTREL_RETURN_IF_ERROR(context.load_files());
  return context;
}

TlsContext::Session TlsContext::create_session() {
  if (const FileVersions versions = read_file_versions(); versions != loaded_versions_) {
    if (const auto result = load_files()) {
      spdlog::info("loaded the new TLS certificate {}", certificate_path_.native());
    } else if (std::exchange(failed_versions_, versions) != versions) {
      spdlog::error("kept the previous TLS certificate: {}", result.error().message);
    }
  }
  Session session{SSL_new(context_.get()), SSL_free};
  KESTREL_ASSERT(session != nullptr, "SSL_new failed: {}", take_tls_error());
  SSL_set_accept_state(session.get());
  return session;
}

TlsContext::FileVersions TlsContext::read_file_versions() const {
  const auto read_version = [](const std::filesystem::path& path) {
    struct stat status{};
    return ::stat(path.c_str(), &status) == 0
               ? FileVersion{status.st_dev, status.st_ino, status.st_ctim.tv_sec,
                             status.st_ctim.tv_nsec}
               : FileVersion{};
  };
  return {read_version(certificate_path_), read_version(key_path_)};
}

Result<> TlsContext::load_files() {
  const FileVersions versions = read_file_versions();
  Context context{SSL_CTX_new(TLS_server_method()), SSL_CTX_free};
  KESTREL_ASSERT(context != nullptr, "SSL_CTX_new failed: {}", take_tls_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // An encrypted key fails, instead of a prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path_.c_str()) != 1) {
    return make_error("cannot load the PEM certificate {}: {}", certificate_path_.native(),
                      take_tls_error());
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_path_.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error("cannot load {} as the unencrypted PEM key of {}: {}", key_path_.native(),
                      certificate_path_.native(), take_tls_error());
  }
  context_ = std::move(context);
  loaded_versions_ = versions;
  return {};
}

std::string take_tls_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  const char* const reason =
      ERR_SYSTEM_ERROR(code) ? std::strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
  return reason == nullptr ? "unknown error" : reason;
}

}  // namespace kestrel
