#include "gateway/order_table.h"

#include <span>
#include <utility>

namespace kestrel::gateway {
namespace {

/// Smaller tables never shrink, so that ordinary fluctuation causes no allocation.
constexpr std::uint32_t kMinShrinkableSlotCount = 1024;

}  // namespace

void OrderTable::erase_order(OrderId order_id) {
  std::uint32_t free_index = &find_slot(order_id) - slots_.get();
  KESTREL_ASSERT(slots_[free_index].id != OrderId{}, "order {} is not in the table", order_id);
  // Moves back each following order whose probe sequence passes through the free slot.
  for (std::uint32_t index = wrap_index(free_index + 1); slots_[index].id != OrderId{};
       index = wrap_index(index + 1)) {
    if (wrap_index(index - get_home_index(slots_[index].id)) >= wrap_index(index - free_index)) {
      slots_[free_index] = slots_[index];
      free_index = index;
    }
  }
  slots_[free_index].id = {};
  --order_count_;
  if (slot_count_ >= kMinShrinkableSlotCount && order_count_ < slot_count_ / 32) [[unlikely]] {
    resize_slots(slot_count_ / 4);
  }
}

void OrderTable::resize_slots(std::uint32_t slot_count) {
  const auto old_slots = std::exchange(slots_, std::make_unique<Order[]>(slot_count));
  for (const Order& order : std::span{old_slots.get(), std::exchange(slot_count_, slot_count)}) {
    if (order.id != OrderId{}) {
      find_slot(order.id) = order;
    }
  }
}

}  // namespace kestrel::gateway
