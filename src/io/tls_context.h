#pragma once

#include <openssl/ssl.h>

#include <array>
#include <filesystem>
#include <memory>

#include "core/result.h"

namespace kestrel {

/// A TLS 1.3 server's certificate chain and private key, from PEM files. For one thread at a time.
class TlsContext {
 public:
  using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

  [[nodiscard]] static Result<TlsContext> open(const std::filesystem::path& certificate_path,
                                               const std::filesystem::path& key_path);

  /// First loads the files again if one has changed. If they are invalid or do not match, as
  /// between two replacements, the previous ones stay in use.
  [[nodiscard]] Session create_session();

 private:
  using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;
  using FileTimes = std::array<std::filesystem::file_time_type, 2>;

  TlsContext() = default;

  [[nodiscard]] FileTimes read_file_times() const;
  [[nodiscard]] Result<> load_files();

  std::filesystem::path certificate_path_;
  std::filesystem::path key_path_;
  FileTimes file_times_;  // At the last attempt to load them.
  Context context_{nullptr, SSL_CTX_free};
};

/// Returns the cause of this thread's oldest OpenSSL error, and clears all of them.
[[nodiscard]] std::string take_tls_error();

}  // namespace kestrel
