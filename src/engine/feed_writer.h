#pragma once

#include <span>
#include <vector>

#include "core/node_context.h"
#include "core/serialization.h"
#include "engine/order_store.h"
#include "wire/feed_records.h"
#include "wire/itch.h"

namespace kestrel {

/// Turns changes of the displayed book into numbered ITCH messages. The messages and their numbers
/// are a function of the log. Nothing is written before the first start_session.
///
/// Call the functions that take an Order only for displayed orders.
class FeedWriter {
 public:
  explicit FeedWriter(const NodeContext& context);

  /// Stamps the following messages.
  void set_time(WallTime time);

  /// The order has started to rest.
  void add_order(const Order& order) {
    if (replaced_.successor_reference == order.order_reference) {
      replaced_.successor_reference = 0;
      write_fields<itch::OrderReplace>(order.instrument_id, replaced_.reference,
                                       order.order_reference, order.open_quantity,
                                       to_underlying(order.price));
    } else {
      write_fields<itch::AddOrder>(order.instrument_id, order.order_reference,
                                   is_buy(order.side) ? 'B' : 'S', order.open_quantity,
                                   get_symbol(order.instrument_id), to_underlying(order.price));
    }
  }

  /// Call it before `order.open_quantity` changes.
  void reduce_order(const Order& order, Quantity remaining_quantity) {
    if (remaining_quantity == 0) {
      write_fields<itch::OrderDelete>(order.instrument_id, order.order_reference);
    } else if (remaining_quantity < order.open_quantity) {
      write_fields<itch::OrderCancel>(order.instrument_id, order.order_reference,
                                      order.open_quantity - remaining_quantity);
    }
  }

  /// At the order's own price. An order that has no quantity left needs no other call.
  void execute_order(const Order& order, Quantity quantity, MatchNumber match_number) {
    write_fields<itch::OrderExecuted>(order.instrument_id, order.order_reference, quantity,
                                      to_underlying(match_number));
  }

  /// `order` leaves the book, and is about to get `successor_reference`. That becomes one replace
  /// message if the successor's add_order is the next call, and otherwise a delete.
  void replace_order(const Order& order, std::uint64_t successor_reference) {
    finish_replace();
    replaced_ = {order.order_reference, successor_reference, order.instrument_id};
  }

  /// Call it at the end of each command.
  void finish_replace() {
    if (replaced_.successor_reference != 0) [[unlikely]] {
      write_replaced_delete();
    }
  }

  /// Writes any ITCH message, and sets its header.
  template <typename Message>
  void write_message(InstrumentId instrument_id, Message message) {
    finish_replace();
    if (count_message()) {
      append_message(instrument_id, message);
    }
  }

  /// Adds an instrument of this engine to the directory, if it is new. It starts halted.
  void list_instrument(InstrumentId instrument_id, const Symbol& symbol);
  /// Writes nothing unless the instrument is listed. A new generation lists none that has left.
  void break_trade(InstrumentId instrument_id, MatchNumber match_number);
  /// Halts it, and omits it from the next session's directory.
  void delist_instrument(InstrumentId instrument_id);
  /// The instrument stays listed until the next session.
  void remove_instrument(InstrumentId instrument_id);
  /// Writes nothing if both values are unchanged, or if the instrument is not listed.
  void set_trading_state(InstrumentId instrument_id, itch::TradingState state,
                         itch::Reason reason = itch::kNoReason);
  [[nodiscard]] const Symbol& get_symbol(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < directory_.size() ? directory_[index].symbol : kUnlistedSymbol;
  }
  /// False for an instrument that an earlier release added, until the sequencer repeats it.
  [[nodiscard]] bool is_known(InstrumentId instrument_id) const {
    return is_listed(instrument_id) ||
           (!genesis_.instruments.empty() && instrument_id <= genesis_.instruments.back().id);
  }

  /// Ends the current session, and writes the directory and `orders`, in that order, to a new one.
  void start_session(std::uint32_t day_number, std::span<const Order* const> orders);
  void write_system_event(itch::SystemCode code);
  [[nodiscard]] bool has_session() const { return next_.day_number != 0; }
  [[nodiscard]] FeedPosition get_next_position() const { return next_; }

  // No result depends on these. Messages are only counted until write_image is called.
  /// Replaces the records with an image of the book, which has `orders`. No command is unfinished.
  void write_image(std::span<const Order* const> orders);
  void request_sync() { append_marker(FeedMarker::Kind::kSync); }
  [[nodiscard]] std::size_t get_image_size() const { return image_size_; }
  [[nodiscard]] bool is_recording() const { return is_recording_; }
  [[nodiscard]] Bytes get_records() const { return {buffer_.data() + begin_, end_ - begin_}; }
  /// Returns the end of get_records that no earlier call has returned.
  [[nodiscard]] Bytes take_new_records() {
    return get_records().subspan(std::exchange(taken_size_, end_ - begin_));
  }
  void discard_records(std::size_t size);

  [[nodiscard]] bool is_empty() const { return !has_session() && !is_directory_changed_; }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);
  /// Returns to the genesis. An image must follow if it is recording.
  void clear_state();

 private:
  static constexpr Symbol kUnlistedSymbol = *pad_text<Symbol>("");

  struct Listing {
    Symbol symbol = kUnlistedSymbol;
    itch::Reason reason = itch::kNoReason;
    itch::TradingState state = itch::TradingState::kHalted;
    Flag is_listed = false;
    Flag is_leaving = false;  // The next session omits it.
    std::uint8_t padding = 0;
  };

  struct ReplacedOrder {
    std::uint64_t reference = 0;
    std::uint64_t successor_reference = 0;  // 0 if no replace is pending.
    InstrumentId instrument_id{};
  };

  [[nodiscard]] bool is_listed(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < directory_.size() && directory_[index].is_listed;
  }

  /// Returns whether the caller must append the message.
  [[nodiscard]] bool count_message() {
    next_.message_number += has_session() ? 1 : 0;
    return is_recording_ && has_session();
  }

  [[nodiscard]] std::byte* append_block(std::uint16_t size) {
    if (end_ + kBlockLengthSize + size > buffer_.size()) [[unlikely]] {
      grow_buffer();
    }
    std::byte* const block = buffer_.data() + end_;
    end_ += kBlockLengthSize + size;
    new (block) itch::Uint16{size};
    return block + kBlockLengthSize;
  }

  [[nodiscard]] itch::Header make_header(char type, InstrumentId instrument_id) const {
    return {.type = type, .locate = itch::to_locate(instrument_id), .timestamp = timestamp_};
  }

  /// Builds the message in place: a copy of a struct that was just written stalls.
  template <typename Message>
  void write_fields(InstrumentId instrument_id, const auto&... fields) {
    finish_replace();
    if (count_message()) {
      new (append_block(sizeof(Message)))
          Message{make_header(Message::kType, instrument_id), fields...};
    }
  }

  template <typename Message>
  void append_message(InstrumentId instrument_id, Message message) {
    message.header = make_header(Message::kType, instrument_id);
    new (append_block(sizeof(Message))) Message{message};
  }

  void append_marker(FeedMarker::Kind kind);
  void write_replaced_delete();
  void write_directory();
  void grow_buffer();

  const Genesis& genesis_;
  EngineId engine_id_;

  FeedPosition next_;
  itch::Timestamp timestamp_{};
  std::vector<Listing> directory_;              // Indexed by InstrumentId.
  std::vector<itch::SystemCode> system_codes_;  // Of this session.
  Flag is_directory_changed_ = false;

  ReplacedOrder replaced_;
  bool is_recording_ = false;
  ByteBuffer buffer_;  // The records are those from `begin_` to `end_`.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t taken_size_ = 0;  // From `begin_`.
  std::size_t image_size_ = 0;  // Of the last one.
};

}  // namespace kestrel
