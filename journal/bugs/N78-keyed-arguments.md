# N78: `submit_graph` separated the objects that `bind` keeps as one

- **Found by:** a model tester.
- **Symptom:** A global constant as an argument missed its dict, and a write to one argument did not reach another.
- **Cause:** Keyed nodes were encoded at submission, without the linking of `bind`.
- **Fix:** `bind_keyed_graph` binds each node after its inputs. The fingerprint of an idempotency key still reads the unbound graph.
- **Tests:** `submit_graph_separates_shared_arguments.py`; `keyed_graph_with_constants` in `tests/programs/value_fidelity.txt`.
- **Cost:** One `bind` per task. Not measured.
