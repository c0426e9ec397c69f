# N187: Tensors lost their gradients and hooks

- **Found by:** A model tester.
- **Symptom:** An optimizer step on a returned model did nothing.
- **Cause:** PyTorch's own reduction omits them.
- **Fix:** `TensorReducer` sends the gradient and both kinds of hook. The graph of a non-leaf tensor cannot be sent, so `backward()` into
  its copy raises `SerializationError`. Refusing the tensor itself was rejected, because tasks often return a loss only to read it.
- **Tests:** `torch_gradients_are_dropped.py`.
- **Cost:** Gradients double a trained model's size. A task that calls `backward()` through another task's tensor must now detach it, also
  if it ignores that tensor's inputs. Such outputs have new bytes.
