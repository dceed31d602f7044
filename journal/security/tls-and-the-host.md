# TLS does not follow the host's `openssl.cnf`

**The problem.** OpenSSL begins every context from that file, and Troth set only the lowest version. With `CipherString = ALL:@SECLEVEL=0`, `troth status` sent its request to a listener that had no certificate,
since a client skips the check under an anonymous cipher. With `MaxProtocol = TLSv1.2`, nodes could not connect. A model that read the code's assumptions found both.
The tests of the fix found three more: a keeper talked to such a stand-in for a site's etcd, a command talked unencrypted under `eNULL`, and `SECLEVEL=5` refused Troth's own keys.

| Option | |
|---|---|
| Require a certificate after each handshake | Mends the first find only |
| TLS 1.3 only | etcd 3.4 speaks only 1.2, and the other settings would still be the host's |
| `OPENSSL_INIT_NO_LOAD_CONFIG` | Holds for the whole process. A node is the user's program, which may need the file, or may have used OpenSSL first. |
| **Set again all that the file can set in a context** | Chosen: `reset_tls_settings`, which all four kinds of context call first |

Those are the contexts of keepers and commands (etcd's client among them), of nodes, of the dashboard, and of the probe for newer credentials.
The Python package makes none, since it runs the command. etcd is written in Go, and does not read the file.

**What stays the host's.** The providers and the source of randomness. A host that lacks one of the algorithms stops by name.

**Cost.** A site's stricter policy no longer applies to Troth, and groups that a later OpenSSL prefers must be added to the list by hand. A site's etcd with an RSA key of under 2,048 bits is refused.

**Tests.** tests/cluster/keepers/test_hosts_openssl.py. All five failed before.
