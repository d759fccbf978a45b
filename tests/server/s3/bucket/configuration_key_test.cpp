#include <gmock/gmock.h>

#include "runtime/storage_keys.h"
#include "server/node/startup/import_filter.h"
#include "server/s3/bucket/configuration.h"
#include "storage/protocol/consensus_key.h"

namespace tierq::s3 {
namespace {

constexpr Version kVersion{.epoch = 1, .counter = 1};

// Every name of three of these characters, and so every prefix that a key space has.
std::vector<std::string> list_bucket_names() {
  constexpr std::string_view kCharacters = "abcdgnopuz0";
  std::vector<std::string> names;
  for (const char first : kCharacters) {
    for (const char second : kCharacters) {
      for (const char third : kCharacters) names.push_back({first, second, third});
    }
  }
  return names;
}

TEST(ConfigurationKeyTest, NoConfigurationPassesForConsensusState) {
  using enum ConfigurationKind;
  for (const std::string& bucket : list_bucket_names()) {
    for (const ConfigurationKind kind : {kAcl, kCors, kLifecycle, kTags}) {
      const Bytes key = make_tenant_key(1, make_configuration_key({kind, bucket, 500'000h}));
      for (const Record& record :
           {Record{.version = kVersion, .exists = true, .metadata = "value"}, Record{.version = kVersion}}) {
        ASSERT_FALSE(is_consensus_record(key, record)) << bucket;
        ASSERT_TRUE(is_importable({key, record})) << bucket;
      }
    }
  }
}

TEST(ConfigurationKeyTest, EveryProposalAndEveryUnambiguousPromiseIsConsensusState) {
  const Record promise{.version = kVersion};
  const Record proposal{.version = kVersion, .metadata = "proposal"};
  for (const std::string& bucket : list_bucket_names()) {
    const Bytes rules_key = make_configuration_key({ConfigurationKind::kLifecycle, bucket, 500'000h});
    for (const Bytes& key : {rules_key, make_object_key({bucket, "2030/a"})})
      ASSERT_TRUE(is_consensus_record(make_proposal_key(make_tenant_key(1, key)), proposal)) << key;
    for (const Bytes& key : {make_bucket_key(bucket), make_object_key({bucket, "key"}),
                             make_object_key({bucket, "2030/01/a"}), make_object_key({bucket, "/a"})}) {
      ASSERT_TRUE(is_consensus_record(make_promise_key(make_tenant_key(1, key)), promise)) << key;
      ASSERT_TRUE(is_consensus_record(make_proposal_key(make_tenant_key(1, key)), proposal)) << key;
    }
  }
}

}  // namespace
}  // namespace tierq::s3
