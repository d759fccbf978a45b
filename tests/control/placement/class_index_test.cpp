#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "control/placement/tenant.h"

namespace tierq {
namespace {

TEST(ClassIndex, StaysTheSameThroughAnyChangeOfOtherClasses) {
  Random random(1);
  TenantPolicy policy;
  std::map<std::string, std::optional<ClassIndex>> expected_indexes;
  for (int step = 0; step < 2000; ++step) {
    const std::uint64_t number = random.draw_below(7);
    const std::string name = number == 0 ? std::string(kDefaultClassName) : std::to_string(number);
    if (expected_indexes.erase(name) > 0) {
      ASSERT_TRUE(policy.remove_class(name));
    } else if (policy.classes.size() < kMaxClassCount) {
      ASSERT_EQ(policy.find_or_add_class(name).name, name);
      expected_indexes[name] = policy.find_class_index(name);
    }
    const std::vector<TrafficClass> classes = policy.list_classes();
    ASSERT_LE(classes.size(), qos::kClassIndexCount);
    for (const auto& [class_name, index] : expected_indexes) {
      ASSERT_EQ(policy.find_class_index(class_name), index) << "step " << step;
      ASSERT_EQ(classes.at(index.value_or(0)).name, class_name);
    }
  }
}

TEST(ClassIndex, IsNoPartOfWhatATenantFileSays) {
  TenantPolicy stored;
  for (const char* name : {"removed", "second", "first"}) stored.find_or_add_class(name);
  stored.remove_class("removed");
  TenantPolicy listed{.classes = {{.name = "first"}, {.name = "second"}}};
  EXPECT_TRUE(stored.is_equivalent(listed));
  listed.classes.front().weight = 2;
  EXPECT_FALSE(stored.is_equivalent(listed));
}

}  // namespace
}  // namespace tierq
