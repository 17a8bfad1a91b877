#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/padded_text.h"

/// TotalView-ITCH 5.0 messages. Each struct is its own encoding. See docs/market-data.md.
namespace kestrel::itch {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;  // Prices count units of 1/10,000.
using Uint64 = boost::endian::big_uint64_t;
using Timestamp = boost::endian::big_uint48_t;  // Nanoseconds since midnight UTC.
using Reason = PaddedText<4>;

inline constexpr Reason kNoReason = *pad_text<Reason>("");

enum class SystemCode : char {
  kFirstMessage = 'O',
  kSystemOpen = 'S',
  kMarketOpen = 'Q',
  kMarketClose = 'M',
  kSystemClose = 'E',
  kLastMessage = 'C',
};

enum class TradingState : char {
  kTrading = 'T',
  kHalted = 'H',
  kPaused = 'P',
  kQuotesOnly = 'Q',
};

/// Returns 0 for kNoInstrument.
[[nodiscard]] constexpr std::uint16_t to_locate(InstrumentId instrument_id) {
  return to_underlying(instrument_id) + 1;
}

struct Header {
  char type = 0;
  Uint16 locate{};  // 0 if no instrument applies.
  Uint16 tracking_number{};
  Timestamp timestamp{};
};

struct SystemEvent {
  static constexpr char kType = 'S';
  Header header{kType};
  SystemCode code{};
};

struct Directory {
  static constexpr char kType = 'R';
  Header header{kType};
  Symbol symbol{};
  char market_category = ' ';
  char financial_status = ' ';
  Uint32 round_lot_size{1};
  char round_lots_only = 'N';
  char issue_classification = 'C';
  PaddedText<2> issue_subtype{'Z', ' '};
  char authenticity = 'P';
  char short_sale_threshold = ' ';
  char ipo_flag = ' ';
  char luld_tier = ' ';
  char etp_flag = ' ';
  Uint32 etp_leverage{};
  char inverse_indicator = 'N';
};

struct TradingAction {
  static constexpr char kType = 'H';
  Header header{kType};
  Symbol symbol{};
  TradingState state{};
  char reserved = ' ';
  Reason reason = kNoReason;
};

struct AddOrder {
  static constexpr char kType = 'A';
  Header header{kType};
  Uint64 order_reference{};
  char side = 0;  // 'B' or 'S'.
  Uint32 quantity{};
  Symbol symbol{};
  Uint32 price{};
};

struct OrderExecuted {
  static constexpr char kType = 'E';
  Header header{kType};
  Uint64 order_reference{};
  Uint32 quantity{};
  Uint64 match_number{};
};

struct OrderExecutedWithPrice {
  static constexpr char kType = 'C';
  Header header{kType};
  Uint64 order_reference{};
  Uint32 quantity{};
  Uint64 match_number{};
  char printable = 'N';  // 'N' if a CrossTrade includes the quantity.
  Uint32 price{};
};

struct OrderCancel {
  static constexpr char kType = 'X';
  Header header{kType};
  Uint64 order_reference{};
  Uint32 quantity{};  // Removed.
};

struct OrderDelete {
  static constexpr char kType = 'D';
  Header header{kType};
  Uint64 order_reference{};
};

struct OrderReplace {
  static constexpr char kType = 'U';
  Header header{kType};
  Uint64 original_reference{};
  Uint64 order_reference{};
  Uint32 quantity{};
  Uint32 price{};
};

struct CrossTrade {
  static constexpr char kType = 'Q';
  Header header{kType};
  Uint64 quantity{};
  Symbol symbol{};
  Uint32 price{};
  Uint64 match_number{};
  char cross_type = 0;  // 'O' opening, 'C' closing, 'H' after a halt.
};

struct BrokenTrade {
  static constexpr char kType = 'B';
  Header header{kType};
  Uint64 match_number{};
};

struct Imbalance {
  static constexpr char kType = 'I';
  Header header{kType};
  Uint64 paired_quantity{};
  Uint64 imbalance_quantity{};
  char direction = 'N';  // 'B', 'S', 'N' for none, or 'O' for too few orders.
  Symbol symbol{};
  Uint32 far_price{};
  Uint32 near_price{};
  Uint32 reference_price{};
  char cross_type = 0;
  char price_variation = ' ';
};

struct AuctionCollar {
  static constexpr char kType = 'J';
  Header header{kType};
  Symbol symbol{};
  Uint32 reference_price{};
  Uint32 upper_price{};
  Uint32 lower_price{};
  Uint32 extension_count{};
};

static_assert(sizeof(SystemEvent) == 12 && sizeof(Directory) == 39 && sizeof(TradingAction) == 25 &&
              sizeof(AddOrder) == 36 && sizeof(OrderExecuted) == 31 &&
              sizeof(OrderExecutedWithPrice) == 36 && sizeof(OrderCancel) == 23 &&
              sizeof(OrderDelete) == 19 && sizeof(OrderReplace) == 35 && sizeof(CrossTrade) == 40 &&
              sizeof(BrokenTrade) == 19 && sizeof(Imbalance) == 50 && sizeof(AuctionCollar) == 35);

/// Calls `visitor` with the struct of `message`, if that is one of `Messages` and has its size.
/// Returns whether it did.
template <typename... Messages>
bool visit_message_of(Bytes message, auto&& visitor) {
  return ((message.size() == sizeof(Messages) && static_cast<char>(message[0]) == Messages::kType &&
           (visitor(*reinterpret_cast<const Messages*>(message.data())), true)) ||
          ...);
}

/// Likewise, for every struct of this header.
bool visit_message(Bytes message, auto&& visitor) {
  return visit_message_of<AddOrder, OrderDelete, OrderExecuted, OrderReplace, OrderCancel,
                          SystemEvent, Directory, TradingAction, OrderExecutedWithPrice, CrossTrade,
                          BrokenTrade, Imbalance, AuctionCollar>(message, visitor);
}

}  // namespace kestrel::itch
