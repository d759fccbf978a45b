# A listing's prefix broke its XML

**Found by** the independent check of 0.5.0's S3 clients, with rclone and the aws CLI.

**How it showed.** The first ListObjects with `encoding-type=url` was not well-formed if its prefix had a control character.

**Cause.** That prefix was never encoded, because botocore does not decode it.

**Fix.** A prefix that XML 1.0 cannot hold is encoded. Encoding every prefix would change what botocore's users get today.

**Test.** `BucketTest.TheFirstListObjectsEncodesOnlyAPrefixThatXmlCannotHold`, which failed without the fix.
