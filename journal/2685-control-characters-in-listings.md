# Control characters in listings

**Found** as a lead of the independent checks of 0.8.0: with an upload whose key has the byte 1, boto3 cannot parse ListMultipartUploads.

**Checked** on real processes, with boto3 and all four listings:

| Listing | Default | `EncodingType="url"` |
|---|---|---|
| ListObjects, ListObjectsV2, ListObjectVersions | The right key, because boto3 asks for the encoding and decodes it | `a%01b` |
| ListMultipartUploads | A parse error at `&#01;` | `a%01b` |

**Decision.** No change. Amazon S3 sends the same reference, and its SDK's maintainers name `encoding-type=url` as the remedy (aws/aws-sdk-java issue 3112). XML 1.0 cannot express the character.
An encoding that the client has not asked for would name another key, and an abort with that name would miss the upload. The manual now says what to pass.
