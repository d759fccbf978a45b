#pragma once

namespace tierq::qos {

// A doubly linked list of items that it does not own. It uses their members `previous` and `next`.
template <typename Item>
class LinkedList {
 public:
  // Null if the list is empty.
  [[nodiscard]] Item* get_first() const { return first_; }
  [[nodiscard]] Item* get_last() const { return last_; }

  void push_back(Item& item) { insert_after(last_, item); }

  // A null `previous` inserts at the front.
  void insert_after(Item* previous, Item& item) {
    Item*& link = previous != nullptr ? previous->next : first_;
    item.previous = previous;
    item.next = link;
    (link != nullptr ? link->previous : last_) = &item;
    link = &item;
  }

  // Requires `item` to be in the list.
  void erase(Item& item) {
    (item.previous != nullptr ? item.previous->next : first_) = item.next;
    (item.next != nullptr ? item.next->previous : last_) = item.previous;
  }

 private:
  Item* first_ = nullptr;
  Item* last_ = nullptr;
};

}  // namespace tierq::qos
