#pragma once

#include <openssl/ssl.h>
#include <sys/types.h>

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <tuple>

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
  /// A file's device, inode and status change time, which no user can set. Zeros if stat fails.
  using FileVersion = std::tuple<dev_t, ino_t, std::time_t, std::int64_t>;
  using FileVersions = std::array<FileVersion, 2>;

  TlsContext() = default;

  [[nodiscard]] FileVersions read_file_versions() const;
  [[nodiscard]] Result<> load_files();

  std::filesystem::path certificate_path_;
  std::filesystem::path key_path_;
  FileVersions loaded_versions_;
  std::optional<FileVersions> failed_versions_;  // Their error is logged only once.
  Context context_{nullptr, SSL_CTX_free};
};

/// Returns the cause of this thread's oldest OpenSSL error, and clears all of them.
[[nodiscard]] std::string take_tls_error();

}  // namespace kestrel
