#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

namespace kestrel::gateway {

/// A base class for membership of the list named by `Tag`. Destruction unlinks the element.
template <typename Tag>
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// An allocation-free FIFO set of the elements that have work to do.
template <typename Element, typename Tag>
class WorkList {
 public:
  void add(Element& element) {
    if (!static_cast<ListHook<Tag>&>(element).is_linked()) {
      elements_.push_back(element);
    }
  }

  [[nodiscard]] bool is_empty() const { return elements_.empty(); }

  [[nodiscard]] const Element& get_first() const { return elements_.front(); }

  /// Removes each element and passes it to `handler`, which may destroy any element. An element
  /// that is added again after its turn stays for the next call. Elements beyond `max_count` come
  /// first in the next call.
  void drain(auto&& handler, std::size_t max_count = SIZE_MAX) {
    if (elements_.empty()) {
      return;
    }
    List batch;
    batch.swap(elements_);
    for (; !batch.empty() && max_count > 0; --max_count) {
      Element& element = batch.front();
      batch.pop_front();
      handler(element);
    }
    elements_.splice(elements_.begin(), batch);
  }

  /// As drain, for the elements that `is_ready` accepts. The others keep their positions, and the
  /// call ends once `should_stop` returns true for their number.
  void drain_ready(auto&& is_ready, auto&& handler, auto&& should_stop) {
    List batch;
    List skipped;
    batch.swap(elements_);
    for (std::size_t skipped_count = 0; !batch.empty();) {
      Element& element = batch.front();
      batch.pop_front();
      if (is_ready(element)) {
        handler(element);
        continue;
      }
      skipped.push_back(element);
      if (should_stop(++skipped_count)) {
        break;
      }
    }
    elements_.splice(elements_.begin(), batch);
    elements_.splice(elements_.begin(), skipped);
  }

 private:
  using List = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook<Tag>>,
                                      boost::intrusive::constant_time_size<false>>;

  List elements_;
};

}  // namespace kestrel::gateway
