# A form needed its file's size first (review-4, limits-3)

**Found by** the review of outside assumptions, and the independent check of limits.

## Symptoms
- A form above 4 MiB got 400 if its last boundary had no CRLF, or if a field such as `submit` followed the file. Both are valid.
- Forty concurrent forms of 3.5 MB stalled until they timed out.

## Cause
A write takes its size first, and only the delimiter tells where a form's file ends. The gateway buffered a form of up to 4 MiB to find it, and guessed the size of a larger one from `Content-Length`.
The buffer and the write's first stripe were two grants from one share of `buffer_memory`, so forms that held the first waited for the second.

## Options
| Option | Verdict |
|---|---|
| Let a writer grow by two bytes ([2093](2093-requests-that-amazon-s3-accepts.md)) | It covers the CRLF, but no field after the file. A new stripe can lie outside the range that its segment's anchor names. |
| Store the rest of the body as padding, with the true size in the S3 metadata | The quota and the native protocol would see another size. |
| **Start with an upper bound, and truncate** | An anchor that names too many stripes is harmless, because a collection also writes tombstones for stripes that were never written. |

## Fix
Every form is streamed, and the buffered path is gone. The form holds back one byte more than the delimiter, so the size is known with the last byte, before the stripe that has it is started.
A file of one stripe thus gets its exact layout, because the writer is created after the first stripe has arrived.

## Cost
A file that exceeds the policy's size by less than 4 MiB is refused only when that size has been read. Stripes that it has stored by then are collected like those of any failed PUT.

## Tests
`ClusterFormTest.*`, `BrowserTest.ThePolicyBoundsTheSizeOfALargeFileExactly`, and `test_concurrent_form_uploads_make_progress`, which was an expected failure.
`BrowserTest.AFieldAfterTheFileIsNeverStored` expected the refusal of a large file, and now expects its exact content.
