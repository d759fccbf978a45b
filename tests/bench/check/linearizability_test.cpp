#include "bench/check/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace tierq::check {
namespace {

using history::Attempt;
using history::kNoValue;
using history::Operation;
using history::Outcome;
using history::ValueId;

Attempt make_attempt(Operation operation, ValueId value, int sent, int completed, Outcome outcome) {
  return {.sent = Duration(sent),
          .completed = Duration(completed),
          .value_id = value,
          .operation = operation,
          .outcome = outcome};
}

Attempt make_put(ValueId value, int sent, int completed, Outcome outcome = Outcome::kOk) {
  return make_attempt(Operation::kPut, value, sent, completed, outcome);
}

Attempt make_delete(int sent, int completed, Outcome outcome = Outcome::kOk) {
  return make_attempt(Operation::kDelete, kNoValue, sent, completed, outcome);
}

Attempt make_get(ValueId value, int sent, int completed) {
  return make_attempt(Operation::kGet, value, sent, completed, value == kNoValue ? Outcome::kNotFound : Outcome::kOk);
}

bool is_linearizable(const std::vector<Attempt>& attempts, ValueId initial_value = 1) {
  return !find_linearizability_anomaly(attempts, initial_value);
}

// Tries every order. `done` has a bit for each attempt that has taken effect.
bool search_orders(const std::vector<Attempt>& attempts, ValueId value, unsigned done = 0) {
  Duration deadline = history::kForever;
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if ((done >> index & 1U) == 0 && attempts[index].is_success())
      deadline = std::min(deadline, attempts[index].completed);
  }
  if (deadline == history::kForever) return true;
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    const Attempt& attempt = attempts[index];
    if ((done >> index & 1U) != 0 || attempt.is_busy() || attempt.sent > deadline) continue;
    if (attempt.operation == Operation::kGet && (!attempt.is_success() || attempt.value_id != value)) continue;
    if (search_orders(attempts, attempt.value_id, done | 1U << index)) return true;
  }
  return false;
}

// Runs operations on a register at increasing times, and widens each into an interval.
std::vector<Attempt> generate_history(Random& random, int count, int max_width, ValueId value) {
  std::vector<Attempt> attempts;
  for (int index = 0; index < count; ++index) {
    const int sent = (2 * index) - static_cast<int>(random.draw_below(max_width));
    const int completed = (2 * index) + static_cast<int>(random.draw_below(max_width));
    const std::uint64_t choice = random.draw_below(10);
    if (choice < 5) {
      attempts.push_back(make_get(value, sent, completed));
      continue;
    }
    constexpr std::array kOutcomes = {Outcome::kOk, Outcome::kOk,      Outcome::kOk,
                                      Outcome::kOk, Outcome::kTimeout, Outcome::kBusy};
    const Outcome outcome = kOutcomes[random.draw_below(kOutcomes.size())];
    attempts.push_back(choice < 8 ? make_put(index + 2, sent, completed, outcome)
                                  : make_delete(sent, completed, outcome));
    if (outcome == Outcome::kOk || (outcome == Outcome::kTimeout && random.draw_bool(0.5)))
      value = attempts.back().value_id;
  }
  return attempts;
}

TEST(LinearizabilityTest, RejectsStaleRead) {
  EXPECT_TRUE(is_linearizable({make_put(2, 0, 10), make_get(1, 9, 20)}));
  EXPECT_FALSE(is_linearizable({make_put(2, 0, 10), make_get(1, 11, 20)}));
}

TEST(LinearizabilityTest, RejectsOldValueAfterNewValueDuringOnePut) {
  EXPECT_FALSE(is_linearizable({make_put(2, 0, 100), make_get(2, 10, 20), make_get(1, 30, 40)}));
}

TEST(LinearizabilityTest, RejectsValueThatWasNotYetWritten) {
  EXPECT_FALSE(is_linearizable({make_get(2, 0, 10), make_put(2, 20, 30)}));
  EXPECT_FALSE(is_linearizable({make_get(9, 0, 10)}));
}

TEST(LinearizabilityTest, UnansweredPutMayApplyLateOrNever) {
  EXPECT_TRUE(is_linearizable({make_put(2, 0, 10, Outcome::kTimeout), make_get(1, 20, 30)}));
  EXPECT_TRUE(is_linearizable({make_put(2, 0, 10, Outcome::kError), make_put(3, 20, 30), make_get(2, 90, 99)}));
}

TEST(LinearizabilityTest, BusyWriteNeverApplies) {
  EXPECT_FALSE(is_linearizable({make_put(2, 0, 10, Outcome::kBusy), make_get(2, 20, 30)}));
  EXPECT_FALSE(is_linearizable({make_delete(0, 10, Outcome::kBusy), make_get(kNoValue, 20, 30)}));
}

TEST(LinearizabilityTest, RejectsLostObjectAndRevivedObject) {
  EXPECT_FALSE(is_linearizable({make_put(2, 0, 10), make_get(kNoValue, 20, 30)}, kNoValue));
  EXPECT_FALSE(is_linearizable({make_delete(0, 10), make_get(1, 20, 30)}));
}

TEST(LinearizabilityTest, UnansweredDeleteAppliesAtMostOnce) {
  std::vector attempts = {make_delete(0, 1, Outcome::kTimeout), make_get(kNoValue, 10, 11), make_put(2, 20, 21),
                          make_get(kNoValue, 30, 31)};
  EXPECT_FALSE(is_linearizable(attempts));
  attempts.push_back(make_delete(2, 3, Outcome::kTimeout));
  EXPECT_TRUE(is_linearizable(attempts));
}

TEST(LinearizabilityTest, RejectsCorruptPayloadAndRepeatedValueId) {
  EXPECT_FALSE(is_linearizable({make_attempt(Operation::kGet, 1, 0, 1, Outcome::kCorrupt)}));
  EXPECT_FALSE(is_linearizable({make_put(2, 0, 1), make_put(2, 2, 3)}));
}

TEST(LinearizabilityTest, AgreesWithExhaustiveSearch) {
  constexpr int kCaseCount = 100'000;
  int linearizable_count = 0;
  for (int seed = 0; seed < kCaseCount; ++seed) {
    Random random(seed);
    const ValueId initial_value = random.draw_below(2);
    std::vector<Attempt> attempts = generate_history(random, 2 + static_cast<int>(random.draw_below(9)),
                                                     1 + static_cast<int>(random.draw_below(8)), initial_value);
    for (Attempt& attempt : attempts) {
      if (attempt.operation != Operation::kGet || !random.draw_bool(0.4)) continue;
      const ValueId value = random.draw_bool(0.5) ? kNoValue : attempts[random.draw_below(attempts.size())].value_id;
      attempt = make_get(value, attempt.sent.count(), attempt.completed.count());
    }
    const bool expected = search_orders(attempts, initial_value);
    ASSERT_EQ(is_linearizable(attempts, initial_value), expected) << "seed " << seed;
    linearizable_count += expected ? 1 : 0;
  }
  EXPECT_GT(linearizable_count, kCaseCount / 5);
  EXPECT_LT(linearizable_count, kCaseCount * 4 / 5);
}

TEST(LinearizabilityTest, FindsOneStaleReadOnHotKey) {
  Random random(1);
  std::vector<Attempt> attempts = generate_history(random, 100'000, 500, 1);
  EXPECT_TRUE(is_linearizable(attempts));
  attempts.push_back(make_get(1, 100'000, 100'001));
  EXPECT_FALSE(is_linearizable(attempts));
}

}  // namespace
}  // namespace tierq::check
