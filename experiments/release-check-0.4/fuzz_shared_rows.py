"""Usage: fuzz_shared_rows.py FIRST_SEED SEED_COUNT

Binds random arguments that share containers with each other and with a global. `run_sequential`
must give the values and identities of a direct call.
"""

import collections
import random
import sys

import caravel

ROWS = None


def describe_containers(*arguments):
    """Return the values, and for each visit of a mutable container the index of its first one."""
    indices, visits, pending = {}, [], [*arguments, ROWS]
    for value in pending:
        is_new = id(value) not in indices
        if isinstance(value, dict | list | set | bytearray | collections.deque):
            visits.append(indices.setdefault(id(value), len(indices)))
        if is_new and isinstance(value, dict | list | tuple | collections.deque):
            pending += value.values() if isinstance(value, dict) else value
    return repr((arguments, ROWS)), visits


def build_collection(generator, items):
    return generator.choice([list, tuple, lambda items: dict(enumerate(items))])(items)


def generate_rows(generator, count):
    shared = generator.choice([[], (1, [2]), {"a": {1}}, (1, 2)])
    factories = [
        lambda index: {"index": index},
        lambda index: [index, index / 2],
        lambda index: (index, [index]),
        lambda index: {"index": index, "shared": shared},
        lambda index: [{index}, bytearray(1), []],
        lambda index: shared,
    ]
    factories = generator.sample(factories, generator.randint(1, 3))
    return [generator.choice(factories)(index) for index in range(count)]


def generate_argument(generator, rows, depth=0):
    if depth < 2 and generator.random() < 0.3:
        items = [generate_argument(generator, rows, depth + 1) for _ in range(2)]
        return build_collection(generator, items)
    select_rows = generator.choice([generator.sample, generator.choices])
    items = select_rows(rows, k=generator.choice([1, 3, 130, 200]))
    return items[0] if len(items) == 1 else build_collection(generator, items)


def compare_calls(seed):
    global ROWS
    generator = random.Random(seed)
    rows = generate_rows(generator, generator.choice([200, 1500]))
    ROWS = generator.choice([list, list, collections.deque, lambda _: None])(rows)
    rows += generate_rows(generator, generator.choice([0, 200]))
    arguments = [generate_argument(generator, rows) for _ in range(generator.randint(1, 3))]
    expected, task = describe_containers(*arguments), caravel.task(describe_containers)
    try:
        results = caravel.run_sequential([task.bind(*arguments) for _ in range(4)])
    except Exception as error:
        return type(error).__name__
    if any(result[0] != expected[0] for result in results):
        return "different value"
    return "equal" if results == [expected] * 4 else "different identity"


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    seeds = collections.defaultdict(list)
    for seed in range(first_seed, first_seed + seed_count):
        seeds[compare_calls(seed)].append(seed)
    print({verdict: (len(items), items[:4]) for verdict, items in seeds.items()})
    sys.exit(set(seeds) != {"equal"})
