# Latency of commands, of the client's import and of a cluster's start

[The release timings](release-timings-0.4.md) showed all three slower than in 0.3.0. `python -X importtime` gave the causes:

- `caravel status` imported 657 modules, 117 of them to serialize graphs, which it never does.
- Typer built all 23 commands. It validates with Pydantic, and importing the two took about 115 ms.
- `LocalCluster` imported the whole store for two small functions, and the launcher then imported it again.
- Each worker computed the digests of all installed packages before it registered.

## Results

`experiments/command-latency/measure.py`, with 4 workers x 8 slots and compiled bytecode, on an otherwise idle machine.
Cells are ms in four alternating rounds. A command's figure is the median of three calls. Each column adds to the one before.

| | 0.3.0 | Before (`24dd90e`) | Deferred imports | Click, and the cluster's changes |
|---|---|---|---|---|
| `status`, 5,000 tasks | 581, 591, 519, 533 | 609, 602, 541, 503 | 500, 434, 441, 481 | 322, 288, 320, 267 |
| `result`, 5,000 tasks | 598, 606, 544, 556 | 473, 541, 512, 508 | 388, 386, 393, 382 | 259, 179, 245, 177 |
| Import and start a `LocalCluster` | 1028, 793, 726, 758 | 961, 1012, 766, 820 | 1066, 851, 836, 848 | 726, 603, 673, 763 |
| Import `task` and `connect` | 310, 293, 252, 275 | 330, 310, 373, 285 | 294, 292, 268, 230 | 277, 259, 279, 261 |
| A script that runs one task | 364, 293, 284, 273 | 375, 370, 310, 366 | 340, 333, 340, 282 | 326, 229, 308, 288 |
| Floor: Python with asyncio, cloudpickle, msgspec and uvloop | 175, 127, 108, 148 | 163, 124, 121, 144 | 147, 115, 142, 109 | 124, 122, 138, 113 |

Click affects only the commands. The cluster's changes were not timed separately: the caller does not import the store, and the launcher
computes the digests once, during the election. That column also starts the fork server earlier, and
[checks installed files for edits](caveat-review.md#fourth-pass), which raised the digests' cost from about 26 to 100 ms.

**The import only equals that of 0.3.0.** In 15 alternating processes, the medians were 158 ms for 0.3.0, 178 before, 159 after,
and 82 for the floor. The rest is spread over about 160 modules, none above 2 ms.

## Options

| Option | Result |
|---|---|
| Import only the invoked command; import the serializer, replay, reuse, reports and the blob client on first use | Kept |
| Click instead of Typer | Kept. 1,396 generated command lines parse to equal values and exit codes, with Click 8.2.0 and 8.5.1. The help has no colors or panels, and a misspelled command gets no suggestion. |
| Let `caravel.connect` defer the compiler too | Not built. It would only move that time to the first `submit`. |
| Pause the garbage collector during the import | **A wrong guess.** Collections took 8% in a profile, but the median was 169 ms against 159. |
| Tables without Rich | Not built. It would save about 25 ms, and need our own wrapping and character widths. |
| Import the worker's code during the election | Not built. Its 68 modules take about 30 ms. |

Of a start of 679 ms on a busy machine, the launcher's imports took 346, the replicas' start 117, their election 101, the workers 56,
and the isolation probe 35. Forking the launcher from its caller would save the first, but nodes must not inherit the user's threads and memory.
