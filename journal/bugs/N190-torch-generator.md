# N190: Tasks repeated the draws of a `torch.Generator`

- **Found by:** A model tester.
- **Symptom:** Six tasks drew one number, with no error.
- **Cause:** The check of shared generators lacked that class.
- **Fix:** It has it. `torch.default_generator` loads as the executor's own.
- **Tests:** `torch_generator_repeats_draws.py`.
- **Cost:** None known.
