# K35: A rebuilt `httpx.Client` trusted the default authorities

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** A task rejected the client's server, and trusted one that the client rejects.
- **Cause:** Only `bool(verify_mode)` was sent.
- **Fix:** A context that differs from httpx's default is sent with its authorities, flags and versions. One that cannot be listed is
  refused. If Python hides OpenSSL's symbols, a program that names a client certificate is refused.
- **Remains:** A directory of authorities in addition to a file, and cipher lists, are not sent.
- **Tests:** `httpx_client_loses_its_authorities.py`. No such Python build was tested.
- **Cost:** The authorities are sent with each function. Not measured.
