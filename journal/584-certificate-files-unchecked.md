# Keys of the S3 and monitoring listeners were not checked

**Found by** the independent checks of 0.5.0's API and of its operator's tools.

**How it showed.** `config check` and the gateway accepted an `s3.tls_key_file` that every user could read. Missing
certificates of `[monitoring]`, and of a cluster file's `[s3]`, passed the check and then stopped the process.

**Cause.** Three places loaded certificates, and each checked something else.

**Fix.** One function loads a pair and checks the key's mode, for every pair of a role's file. A cluster file is checked
only by `config check`: the stored one has to load without its certificate, or `cluster down` could not stop the cluster.

**Cost.** A key file that others can read now stops the start, with the `chmod` to run.

**Test.** `CertificateFileTest`.
