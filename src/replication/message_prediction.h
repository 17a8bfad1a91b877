#pragma once

#include <array>
#include <cstddef>

#include "storage/residual_codec.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel::replication {

/// Predicts fields of the frequent messages from the earlier ones of a run. Every rule and constant
/// here is part of the format of a log segment. `coder` is a ResidualEncoder or a ResidualDecoder.
class MessagePredictor {
 public:
  /// Calls `visit` with a function that codes one message, if `type` has predicted fields.
  void visit_message_coder(MessageType type, std::size_t size, auto& coder, auto visit) {
    if (type == MessageType::kEnterRequest && size == sizeof(EnterRequest)) {
      visit([&](std::byte* message) { code_enter(coder, message); });
    } else if (type == MessageType::kTrade && size == sizeof(Trade)) {
      visit([&](std::byte* message) { code_trade(coder, message); });
    }
  }

 private:
  static constexpr ResidualRange kPriceRange{.bit_count = 7, .unit = 100};
  static constexpr ResidualRange kMatchRange{.bit_count = 1};

  struct Instrument {
    std::uint32_t price = 0;
    std::uint32_t reserve_price = 0;  // The last one that differed from its order's price.
  };

  Instrument& get_instrument(const std::byte* instrument_id) {
    return instruments_[load_value<std::uint16_t>({instrument_id, sizeof(InstrumentId)}) %
                        instruments_.size()];
  }

  static void code_reserve_price(auto& coder, std::byte* field, Instrument& last) {
    const std::uint32_t price = coder.code_choice(field, last.price, last.reserve_price);
    const std::uint32_t equal_mask = -std::uint32_t{price == last.price};
    last.reserve_price = (last.reserve_price & equal_mask) | (price & ~equal_mask);
  }

  void code_enter(auto& coder, std::byte* message) {
    Instrument& last = get_instrument(message + offsetof(EnterRequest, instrument_id));
    last.price = coder.template code_difference<kPriceRange>(
        message + offsetof(EnterRequest, price), last.price);
    code_reserve_price(coder, message + offsetof(EnterRequest, reserve_price), last);
  }

  void code_trade(auto& coder, std::byte* message) {
    std::byte* const match_number = message + offsetof(Trade, match_number);
    std::uint32_t& last_match = match_numbers_[std::to_integer<std::uint8_t>(match_number[7])];
    last_match = coder.template code_difference<kMatchRange>(match_number, last_match + 1);
    Instrument& last = get_instrument(message + offsetof(Trade, instrument_id));
    last.price =
        coder.template code_difference<kPriceRange>(message + offsetof(Trade, price), last.price);
    for (const std::size_t party : {offsetof(Trade, maker), offsetof(Trade, taker)}) {
      code_reserve_price(coder, message + party + offsetof(TradeParty, reserve_price), last);
    }
  }

  std::array<Instrument, 2048> instruments_{};
  std::array<std::uint32_t, 256> match_numbers_{};  // The low half of each engine's last.
};

}  // namespace kestrel::replication
