# N447: The client's change to a setup function's class is dropped

- **Found by:** A model tester.
- **Symptom:** A task that reads the class through its global sees the setup function's attribute. 0.4.0 has this bug too.
- **Cause:** The monitor of a setup value does not enter classes, so the global counts as unchanged.
- **Fix:** None; this is open, and there was no time for an attempt. The change does arrive if an argument or a subclass names the class
  (N446). Sending the class after every change would refuse programs whose client stores a connection in it.
- **Tests:** `change_to_class_of_setup_function_is_dropped.py`, an expected failure.
