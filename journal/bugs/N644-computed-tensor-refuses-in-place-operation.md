# N644: A computed tensor refuses in-place operations in the next task

- **Found by:** A model tester. 0.4.0 has it too.
- **Symptom:** `scores[mask] = 0` raised `RuntimeError` on a model's output that an earlier task had returned without `detach()`.
- **Cause:** PyTorch loads a tensor that had a `grad_fn` as a leaf that requires a gradient.
- **Test:** `tests/regressions/serialization/torch_computed_tensor_refuses_in_place_operation.py`, an expected failure.

## Given up

The attempt gave the loaded tensor a `grad_fn` of its own, through an `autograd.Function` with `mark_dirty`. In-place operations then worked.
But `result()` failed inside `torch.inference_mode()`, and `copy.deepcopy(result)`, `result.requires_grad = False` and an optimizer on the
result all raised. Those work today. The last three follow from being no leaf, so no such tensor allows both.
