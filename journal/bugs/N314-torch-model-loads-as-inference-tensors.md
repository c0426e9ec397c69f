# N314: Under `inference_mode`, a task's ordinary tensors load as inference tensors

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

An evaluation loop under `torch.inference_mode()` bound a task that turns the mode off to compute a saliency map. It failed with
"Inference tensors cannot be saved for backward", for a global model and for an argument. It breaks P2 and VAL1 (a task equals the
direct call).

## Cause

The fix of N191 enters the mode before the executor loads the function and its arguments, so every loaded tensor is an inference
tensor, although the client's was not.

## Fix

`BlockModes` enters `inference_mode`, `autocast` and `device` only around the call. Setup functions and loads run outside them, and
`run_sequential` suspends the inference mode while it loads. A tensor that was an inference tensor in the client loads as an ordinary one.

## Cost

Two method calls per task, and one more read of the modes if PyTorch is loaded. Not measured.

## Test

`tests/regressions/serialization/torch_model_loads_as_inference_tensors.py`, and `partly_fixed_state_of_tensor_views.py`.
