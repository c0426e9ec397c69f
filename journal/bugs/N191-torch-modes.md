# N191: `torch.autocast` and `inference_mode` were dropped

- **Found by:** A model tester.
- **Symptom:** A task computed in another precision than the direct call.
- **Cause:** The context had only three of PyTorch's options.
- **Fix:** It has these modes and `warn_only` too. Executors disable the cache of casts, which would outlast a task.
- **Tests:** `torch_autocast_is_dropped.py`.
- **Cost:** Under autocast, each operation casts its weights again. Not measured.
