# The remaining failures of ceph/s3-tests

The check of 0.5.0 left 19 failures untraced. This run has commit 5b39871, all of `test_s3.py` and `test_headers.py` except the 12
tests marked `cloud_transition`, `cloud_restore` or `target_by_bucket`, boto3 1.43 with `BOTO_DISABLE_CRT=true`, and a local cluster
of 12 nodes. It follows the fixes [1320](1320-incomplete-signatures-blamed-the-key.md) and [1321](1321-a-form-upload-was-called-unsigned.md).

Of 874 tests, 270 passed, 82 skipped themselves and 522 failed. By their messages, 496 of those got 501. The other 26:

| Count | Tests | Reason |
|---|---|---|
| 10 | `*_bad_authorization_*`, `*_date_none_aws2`, `*_contentlength_none` | boto3 restores the field. Sent over a socket, each request is refused with 400, 403 or 411. An empty `Authorization` gets 400 where the suite expects 403. |
| 2 | `*_date_before_epoch_aws2` | A date in 1950 gets 403 `RequestTimeTooSkewed`, which is true. The suite expects 403 `AccessDenied`. |
| 1 | `*_contentlength_mismatch_below_aws2` | It gets the expected `BadDigest`. boto3 retries and gets 403, presumably because its surplus byte precedes the next request line. |
| 1 | `multipart_resend_first_finishes_last` | The completion names part 1 twice. The list must ascend, so it gets `InvalidPartOrder`. |
| 1 | `object_set_get_unicode_metadata` | The value is returned as an encoded word, as by Amazon S3. |
| 1 | `bucket_list_prefix_unreadable` | boto3 asks for an encoded `Prefix` and does not decode it: see [706](706-list-objects-prefix-was-not-encoded.md). |
| 1 | `object_read_unreadable` | boto3 sends the key as valid UTF-8, and gets 404. The bytes themselves get 400 `InvalidURI`. |
| 1 | `object_write_with_chunked_transfer_encoding` | A PUT declares its length, which is a documented limit. |
| 1 | `delete_marker_nonversioned` | It expects `x-amz-delete-marker` in a bucket without versioning, which has no markers. |
| 2 | `bucket_create_exists_nonowner`, `object_copy_not_owned_bucket` | They expect one bucket name space for all tenants. |
| 4 | `bucket_concurrent_set_canned_acl`, `list_buckets_anonymous`, two of bucket logging | They need ACLs, anonymous access or IAM. |
| 1 | `list_buckets_paginated` | Its tenant had a bucket from the requests over a socket. It passes with an empty tenant. |

With boto3's CRT signer, five more tests fail inside the client. Some tests of presigned URLs and special keys get 501 only for an ACL in
their set-up. Without it they pass, except two that send OPTIONS with the signature of a GET, and get 403.
