# K35: A rebuilt `httpx.Client` trusted the default authorities

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** A task rejected the client's server, and trusted one that the client rejects.
- **Cause:** Only `bool(verify_mode)` was sent.
- **Fix:** A context that differs from httpx's default is sent with its authorities, flags, options, versions, ciphers and security level, also if it verifies nothing. One that cannot be listed is
  refused. If Python hides OpenSSL's symbols, a program that names a client certificate is refused.
- **Tests:** `httpx_client_loses_its_authorities.py`, and case `K35` of `partly_fixed_context_differs.py`. No such Python build was tested.
- **Cost:** The authorities are sent with each function. Not measured.

## Directories of authorities

A directory in addition to a file was not sent, so the task trusted less than the client. OpenSSL reads it only during a handshake, and no
call lists a store's directories.

- **Fix:** With OpenSSL 3, the client reads the paths from the private `BY_DIR` structure of the store's lookup, and sends the authorities in
  their hashed files. A context with only a directory is therefore no longer refused. It was tested with OpenSSL 3.0 and 3.6.
- **Test:** `tests/regressions/serialization/httpx_client_loses_its_directory.py`.
- **Cost:** Each context's directories are read once. A store without one gets an empty lookup. Not measured.
- **Limits:** Other TLS libraries have other layouts, and some Python builds hide OpenSSL's symbols. There, the directory is still omitted.
