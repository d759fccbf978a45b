# The config check ignored a certificate's dates (operations-17)

**Found by** the independent check of the operator's tools. `config check` accepted a controller's file with an expired certificate, with which no connection succeeded.

The check only loaded the certificate and its key. It now also compares the dates of every certificate that the process presents: `tls`, `etcd_tls`, `s3` and `monitoring`.

Refusing such a file at a process's start was rejected, because an expired monitoring certificate would then keep a node down. Only the first certificate of a chain counts, since public chains have had an expired alternative path.

**Test.** `CliTest.TheConfigCheckRefusesAnExpiredCertificate`.
