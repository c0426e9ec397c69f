# N252: with `reuse=`, an added returned graph drew the numbers of another one

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** In a seeded program, an added task took the seed of one that executed again elsewhere. Its graph then repeated the
draws that the other graph reused.

**Cause.** The fix of [N125](N125-reuse-duplicates-random-streams.md) compared seeds only within one plan.

**Fix.** A task of a returned graph also avoids the seed of every output that returned graphs may take.

**Another user's run** does not reveal its seeds, which was listed as a remaining form. It does not reproduce: a hidden seed counts as another seed
([K25](K25-reuse-ignores-seeds.md)), so a seeded program executes every task that drew, and an unseeded one has other seeds. A drafted fix that moved the
positions was therefore dropped. The case `--other-user` of the script checks this.

**Tests.** `reuse_duplicates_streams_of_returned_graphs.py`.

**Cost.** With `reuse=`, a random task of a returned graph that executes again draws other numbers than without it. They are still
repeatable.
