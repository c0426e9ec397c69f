# N98: A returned function that its task also called could not be loaded

- **Found by:** a model tester.
- **Symptom:** The successor failed with `Can't get attribute 'double'`.
- **Cause:** A function that the code called by name was taken for one that it never returns.
- **Fix:** A called function is an output root too if a container, closure, default or class in the state holds it.
- **Tests:** `returned_function_is_not_sent_to_its_reader.py`.
- **Cost:** Descendants get such functions and their globals. Not measured.
