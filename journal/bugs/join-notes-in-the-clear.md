# The notes by which a keeper joins were not encrypted, and could be replayed

**Found by** the project's own documents.

**Cause.** They avoid a TLS handshake, which a crowd would make the founder pay a thousand times, and were only signed.

**Fix.** They are sealed with AES-256-GCM, and a keeper answers each question once. It remembers the last 8,192 while it runs. A question that is replayed past that, or to another keeper, gets an answer that cannot be read, and can at most name its own sender as a guide again.

**Test.** `tests/keepers/test_joining.py`, which replaces the test of the signed notes and checks all that it did.

**Cost.** A change of protocol between keepers, which are upgraded together.
