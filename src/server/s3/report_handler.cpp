#include "net/http/text.h"
#include "server/s3/handlers.h"

namespace tierq::s3 {

Task<Result<Response>> get_tenant_report(Operation& operation) {
  if (operation.reporter == nullptr) co_return make_error(kNotImplemented, "this gateway serves no reports");
  // The lookup finds nothing. It charges the metadata price, and confirms that the access key is not revoked.
  const Result<Record> record = co_await operation.store.head_object(make_bucket_key(kReportBucket));
  if (!record.ok() && !absl::IsNotFound(record.status())) co_return record.status();
  Result<std::string> report = co_await operation.reporter->fetch_report(
      operation.identity.tenant, operation.get_name().key, operation.store.make_deadline());
  if (absl::IsNotFound(report.status())) co_return make_error(kNoSuchKey, get_message(report.status()));
  if (!report.ok()) co_return report.status();
  Response response{.content_length = report->size()};
  response.head.add_field("Content-Type", "application/json");
  response.head.add_field("Cache-Control", "no-store");
  response.head.add_field(
      "ETag", fmt::format("\"{}\"", encode_hex(operation.digests.compute_digest(Algorithm::kMd5, *report))));
  response.head.add_field("Last-Modified", http::format_date(WallTime(operation.get_timestamp())));
  if (operation.request.get_head().method == "GET") response.body = std::move(*report);
  co_return response;
}

}  // namespace tierq::s3
