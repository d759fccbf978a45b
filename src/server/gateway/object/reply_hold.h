#pragma once

#include <memory>
#include <utility>

namespace tierq {

// A tenant's limit counts a request when its reply is sent. A protocol that has checks to make between an operation and
// the reply keeps the operation's charge here, where it counts in every window until it is released.
class ReplyHold {
 public:
  void keep_charge(std::shared_ptr<void> charge) { charge_ = std::move(charge); }

  // Call when the reply is sent, and before another operation, which might wait for the limit that this one uses up.
  void release_charge() { charge_.reset(); }

 private:
  std::shared_ptr<void> charge_;
};

}  // namespace tierq
