# Requests of real clients that were refused or misread (review-4, clients-3, clients-4)

**Found by** the review of outside assumptions, and the independent check of clients.

| Request | Was | Cause and fix |
|---|---|---|
| `${filename}` in a form's `Content-Disposition` | Stored literally | Only the key was expanded. Now every field is. |
| `content-length-range` with strings | 400 | The policy's operands may now be decimal strings. |
| A rule's `Tag` without `Value` | MalformedXML | It selects the empty value. Any other element in a `Tag` is refused, so a misspelled `Value` selects nothing by accident. |
| A rule's `Date` after 2262 | 400, "not midnight UTC" | A time in nanoseconds ends there. Such a date is stored as the maximum less its day number in nanoseconds. It reads back exactly, and earlier releases see a date that is never due. |
| rclone's presigned PUT (clients-3) | 403 | It sends `Content-Length` twice and signs it once, and the gateway verified `5,5`. Equal values of that field now count once. |
| s3cmd's copy of a tagged object (clients-4) | 501 | It repeats `x-amz-tagging-count` from its HEAD. That field asks for nothing, and is ignored. |

The conditional delete of a missing key is in the entry on requests that seem to change nothing.

## Open: a form above 4 MiB without CRLF after its last boundary
A write needs its size first, which the gateway derives from `Content-Length`. The optional CRLF leaves two sizes, and only the body's end tells which. The error now names that cause.
Buffering more would only move the threshold. The likely fix is to let a writer grow by two bytes before its last stripe, since the head's record is committed last. Where that adds a stripe, the anchor of its segment has to cover it too.

## Tests
`BrowserTest.TheFileNameReplaces*`, `LifecycleTest.KeepsADistantDate*`, and `client_compatibility_test.cpp`.
