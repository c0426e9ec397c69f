# N49: An array with moved axes was rewritten in C order

- **Found by:** a model tester.
- **Symptom:** The float32 mean of a 5000 x 5000 image of 0.3 was 0.3355 in the task.
- **Cause:** An array in neither C nor Fortran order was stored in C order. NumPy sums pairwise only along the axis with the smallest
  stride.
- **Fix:** Such an array is stored in the order of its strides, and transposed back. That includes slices of transposed arrays, masked
  arrays and subclasses. The gaps of a slice are still omitted, so its sum can differ in the last bits.
- **Tests:** `transposed_array_layout_changes_mean.py`; `test_array_keeps_the_memory_order_of_its_axes`.
- **Cost:** The bytes of these outputs change. A restore falls back to the form of 0.4.0.
