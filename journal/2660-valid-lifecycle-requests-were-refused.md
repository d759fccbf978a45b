# Valid lifecycle requests were refused (s3-13)

**Found by** the independent check of tags and expiry.

- An empty `Filter` or `TagSet` with a line break got `MalformedXML`. The parser keeps whitespace, because a key or prefix may consist of it. It now drops it in the root and in the three elements that may be empty containers.
  Skipping all text in the handlers would have been shorter, but `<Filter>tmp/</Filter>` would then have been an empty filter, which expires everything.
- Every `mc ilm rule` command got 501, because it sends the parameter `withUpdatedAt`. It is accepted and has no effect. `mc` itself was not run.
- `s3cmd expire --expiry-date` sends a date without a time, which now means its midnight.

**Test.** `LifecycleTest.AcceptsWhatOtherClientsSend` fails without the fix.
