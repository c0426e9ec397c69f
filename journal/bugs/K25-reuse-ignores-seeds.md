# K25: `reuse=` returned the draws of another seed

**Found by.** It was known before 0.5.0, and a model tester reproduced it.

**Symptom.** After `random.seed(1)`, a run took the numbers that it had drawn with `random.seed(0)`.

**Cause.** A task's signature had no seed. It cannot simply have one: two unseeded runs differ in their seeds too, and an
unchanged script must reuse everything.

**Fix.** Each commit records the generators that its task drew from. The client finds those that the program has seeded since it submitted the earlier run, or since the import of the package: draws alone do not lead from the earlier state to the present one. A task
that drew from such a generator under another seed is not matched. A task that returns a graph counts as drawing from all, so its
graph is compared task by task.

**Failed attempt.** A comparison with the previous submission missed a seed that two submissions in a row had set.

**Tests.** The case K25 of `earlier_run_replaces_new_computation.py`,
`test_only_the_draws_of_a_generator_with_another_chosen_seed_are_repeated` and
`test_second_submission_after_one_seed_reuses_the_draws`. No test covers PyTorch.

**Cost.** Two comparisons of 2.5 kB after each impure task, and a copy of the generators' states per plan. Not measured. An
unseeded client that has drawn over 300,000 numbers from `random` counts as seeded, so its random tasks run again.

**A seed before the import.** The first fix missed it. CPython repeats a seed's words over the state with an invertible mixing, and its default seed has
624 random words. So the client now inverts the state that it saw at the import, up to 64 twists back, and looks for a period. That takes about 0.06 s, once
per process that passes `reuse=`. Tests: the case `K25_seed_before_import` and `test_chosen_seed_is_recognized_in_a_later_state`.

**Limits.** PyTorch's default seed has 64 random bits, so in a new process a chosen seed from 2**48 on cannot be told from it. Nor is a `random.seed` seen after which the program drew
over 20,000 numbers before it imported the package.
