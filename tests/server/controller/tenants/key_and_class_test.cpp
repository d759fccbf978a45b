#include <gmock/gmock.h>

#include "control/client/tenant_client.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using enum TenantAction;
using testing::HasSubstr;

class KeyAndClassTest : public ControllerTest {
 protected:
  void SetUp() override {
    start_cluster(10);
    ASSERT_TRUE(simulator_.run_task(admin_.add_tenant("web", {.reservation = 100, .limit = 400})).ok());
  }

  Result<Tenant> change_tenant(TenantChange change) {
    change.name = "web";
    const auto tenants = simulator_.run_task(admin_.change_tenants({std::move(change)}));
    return tenants.ok() ? Result<Tenant>(tenants->front()) : tenants.status();
  }

  Result<Tenant> add_key(KeyScope scope = {}) {
    return change_tenant({.action = kAddKey, .key_scope = std::move(scope), .key_nonce = ++nonce_});
  }
  Result<Tenant> set_class(ClassChange change) {
    return change_tenant({.action = kSetClass, .traffic_class = std::move(change)});
  }
  static std::string get_error(const Result<Tenant>& result) { return std::string(get_message(result.status())); }

  std::uint64_t nonce_ = 0;
};

TEST_F(KeyAndClassTest, AddedKeysReachAGatewayAndAreRevokedOneByOne) {
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  const TenantClient tenants(client, access_, [](TenantId /*id*/, const Tenant* /*tenant*/) {});
  const AddedKey first = add_key({.is_read_only = true})->added_keys.back();
  const AddedKey second = add_key({.bucket = "logs", .prefix = "a/"})->added_keys.back();
  EXPECT_EQ(first.access_key.size(), 20);
  EXPECT_NE(first.secret_key, second.secret_key);
  ASSERT_TRUE(change_tenant({.action = kRotateKeys}).ok());
  ASSERT_TRUE(change_tenant({.action = kRemoveKey, .access_key = first.access_key}).ok());
  simulator_.run_for(10ms);
  EXPECT_EQ(tenants.find_by_access_key(first.access_key), nullptr);
  EXPECT_EQ(tenants.find_by_access_key(second.access_key)->get_key(second.access_key).scope, second.scope);
  ASSERT_TRUE(change_tenant({.action = kRemove, .deletes_objects = true}).ok());
  simulator_.run_for(10ms);
  EXPECT_EQ(tenants.find_by_access_key(second.access_key), nullptr);
}

TEST_F(KeyAndClassTest, ARepeatedAdditionYieldsTheSameKey) {
  const AddedKey key = add_key()->added_keys.back();
  --nonce_;
  const std::vector<AddedKey> keys = add_key()->added_keys;
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0].secret_key, key.secret_key);
}

TEST_F(KeyAndClassTest, RefusesABadKeyWithTheCause) {
  EXPECT_THAT(get_error(add_key({.bucket = "Logs"})), HasSubstr("bucket \"Logs\" must have 3 to 63"));
  EXPECT_THAT(get_error(add_key({.prefix = "a/"})), HasSubstr("a prefix needs a bucket"));
  EXPECT_THAT(get_error(add_key({.bucket = "logs", .prefix = std::string(1025, 'a')})), HasSubstr("1025 bytes"));
  EXPECT_THAT(get_error(add_key({.expiry_time = 1s})), HasSubstr("expiry time has passed"));
  EXPECT_THAT(get_error(add_key({.class_name = "batch"})), HasSubstr("class \"batch\" does not exist"));
  EXPECT_THAT(get_error(change_tenant({.action = kRemoveKey, .access_key = "TQ"})), HasSubstr("does not exist"));
  const std::string primary_key = change_tenant({.action = kSet})->access_key;
  EXPECT_THAT(get_error(change_tenant({.action = kRemoveKey, .access_key = primary_key})), HasSubstr("rotate-keys"));
  for (std::size_t count = 0; count < kMaxAddedKeyCount; ++count) ASSERT_TRUE(add_key().ok());
  EXPECT_THAT(get_error(add_key()), HasSubstr("100 added keys"));
}

TEST_F(KeyAndClassTest, ADefinitionReplacesAllClassesButNoneThatAKeySelects) {
  const auto define_classes = [&](std::vector<TrafficClass> classes) {
    return change_tenant(TenantChange::for_policy(kDefine, "", {.classes = std::move(classes)}));
  };
  ASSERT_TRUE(define_classes({{"first"}, {"second"}}).ok());
  ASSERT_TRUE(add_key({.class_name = "second"}).ok());
  const std::vector<TrafficClass> classes = {{.name = "second", .weight = 2}, {"third"}};
  EXPECT_THAT(define_classes(classes)->policy.classes, testing::UnorderedElementsAreArray(classes));
  EXPECT_THAT(get_error(define_classes({})), HasSubstr("remove the key first"));
}

TEST_F(KeyAndClassTest, BoundsTheSizeOfAllKeys) {
  std::vector<TenantChange> changes;
  Status status;
  for (int index = 0; index < 50 && status.ok(); ++index) {
    const std::string name = "tenant" + std::to_string(index);
    changes = {{.name = name}};
    while (changes.size() <= kMaxAddedKeyCount) {
      changes.push_back({.action = kAddKey,
                         .name = name,
                         .key_scope = {.bucket = "logs", .prefix = std::string(1024, 'a')},
                         .key_nonce = ++nonce_});
    }
    status = simulator_.run_task(admin_.change_tenants(changes)).status();
  }
  EXPECT_THAT(std::string(get_message(status)), HasSubstr("above the limit of 4194304"));
}

TEST_F(KeyAndClassTest, APercentageFollowsTheTenantsRate) {
  ASSERT_TRUE(set_class({"batch", ClassRate{0.25, true}, 2, ClassRate{0.5, true}}).ok());
  const TenantPolicy policy = change_tenant({.action = kSet, .reservation = 200, .limit = 1000})->policy;
  EXPECT_EQ(policy.resolve_class(policy.classes.at(0)), (TenantPolicy{.reservation = 50, .weight = 2, .limit = 500}));
}

TEST_F(KeyAndClassTest, RefusesABadClassWithTheCause) {
  EXPECT_THAT(get_error(set_class({"a b"})), HasSubstr("class name \"a b\" must have"));
  EXPECT_THAT(get_error(set_class({.name = "a", .weight = 0})), HasSubstr("class \"a\": weight = 0"));
  EXPECT_THAT(get_error(set_class({"a", ClassRate{50}, 1, ClassRate{40}})), HasSubstr("is below reservation"));
  ASSERT_TRUE(set_class({"a", ClassRate{60}}).ok());
  EXPECT_THAT(get_error(set_class({"b", ClassRate{0.5, true}})), HasSubstr("reserve 110 I/O units/s, above"));
  EXPECT_THAT(get_error(change_tenant({.action = kSet, .reservation = 50})), HasSubstr("reservation of 50"));
  for (const char* name : {"b", "c", "d"}) ASSERT_TRUE(set_class({name}).ok());
  EXPECT_THAT(get_error(set_class({"e"})), HasSubstr("5 classes exceed the limit of 4"));
  ASSERT_TRUE(add_key({.class_name = "b"}).ok());
  EXPECT_THAT(get_error(change_tenant({.action = kRemoveClass, .traffic_class = {"b"}})), HasSubstr("selects class"));
  EXPECT_EQ(change_tenant({.action = kRemoveClass, .traffic_class = {"a"}})->policy.find_class_index("b"), 2);
}

class UnfinalizedKeyTest : public KeyAndClassTest {
 protected:
  UnfinalizedKeyTest() { config_.initial_format_version = kPreviousFormatVersion; }
};

TEST_F(UnfinalizedKeyTest, StoresNoKeyOrClass) {
  EXPECT_THAT(get_error(add_key()), HasSubstr("upgrade finalize"));
  EXPECT_THAT(get_error(set_class({"batch"})), HasSubstr("upgrade finalize"));
}

}  // namespace
}  // namespace tierq
