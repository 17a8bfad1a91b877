#include "io/gmac.h"

#include <intel-ipsec-mb.h>

namespace kestrel {
namespace {

struct alignas(64) AlignedKey : gcm_key_data {};

struct Manager {
  Manager() {
    KESTREL_ASSERT(pointer != nullptr, "alloc_mb_mgr failed");
    init_mb_mgr_auto(pointer, nullptr);
    const int error = imb_get_errno(pointer);
    KESTREL_ASSERT(error == 0, "init_mb_mgr_auto failed: {}", imb_get_strerror(error));
  }

  IMB_MGR* pointer = alloc_mb_mgr(0);
};

/// The direct GCM calls only read the manager's function pointers, so threads share it. It is never
/// freed, because they may outlive static destructors.
IMB_MGR* get_manager() {
  static const Manager manager;
  return manager.pointer;
}

}  // namespace

Result<> check_gmac_support() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2")) {
    return make_error("packet authentication needs a CPU with AES-NI, PCLMULQDQ and SSE4.2");
  }
  return {};
}

Gmac::Gmac(const SecretKey& key) : expanded_key_{std::make_shared<AlignedKey>()} {
  IMB_AES256_GCM_PRE(get_manager(), key.data(), expanded_key_.get());
}

Gmac::Tag Gmac::compute_tag(const Nonce& nonce, Bytes message) const {
  // GMAC is GCM with no plaintext. One GCM call is faster than the library's three GMAC calls.
  gcm_context_data context;
  Tag tag{};
  IMB_AES256_GCM_ENC(get_manager(), expanded_key_.get(), &context, nullptr, nullptr, 0,
                     nonce.data(), reinterpret_cast<const std::uint8_t*>(message.data()),
                     message.size(), tag.data(), tag.size());
  return tag;
}

}  // namespace kestrel
