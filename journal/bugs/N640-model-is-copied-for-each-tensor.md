# N640: A model was copied for each task that took a tensor

- **Found by:** A model tester. It is a regression; 0.4.0 doesn't have it.
- **Symptom:** `predict.map(tiles, model=model)` kept and uploaded 40 copies of the model for 40 tensors.
- **Cause:** `torch.float32` counted as a mutable object that both arguments hold, so each call pickled them together.
- **Fix:** PyTorch's dtypes, devices, layouts, memory formats and quantization schemes are immutable.
- **Test:** `tests/regressions/serialization/torch_model_argument_is_copied_for_each_tensor.py`.
- **Cost:** None.
