#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "core/ids.h"
#include "core/serialization.h"

namespace kestrel {

/// A map whose checkpoint has the format of a std::map's. Neighboring ids share an array, because
/// the event loop saves every entry in one poll, and a node for each would cost a cache miss.
template <typename Value>
class AccountMap {
 public:
  /// Both results are valid until the next insertion or removal.
  Value& operator[](AccountId account_id) {
    return pages_[get_page_number(account_id)][account_id];
  }
  [[nodiscard]] const Value* find_value(AccountId account_id) const {
    const auto page = pages_.find(get_page_number(account_id));
    if (page == pages_.end()) {
      return nullptr;
    }
    const auto entry = page->second.find(account_id);
    return entry == page->second.end() ? nullptr : &entry->second;
  }
  void erase_value(AccountId account_id) {
    const auto page = pages_.find(get_page_number(account_id));
    if (page != pages_.end() && page->second.erase(account_id) > 0 && page->second.empty()) {
      pages_.erase(page);
    }
  }

  /// Visits the accounts in ascending order.
  void visit_entries(auto&& visitor) const {
    for (const auto& [number, page] : pages_) {
      for (const auto& [account_id, value] : page) {
        visitor(account_id, value);
      }
    }
  }

  [[nodiscard]] bool is_empty() const { return pages_.empty(); }

  /// Stores the first `value_size` bytes of each value, which lets it end with padding.
  void save_entries(CheckpointWriter& checkpoint, std::size_t value_size = sizeof(Value)) const {
    std::uint64_t entry_count = 0;
    for (const auto& [number, page] : pages_) {
      entry_count += page.size();
    }
    save_field(checkpoint, entry_count);
    const std::size_t entry_size = sizeof(AccountId) + value_size;
    ByteBuffer bytes(kPageSize * entry_size);
    for (const auto& [number, page] : pages_) {
      std::byte* output = bytes.data();
      for (const auto& [account_id, value] : page) {
        std::memcpy(output, &account_id, sizeof(AccountId));
        std::memcpy(output + sizeof(AccountId), &value, value_size);
        output += entry_size;
      }
      checkpoint.write_bytes(Bytes{bytes}.first(page.size() * entry_size));
    }
  }
  void load_entries(Bytes& checkpoint, std::size_t value_size = sizeof(Value)) {
    pages_.clear();
    std::uint64_t entry_count = 0;
    for (load_field(checkpoint, entry_count); entry_count > 0; --entry_count) {
      AccountId account_id{};
      load_field(checkpoint, account_id);
      KESTREL_ASSERT(checkpoint.size() >= value_size, "the entry of account {} is cut", account_id);
      std::memcpy(static_cast<void*>(&(*this)[account_id]), checkpoint.data(), value_size);
      checkpoint = checkpoint.subspan(value_size);
    }
  }

 private:
  static_assert(std::is_trivially_copyable_v<Value>);
  static constexpr std::uint32_t kPageSize = 256;

  [[nodiscard]] static std::uint32_t get_page_number(AccountId account_id) {
    return to_underlying(account_id) / kPageSize;
  }

  std::map<std::uint32_t, boost::container::flat_map<AccountId, Value>> pages_;  // None is empty.
};

}  // namespace kestrel
