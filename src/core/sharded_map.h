#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>

namespace kestrel {

/// A hash map in 2^ShardBitCount parts, so that an insertion never rehashes more than one part.
template <typename Key, typename Value, int ShardBitCount>
class ShardedMap {
 public:
  /// Returns null if there is no such key.
  [[nodiscard]] const Value* find(const Key& key) const {
    const Shard& shard = shards_[get_shard_index(key)];
    const auto entry = shard.find(key);
    return entry == shard.end() ? nullptr : &entry->second;
  }

  void insert_or_assign(const Key& key, const Value& value) {
    shards_[get_shard_index(key)].insert_or_assign(key, value);
  }
  void erase(const Key& key) { shards_[get_shard_index(key)].erase(key); }

 private:
  using Shard = boost::unordered_flat_map<Key, Value>;

  /// The shards' shares of the keys span a factor of 2. Equal shards would all fill up together.
  [[nodiscard]] static std::size_t get_shard_index(const Key& key) {
    // The multiplier differs from those of the shards' own hash function.
    const std::uint64_t uniform =
        std::uint64_t{boost::hash<Key>{}(key)} * 0xD6E8'FEB8'6659'FD93 >> 48;
    // Maps u in [0, 1) to u (4 - u) / 3, in fixed point with 32 bits.
    return uniform * ((4 << 16) - uniform) / 3 >> (32 - ShardBitCount);
  }

  std::array<Shard, std::size_t{1} << ShardBitCount> shards_;
};

}  // namespace kestrel
