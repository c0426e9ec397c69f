# Arrays that share memory

## Problem

Each array was copied by itself. A scene with `bands` and its view `red` replaced nodata in one, read the other, and
returned -3332.7 for 0.5. Writes to a `numpy.memmap` argument went to a copy, and the run completed.

## Views

| Option | Outcome |
|---|---|
| Refuse overlapping arrays | Refuses programs that only read, such as overlapping windows of an image. |
| Make them read-only | Refuses a write to `image` after `return image, image[0]`, also in the client. |
| **Store the memory once, and rebuild the views** | Chosen within one argument, one output or one function's state, and for an argument that views a global. |
| **Read-only, with an error that names the cause** | Chosen for the rest: across two arguments, for subclasses and object arrays, and for views that fill under an eighth of their range. Rebuilding across arguments needs a new argument format. |

The pickler lists the arrays that it meets, and pickles again only if two of them overlap. Two columns have intersecting
bounds and no common item, so groups of up to 128 are tested exactly. Gaps between views are stored as zeros, since they
may hold data that the user did not pass.

pandas shares memory between frames and copies it before a write, but its pickle omits the sharing. Rebuilt views would
have made a write to one frame change another, so its arrays stay separate copies.

Not covered, and still a silent difference from a direct call:

- A write to a global does not reach an argument that became read-only, such as a masked view of it.
- A dataframe, an Arrow array or a `bytearray` is copied apart from the NumPy array whose memory it shares.

## Writable maps

An argument is refused at `submit`. An output becomes a read-only copy, because `numpy.memmap` opens with `r+` by default,
and a loader that returns a slice of one is correct as long as nobody writes.

## Wrong guesses

- The arrays of an argument were first taken from its final parts. After views had been rebuilt those held only their
  common base, so the views' overlap with a global went unseen.
- A list of 128 or more arrays was stored apart as plain data, so its rows stopped being views of the image beside it.
