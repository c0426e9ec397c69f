# N580: `reuse=` ignores the order of a set of numbers

## Found by

A model developer, from a tester's lead. A model wrote the fix.

## How it showed

`list` of the set built from `[8, 0]` took the output `[0, 8]` of the one built from `[0, 8]`. A direct call, and a run without `reuse=`,
give `[8, 0]`.

## Cause

A call's digest sorted the items of every set, although a set of numbers reaches a task in its original order.

## Fix

It keeps the order of a set of numbers, or of tuples of numbers. The order of other sets differs between processes, and is not promised.
`test_set_order_and_string_identity_do_not_count` used numbers in place of strings, and now uses strings.

An idempotency key still takes equal sets as equal.

## Test

`test_order_of_a_set_of_numbers_counts`.

## Cost

A task whose set of numbers iterates in another order runs again.
