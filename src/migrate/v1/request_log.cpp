#include "migrate/v1/request_log.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace kestrel::v1 {
namespace {

constexpr std::size_t kWordBitCount = 64;
constexpr std::size_t kFilterWordCount = 1 << 20;  // 8 MiB.
constexpr std::size_t kHashCount = 8;

std::array<std::uint64_t, kHashCount> compute_bit_indexes(RequestId request_id,
                                                          std::size_t word_count) {
  std::array<std::uint64_t, kHashCount> bit_indexes{};
  for (std::size_t seed = 0; seed < kHashCount; ++seed) {
    bit_indexes[seed] =
        XXH3_64bits_withSeed(&request_id, sizeof(request_id), seed) % (word_count * kWordBitCount);
  }
  return bit_indexes;
}

std::uint64_t make_bit_mask(std::uint64_t bit_index) {
  return std::uint64_t{1} << (bit_index % kWordBitCount);
}

}  // namespace

RequestLog::RequestLog(const Genesis& genesis) {
  for (const std::uint64_t word : genesis.expired_transfer_filter) {
    filter_words_.push_back(word);
  }
  for (const CompletedRequest& request : genesis.completed_requests) {
    add_request(request);
  }
}

void RequestLog::add_request(const CompletedRequest& request) {
  if (requests_.size() < kCapacity) {
    indexes_.emplace(request.request_id, requests_.size());
    requests_.push_back(request);
    return;
  }
  const CompletedRequest oldest = std::exchange(requests_[oldest_index_], request);
  if (oldest.is_transfer) {
    add_expired_transfer(oldest.request_id);
  }
  indexes_.erase(oldest.request_id);
  indexes_.emplace(request.request_id, oldest_index_);
  oldest_index_ = (oldest_index_ + 1) % kCapacity;
}

const CompletedRequest* RequestLog::find_request(RequestId request_id) const {
  const auto entry = indexes_.find(request_id);
  return entry == indexes_.end() ? nullptr : &requests_[entry->second];
}

bool RequestLog::may_be_expired_transfer(RequestId request_id) const {
  const auto is_set = [&](std::uint64_t bit_index) {
    return (filter_words_[bit_index / kWordBitCount] & make_bit_mask(bit_index)) != 0;
  };
  return filter_words_.size() > 0 &&
         std::ranges::all_of(compute_bit_indexes(request_id, filter_words_.size()), is_set);
}

void RequestLog::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, oldest_index_, requests_, filter_words_);
}

void RequestLog::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, oldest_index_, requests_, filter_words_);
  indexes_.clear();
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    indexes_.emplace(requests_[index].request_id, index);
  }
}

void RequestLog::add_expired_transfer(RequestId request_id) {
  if (filter_words_.size() == 0) {
    for (std::size_t index = 0; index < kFilterWordCount; ++index) {
      filter_words_.push_back(0);
    }
  }
  for (const std::uint64_t bit_index : compute_bit_indexes(request_id, filter_words_.size())) {
    filter_words_[bit_index / kWordBitCount] |= make_bit_mask(bit_index);
  }
}

}  // namespace kestrel::v1
