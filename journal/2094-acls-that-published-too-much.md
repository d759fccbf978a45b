# ACLs that published more than their sender meant (J17, clients-5)

**Found by** the survey of known bugs, and the independent check of clients.

## `--acl private` in a public bucket (J17)
It was accepted, and the object was public.

| Option | Verdict |
|---|---|
| Honor it | That is object ACLs: a stored field, a way to read and change it, and rules for copies. rclone before 1.61 sends `private` with every upload, so the files of a public site would vanish without an error. |
| Refuse it in a public bucket (chosen) | The sender learns of it at once. It mirrors `public-read` in a private bucket. |

The check needs the bucket's ACL. It is skipped for a tenant without a limited class `anonymous`, which can have no public reads, so most uploads of rclone cost no further lookup.
Making a bucket public still opens all its objects, and all tenants' public objects still share the gateway's origin. Both follow from having no object ACLs and no per-tenant host names, which would be features.

## One public upload published a whole bucket (clients-5)
`rclone --s3-acl public-read copy` sends CreateBucket with that ACL first. For an existing bucket the gateway stored the ACL, so the upload's 501 never came, and every object was public.

CreateBucket now publishes only a bucket that it has created, or an empty one, which may be that of its own earlier attempt. A private bucket with objects gets 409 `BucketAlreadyOwnedByYou`, which names PutBucketAcl.

## Cost
Both are breaking. rclone before 1.61 needs `--s3-acl public-read` for a public bucket.

## Tests
`BrowserTest.AnObjectRefusesThePrivateAclInAPublicBucket` and `BrowserTest.CreateBucketPublishesNoExistingObject`.
