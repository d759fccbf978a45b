# AES-GCM with VAES

*The provider was replaced by [2380](2380-tls-records-without-libssl.md), which calls the same library.*

## Problem

Debian 12 has OpenSSL 3.0, whose AES-GCM uses registers of 128 bits. It encrypts 2.7 GB/s on an EPYC that has VAES and
AVX-512. With all traffic encrypted, each byte of a GET passes through the cipher three times in the cluster, at 190 µs
each for 512 KiB.

## Options

| Option | Verdict |
|---|---|
| OpenSSL 3.1 or later | Has such code, but Debian 12 does not package it. A private copy would miss the distribution's security updates. |
| Kernel TLS | The test machine's kernel lacks it, so it could not be measured. |
| A record layer of our own on a fast cipher | Would also save OpenSSL's copies, but we would own a security protocol. Not built. |
| An OpenSSL engine | Deprecated in 3.0. |
| A provider that calls Intel's Multi-Buffer Crypto library, which Debian packages | Chosen: 13.2 GB/s for records of 16 KiB, and 56 ns for 128 bytes. |

## Design

The provider has no arithmetic. It passes the key, the IV, the additional data and the text to the library, and compares the
tag with `CRYPTO_memcmp`. It refuses a second operation with one IV, a decryption without a tag, and sizes that TLS does not use.

In TLS 1.2, OpenSSL leaves the explicit nonce and the layout of the record to the cipher. That would be a part of a record
layer, so such a context forwards every call to OpenSSL's own cipher. TLS 1.2 thus works as before, and is no faster.

It is loaded only if the CPU has VAES and AVX-512, OpenSSL is 3.0, and its default provider is active. Elsewhere the library
would gain little, or would override an operator's choice of FIPS. A build without the library works, since only amd64 has it.
Once Debian 12 is no longer supported, the file can be deleted.

## Gain

By itself it saved the gateway 9% of a GET and 13% of a PUT of 512 KiB, which is near the noise of those runs
([1680](1680-https-in-whole-steps.md)). The cipher's own speed says 150 µs per pass, of the 500-650 that such a GET now costs the gateway.

## Tests

`GcmProviderTest` compares both key sizes with OpenSSL at every length up to 2,000 bytes and at every 61st up to 17,000, and changes
each byte of the IV, the additional data, the text and the tag. It is skipped where the provider is not used.
`TlsSuiteTest` runs six suites of TLS 1.2 and 1.3 against a client with OpenSSL's own ciphers.
