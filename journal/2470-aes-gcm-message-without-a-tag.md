# An AES-GCM message without a tag

## Problem
An independent review of [2380](2380-tls-records-without-libssl.md) compared `AesGcmTest` with the test that it replaced. It had no counterpart of the test for a missing tag.
`AesGcm::decrypt_message` subtracted the tag's size from a shorter message, and the result wrapped. The library refuses such a length and leaves the computed tag at zero.
That was compared with 16 bytes that begin before the message, so a short message of zeros that follows zeros was accepted.

No peer could cause this: the record layer, which is the only caller, refuses a record of that size first. But no test covered every such size.

## Fix
`decrypt_message` refuses a message that is shorter than a tag.

## Tests
`AesGcmTest.RefusesAMessageWithoutAWholeTag` fails without the fix. A first version cut a valid tag short, and passed without the fix, because those bytes were not zeros.
`TlsRecordLayerTest.RefusesARecordOfZerosWithoutSpaceForATag` covers the caller's check.

The fuzz target `tls_records` encrypts its input under the right key, because mutations of a TLS stream never pass the tag check. It splits the records and the reads at random,
and compares the text with what was sent.

A client with a record layer of its own also ran against a real gateway. 578 objects of up to 4 MiB came back whole, with padding, fragmented key updates, and requests in the packet of the
client's Finished. None of 19 kinds of forged, truncated or misplaced record at the end of a PUT's body stored the object.
