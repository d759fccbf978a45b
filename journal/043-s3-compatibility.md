# Refusing unknown S3 features

## Problem
S3 selects features by query parameters and header fields. A server that ignores `?acl` overwrites the object with an
XML document, and one that ignores an encryption field reports a success that is false.

## Options
A list of refused features fails silently whenever S3 grows. A list of accepted ones fails loudly, so the router has
that. Its cost appeared at once: aws CLI 2.36 sends `x-amz-object-annotation-directive` with its copies, and
`aws s3 cp` between buckets failed while 2.9 passed. Run the client tests with current releases, not only Debian's.

## Delay before SlowDown
Admission delays a request for most of its deadline. With one 30 s deadline for all store operations, a throttled client
waited that long for its first 503. A request's first step now has 10 s, and only admitted requests get 30 s.

## ceph/s3-tests
Commit 8f0ae7b, `test_s3.py`, boto3 1.43, against real processes, with six pytest workers and this selection:

    -m "not (bucket_policy or bucket_encryption or bucket_logging or cloud_transition or cloud_restore or encryption
        or fails_on_aws or lifecycle or object_lock or object_ownership or sse_s3 or versioning or tagging
        or delete_marker or appendobject or storage_class or iam_account or iam_user)"
    -k "(bucket or object or list or range or multipart or copy) and not (acl or policy or version or cors or lifecycle
        or _lock or logging or sse or encrypt or tag or public or anon or website or restore or torrent or usage
        or post_object or access_bucket or ownership)"

Of 214 tests, 167 passed at first and 182 after adding GetObjectAttributes and reads by part number, and after no longer
URL-encoding the `Prefix` of ListObjects V1, which botocore does not decode. The 32 failures:

| Count | Cause |
|---|---|
| 21 | The set-up needs an ACL or versioning. Leaving these out gives 182 of 193. |
| 3 | Conditional writes, which need compare-and-swap. |
| 2 | They expect one bucket name space for all tenants. |
| 1 | A PUT of undeclared length. A write needs its layout before admission. |
| 1 | A completion that names part 1 twice gets InvalidPartOrder. |
| 2 | Metadata outside ASCII, and an "unreadable" key. The suite marks both as failing on Ceph too. |
| 1 | It expects no buckets, and the parallel workers shared a tenant. |
| 1 | The client asserts on a negative expiry before sending anything. |
