# N680: A merged copy of fsspec's options stored the shell's credential

- **Found by:** a model tester, as a lead. A model confirmed and fixed it. It is a form of N540.
- **Symptom:** After `filesystem(..., client_kwargs=conf["file"]["client_kwargs"] | {...})`, a password from `FSSPEC_FILE` was on the replicas' disks.
- **Cause:** The pickle omitted an option only if all of it equalled the configured one.
- **Fix:** In a dict that differs, it omits each credential that is the configured object at the same path. The load takes those from the task's configuration.
  A credential that the code passes under another name counts as passed.
- **Test:** `test_merged_options_have_a_shell_credential_only_if_it_is_passed`.
- **Cost:** A program that relied on the leak must pass the variable. The time was not measured.
