# N647: A shared `torch.Generator` was refused although no task depended on its state (partly fixed)

- **Found by:** A model tester. It is a regression; 0.4.0 did not check PyTorch's generators, and so repeated their draws without an error.
- **Symptom:** Tasks failed with `SharedGeneratorError` if each seeded a global generator, or gave it to a `DataLoader` that does not shuffle.
- **Cause:** Every change of the state counted as a draw.
- **Fix:** A generator with a new `initial_seed()` counts as seeded by the task.
- **Test:** The case `reseeded` of `tests/regressions/serialization/torch_reseeded_generator_is_refused.py`.
- **Cost:** A task that draws and only then gives the generator another seed is no longer refused, as in 0.4.0.

## Given up

The check sees only the states before and after the task, and those cannot tell the remaining forms from a real draw.

- A pass over a `DataLoader` that does not shuffle leaves exactly the state that `torch.rand(2, generator=generator)` leaves. Both were run and compared.
- Seeding a new generator with the seed that it has changes nothing in its state. So the task with that seed is still refused if it draws.

The case `loader` is the expected failure.
