# K35: A rebuilt `httpx.Client` trusted the default authorities

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** A task rejected the client's server, and trusted one that the client rejects.
- **Cause:** Only `bool(verify_mode)` was sent.
- **Fix:** A context that differs from httpx's default is sent with its authorities, flags, options, versions, ciphers and security level, also if it verifies nothing. One that cannot be listed is
  refused. If Python hides OpenSSL's symbols, a program that names a client certificate is refused.
- **Tests:** `httpx_client_loses_its_authorities.py`, and case `K35` of `partly_fixed_context_differs.py`. No such Python build was tested.
- **Cost:** The authorities are sent with each function. Not measured.

## Still open

No attempt was built, and the following is an argument, not a proof.
A directory of authorities in addition to a file is not sent. OpenSSL reads it only during a handshake, and neither `ssl` nor OpenSSL has a
call that lists a store's directories. The context is also created before Caravel can see it. Refusing each context that may have a
directory would refuse `ssl.create_default_context()`. The task trusts less than the client, and fails with a verification error.
`tests/regressions/known/httpx_client_loses_its_directory.py` is the expected failure.
