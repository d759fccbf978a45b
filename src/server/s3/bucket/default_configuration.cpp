#include <algorithm>
#include <array>

#include "server/s3/handlers.h"

namespace tierq::s3 {
namespace {

// What Amazon S3 answers for a bucket that has never had the configuration.
struct DefaultConfiguration {
  std::string_view parameter;
  const char* name;  // The code of the 404, or the root element of the document.
  bool is_error = true;
};

constexpr auto kDefaultConfigurations = std::to_array<DefaultConfiguration>({
    {"accelerate", "AccelerateConfiguration", false},
    {"logging", "BucketLoggingStatus", false},
    {"notification", "NotificationConfiguration", false},
    {"requestPayment", "RequestPaymentConfiguration", false},
    {"encryption", "ServerSideEncryptionConfigurationNotFoundError"},
    {"object-lock", "ObjectLockConfigurationNotFoundError"},
    {"ownershipControls", "OwnershipControlsNotFoundError"},
    {"policy", "NoSuchBucketPolicy"},
    {"policyStatus", "NoSuchBucketPolicy"},
    {"publicAccessBlock", "NoSuchPublicAccessBlockConfiguration"},
    {"replication", "ReplicationConfigurationNotFoundError"},
    {"website", "NoSuchWebsiteConfiguration"},
});

}  // namespace

Task<Result<Response>> get_default_configuration(Operation& operation) {
  if (Status status = (co_await head_bucket(operation)).status(); !status.ok()) co_return status;
  const auto* const configuration = std::ranges::find_if(kDefaultConfigurations, [&](const auto& candidate) {
    return operation.request.find_parameter(candidate.parameter).has_value();
  });
  if (configuration->is_error) {
    co_return make_error({404, configuration->name},
                         fmt::format("the bucket has no {} configuration", configuration->parameter));
  }
  XmlWriter xml(configuration->name);
  if (configuration->parameter == "requestPayment") xml.get_root().add_text("Payer", "BucketOwner");
  co_return make_xml_response(xml);
}

Task<Result<Response>> delete_default_configuration(Operation& operation) {
  if (Status status = (co_await head_bucket(operation)).status(); !status.ok()) co_return status;
  co_return Response{.head = {.status = 204}};
}

}  // namespace tierq::s3
