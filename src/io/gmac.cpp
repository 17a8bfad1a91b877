#include "io/gmac.h"

#include <intel-ipsec-mb.h>

namespace kestrel {

struct Gmac::State {
  alignas(64) gcm_key_data expanded_key{};
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager{alloc_mb_mgr(0), &free_mb_mgr};
};

Gmac::Gmac(const SecretKey& key) : state_{std::make_unique<State>()} {
  IMB_MGR* manager = state_->manager.get();
  KESTREL_ASSERT(manager != nullptr, "alloc_mb_mgr failed");
  init_mb_mgr_auto(manager, nullptr);
  const int error = imb_get_errno(manager);
  KESTREL_ASSERT(error == 0, "init_mb_mgr_auto failed: {}", imb_get_strerror(error));
  IMB_AES256_GCM_PRE(manager, key.data(), &state_->expanded_key);
}

Gmac::~Gmac() = default;

Gmac::Tag Gmac::compute_tag(const Nonce& nonce, Bytes message) const {
  // GMAC is GCM with no plaintext. One GCM call is faster than the library's three GMAC calls.
  gcm_context_data context;
  Tag tag{};
  IMB_AES256_GCM_ENC(state_->manager, &state_->expanded_key, &context, nullptr, nullptr, 0,
                     nonce.data(), reinterpret_cast<const std::uint8_t*>(message.data()),
                     message.size(), tag.data(), tag.size());
  return tag;
}

}  // namespace kestrel
