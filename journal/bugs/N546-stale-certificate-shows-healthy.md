# N546: a replica with an old `node.pem` looked healthy, and locked users out

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** While that replica led, every issued user was told that the shard had no leader.

**Cause.** Nodes and the operator use Noise, so nothing compared the certificate with `ca_certificate`. The backup procedure omitted `node.pem`.

**Fix.** A replica performs a TLS handshake with itself in memory, and refuses to start if that fails. The validity period is exempt, since a
wrong clock must stop no replica. The procedure lists the file.

**Test.** `test_certificate_of_another_authority_is_refused`.

**Cost.** One handshake per start. A cluster with mismatched files that only its operator used no longer starts until they match.
