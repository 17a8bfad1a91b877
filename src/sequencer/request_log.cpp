#include "sequencer/request_log.h"

#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <vector>

namespace kestrel {
namespace {

bool is_expired(Date date, Date newest_date) {
  return to_underlying(date) + RequestLog::kLifetimeDays < to_underlying(newest_date);
}

}  // namespace

RequestLog::RequestLog(const Genesis& genesis, std::uint64_t capacity) : capacity_{capacity} {
  for (const std::uint64_t word : genesis.expired_transfer_filter) {
    filter_words_.push_back(word);
  }
  for (const CompletedRequest& request : genesis.completed_requests) {
    add_request(request);
  }
}

const CompletedRequest* RequestLog::find_request(const CompletedRequest& request) const {
  const Location* location = locations_.find({request.request_id, request.request_id_high});
  if (location == nullptr) {
    location = locations_.find({request.request_id, 0});  // A converted outcome has 64 bits only.
  }
  if (location == nullptr) {
    return nullptr;
  }
  return location->is_dated ? &dated_slots_[location->index].request
                            : &chosen_requests_[location->index];
}

RequestStatus RequestLog::check_new_id(const CompletedRequest& request, bool is_date_recent) const {
  const Date current_date =
      is_date_recent || dated_slots_.size() == 0
          ? newest_date_
          : std::max(newest_date_, dated_slots_[newest_index_].request.request_date);
  const bool may_have_been_dropped =
      request.request_date != Date{}
          ? is_expired(request.request_date, current_date)
          : request.is_transfer && is_in_transfer_filter(request.request_id);
  if (may_have_been_dropped) {
    return RequestStatus::kRequestIdExpired;
  }
  return count_occupied_slots(request) < capacity_ ? RequestStatus::kOk
                                                   : RequestStatus::kRequestTableFull;
}

Date RequestLog::select_storage_date(const CompletedRequest& request, Date today) const {
  const bool is_overflow = request.request_date == Date{} &&
                           count_occupied_slots(request) >= 2 * capacity_ &&
                           count_occupied_slots({.request_date = today}) < capacity_ / 2;
  return is_overflow ? today : request.request_date;
}

void RequestLog::add_request(const CompletedRequest& request, bool keeps_min_count) {
  if (find_request(request) != nullptr || count_occupied_slots(request) >= 2 * capacity_) {
    return;
  }
  if (request.request_date != Date{}) {
    return add_dated_request(request, keeps_min_count);
  }
  index_request(request, chosen_requests_.size());
  chosen_requests_.push_back(request);
}

void RequestLog::update_confirmation(const CompletedRequest& request) {
  if (const Location* location = locations_.find({request.request_id, request.request_id_high})) {
    CompletedRequest& outcome = location->is_dated ? dated_slots_[location->index].request
                                                   : chosen_requests_[location->index];
    outcome.sequence = request.sequence;
    outcome.engine_mask = request.engine_mask;
  }
}

void RequestLog::copy_to_genesis(Genesis& genesis, Date today) const {
  std::ranges::copy(chosen_requests_.get_view(), std::back_inserter(genesis.completed_requests));
  std::uint64_t index = newest_index_;
  for (std::size_t count = 0; count < dated_slots_.size(); ++count) {
    index = dated_slots_[index].next_index;
    CompletedRequest request = dated_slots_[index].request;
    if (is_expired(request.request_date, newest_date_)) {
      continue;
    }
    // The date of a clock that was ahead would expire the ids of today in the next generation.
    if (request.request_date > today && newest_date_ <= today) {
      request.request_date = {};
    }
    genesis.completed_requests.push_back(request);
  }
  std::ranges::copy(filter_words_.get_view(), std::back_inserter(genesis.expired_transfer_filter));
}

std::size_t RequestLog::get_state_size() const {
  return chosen_requests_.size() * sizeof(CompletedRequest) +
         dated_slots_.size() * sizeof(DatedSlot) + filter_words_.size() * sizeof(std::uint64_t);
}

void RequestLog::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, newest_index_, newest_date_, chosen_requests_, dated_slots_,
              filter_words_);
}

void RequestLog::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, newest_index_, newest_date_, chosen_requests_, dated_slots_,
              filter_words_);
  locations_ = {};
  for (std::size_t index = 0; index < chosen_requests_.size(); ++index) {
    index_request(chosen_requests_[index], index);
  }
  for (std::size_t index = 0; index < dated_slots_.size(); ++index) {
    index_request(dated_slots_[index].request, index);
  }
}

std::optional<std::uint64_t> RequestLog::find_reusable_slot(Date date) const {
  if (dated_slots_.size() == 0) {
    return std::nullopt;
  }
  const std::uint64_t index = dated_slots_[newest_index_].next_index;
  const bool is_reusable =
      is_expired(dated_slots_[index].request.request_date, std::max(newest_date_, date));
  return is_reusable ? std::optional{index} : std::nullopt;
}

std::uint64_t RequestLog::count_occupied_slots(const CompletedRequest& request) const {
  if (request.request_date == Date{}) {
    return chosen_requests_.size();
  }
  return find_reusable_slot(request.request_date) ? 0 : dated_slots_.size();
}

bool RequestLog::is_in_transfer_filter(RequestId request_id) const {
  constexpr std::size_t kWordBitCount = 64;
  constexpr std::uint64_t kHashCount = 8;
  const auto is_bit_set = [&](std::uint64_t seed) {
    const std::uint64_t bit_index = XXH3_64bits_withSeed(&request_id, sizeof(request_id), seed) %
                                    (filter_words_.size() * kWordBitCount);
    return ((filter_words_[bit_index / kWordBitCount] >> (bit_index % kWordBitCount)) & 1) != 0;
  };
  return filter_words_.size() > 0 &&
         std::ranges::all_of(std::views::iota(std::uint64_t{0}, kHashCount), is_bit_set);
}

void RequestLog::add_dated_request(const CompletedRequest& request, bool keeps_min_count) {
  if (!keeps_min_count) {
    newest_date_ = std::max(newest_date_, request.request_date);
  }
  const bool may_drop =
      !keeps_min_count || dated_slots_.size() >= std::min(kMinDatedCount, capacity_);
  if (const auto index = find_reusable_slot(request.request_date); index && may_drop) {
    newest_index_ = *index;
    const CompletedRequest expired = std::exchange(dated_slots_[*index].request, request);
    newest_date_ = std::max(
        newest_date_, static_cast<Date>(to_underlying(expired.request_date) + kLifetimeDays + 1));
    locations_.erase({expired.request_id, expired.request_id_high});
  } else {
    const std::uint64_t new_index = dated_slots_.size();
    dated_slots_.push_back({request, new_index});
    std::swap(dated_slots_[newest_index_].next_index, dated_slots_[new_index].next_index);
    newest_index_ = new_index;
  }
  index_request(request, newest_index_);
}

void RequestLog::index_request(const CompletedRequest& request, std::size_t index) {
  locations_.insert_or_assign({request.request_id, request.request_id_high},
                              {static_cast<std::uint32_t>(index), request.request_date != Date{}});
}

}  // namespace kestrel
