#pragma once

#include "server/s3/operation.h"

// The S3 operations, by their names in the S3 API.
namespace tierq::s3 {

// bucket_handlers.cpp
Task<Result<Response>> list_buckets(Operation& operation);
Task<Result<Response>> create_bucket(Operation& operation);
Task<Result<Response>> head_bucket(Operation& operation);
Task<Result<Response>> delete_bucket(Operation& operation);
Task<Result<Response>> get_bucket_location(Operation& operation);
Task<Result<Response>> get_bucket_versioning(Operation& operation);
Task<Result<Response>> get_acl(Operation& operation);  // Of a bucket or an object.

// configuration_handlers.cpp
Task<Result<Response>> put_bucket_tagging(Operation& operation);
Task<Result<Response>> get_bucket_tagging(Operation& operation);
Task<Result<Response>> delete_bucket_tagging(Operation& operation);
Task<Result<Response>> put_bucket_cors(Operation& operation);
Task<Result<Response>> get_bucket_cors(Operation& operation);
Task<Result<Response>> delete_bucket_cors(Operation& operation);
Task<Result<Response>> put_bucket_lifecycle(Operation& operation);
Task<Result<Response>> get_bucket_lifecycle(Operation& operation);
Task<Result<Response>> delete_bucket_lifecycle(Operation& operation);
Task<Result<Response>> put_bucket_acl(Operation& operation);

// Its two steps, which CreateBucket shares. They use the request's x-amz-acl.
Status check_bucket_acl(const Operation& operation);
Task<Status> store_bucket_acl(Operation& operation);

// tagging_handlers.cpp
Task<Result<Response>> put_object_tagging(Operation& operation);
Task<Result<Response>> delete_object_tagging(Operation& operation);

// default_configuration.cpp: the configurations that no request can set
Task<Result<Response>> get_default_configuration(Operation& operation);
Task<Result<Response>> delete_default_configuration(Operation& operation);

// list_handlers.cpp
Task<Result<Response>> list_objects_v1(Operation& operation);
Task<Result<Response>> list_objects_v2(Operation& operation);
Task<Result<Response>> list_object_versions(Operation& operation);
Task<Result<Response>> list_multipart_uploads(Operation& operation);

// read_handlers.cpp
Task<Result<Response>> get_object(Operation& operation);       // Also HeadObject.
Task<Result<Response>> get_object_part(Operation& operation);  // The same two with partNumber.
Task<Result<Response>> get_object_attributes(Operation& operation);
Task<Result<Response>> get_object_tagging(Operation& operation);

// write_handlers.cpp
Task<Result<Response>> put_object(Operation& operation);
Task<Result<Response>> copy_object(Operation& operation);
Task<Result<Response>> delete_object(Operation& operation);
Task<Result<Response>> delete_objects(Operation& operation);

// multipart_handlers.cpp
Task<Result<Response>> create_multipart_upload(Operation& operation);
Task<Result<Response>> upload_part(Operation& operation);
Task<Result<Response>> upload_part_copy(Operation& operation);
Task<Result<Response>> list_parts(Operation& operation);
Task<Result<Response>> abort_multipart_upload(Operation& operation);

// report_handler.cpp. GetObject and HeadObject in `kReportBucket`, which is no valid name of a real bucket.
inline constexpr std::string_view kReportBucket = "_tierq";
Task<Result<Response>> get_tenant_report(Operation& operation);

// complete_upload.cpp
Task<Result<Response>> complete_multipart_upload(Operation& operation);

}  // namespace tierq::s3
