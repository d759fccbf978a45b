# The response of DeleteObjects was not XML

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** For a key with a control character, boto3 reported 500 on every attempt, although the key was deleted.

**Cause and fix.** The response echoed the key, as in [528](528-upload-responses-were-not-xml.md). It now percent-encodes one that XML 1.0
cannot hold. Reading all other responses showed two more such values: a bucket's location, and a continuation token with a form feed,
which the base64 decoder skips.

**Not changed.** A listing without `encoding-type=url` has its keys and markers as they are. A client uses those in later requests, and
would take an encoded one for another key.

**Tests.** `ClientExpectationTest.TheResponseOfDeleteObjects*` and `.AnEchoedLocation*`, which failed without the fix.
