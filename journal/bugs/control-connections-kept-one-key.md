# A control connection never changed its key

- **Found by** a model that read the code against RFC 8446.
- **How it showed.** It did not. A driver's line can carry more than the 2^24.5 full records for which AES-GCM is safe under one key.
- **Cause.** Only the nodes' transport changed its keys.
- **Fix.** Each side of every control connection counts its records, and sends a key update after 2^22. A connection to a site's etcd over TLS 1.2 cannot, and is closed then.
- **Test.** `key_change_test`.
- **Cost.** One callback for each record. Any peer with TLS 1.3 understands the update.
