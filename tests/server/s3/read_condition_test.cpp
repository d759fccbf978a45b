#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using ReadConditionTest = ServiceTest;

TEST_F(ReadConditionTest, GetObjectAttributesEvaluatesThem) {
  upload_multipart_object("/bucket/key", {"data"});
  const std::string etag = run_call({"HEAD", "/bucket/key"}).fields["etag"];
  for (const char* attributes : {"ETag", "ObjectParts"}) {
    const auto get_attributes = [&](const char* name, const std::string& value) {
      return get_outcome(
          {"GET", "/bucket/key?attributes=", "", {{"x-amz-object-attributes", attributes}, {name, value}}});
    };
    EXPECT_EQ(get_attributes("if-match", "\"other\""), "PreconditionFailed");
    EXPECT_EQ(get_attributes("if-match", etag), "200");
    EXPECT_EQ(get_attributes("if-none-match", etag), "304");
  }
}

}  // namespace
}  // namespace tierq::s3
