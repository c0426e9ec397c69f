# N161: Importing fsspec stored the shell's credentials

## Found by

A model tester, with `tests/regressions/serialization/fsspec_variables_store_credentials.py` on 0.4.0. A model wrote the fix.

## How it showed

`FSSPEC_S3_SECRET` was in every replica's log after a run of `abs(-1)`.

## Cause

fsspec, Zarr and Dask copy their variables into option tables, which are sent. Only an option with exactly the name of a private
variable, as rasterio's, was withheld.

## Fix

An option is also withheld if its path is named like a credential, and a private variable with the library's prefix contains its
value. An executor fills such options from its own variables, so passing the variable works.

Withholding every option from a variable would be an allow list. But `FSSPEC_S3_ENDPOINT_URL` would then be dropped, and a correct
program would silently read another server. Values from fsspec's configuration files are still sent, as documented.

[N301](N301-option-named-key-is-dropped.md) replaced the substring test by the library's own parser.

## Test

The script above, and `test_library_options_have_a_shell_credential_only_if_it_is_passed`.

## Cost

A program that relied on the leak must pass the variable. One regular expression per option when the context changes; not
measured.
