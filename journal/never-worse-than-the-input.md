# No result is worse than its input

**Problem.** Every count was of the lowered circuit, so results that harm their user exited with 0. Trying the program on compiled
files showed four kinds: a `cz` device's circuit came back in `h` and `cx`; 28 `rzz` became 55 `cx`; a graph state's two-qubit depth
went from 4 to 14; and 44 gates of `u3` and `cx` became 137. The last two had lost no two-qubit gate.

**Decision.** Each circuit gets its library from its gates, and `owner/src/baseline.rs` compares each result with its input. That
replaced two partial guards, one in the proof writer and one for weighted libraries, which checkpoints of `--tries` did not pass through.

## Options

Only the chosen ones were built; the others lost on paper.

| What counts as one two-qubit gate | |
|---|---|
| Every gate as written | A Fourier transform in `cp` is never optimised, since it needs more `cx` than it has `cp` |
| Only in a file that is wholly in one vendor's gates | One `h` or `swap` turns the guard off |
| **Gates that devices run as one; all others as they lower** | A user with `rzz` and a `cx` device must name a library. The summary says so. |

| How an input is returned | |
|---|---|
| Its bytes | A file with a BOM or comments gets another result than a clean one, and Qiskit's strict reader lacks `rzz` |
| A library with every gate | Libraries have no gate with two angles, and no file's own |
| **Read again with each call kept as a fence** | The writer already defines kept gates. The proof has no diffs, and its format is unchanged. |

`fetch` needs the text, so a job stores it, compressed, unless the file is in the search's own gates. Generated batches are.

## What it costs

Four cores of a machine whose load was above 40, so timed runs vary by more than most differences. Three alternating runs, two-qubit gates left.
The new program had the test profile, and the release (`d82d189`) the release profile.

| Batch | Release | New default | New, `--rules h-x-rz-cx` |
|---|---|---|---|
| Generated, 30 circuits, 474,596 `cx`, 8 s | 320,896; 312,195; 306,011 | 318,937; 345,187; 298,758 | 327,217; 342,380; 316,917 |
| 18 public routed circuits, 334,567, 8 s | 285,644; 283,722; 287,230 | 298,476; 300,832; 303,915 | 287,755; 292,311; 283,921 |
| The same, 30 s | 188,496; 209,180; 238,848 | 230,870; 237,947; 300,540 | |
| Five of those, 69,135, 3M tries, once | | 43,795 in 30.0 core-seconds | 44,105 in 27.3 |

The generated batch takes the same path in the last two columns, so its spread is noise. On device circuits the search is as good
for each try, but **a short timed run leaves more: 5% at 8 s, and 14% to 26% at 30 s**. The last of those got only 26 core-seconds, against 61. Those runs ended after 6.0 of 8 s, and 22 to 25 of 30, where the release used 7.2 and 28.
Once any circuit is spelt, the timetable keeps back four times as long to write all of them, and these runs are so short that the gain still
rises steeply. That factor was not tuned again, and [was the cause](short-runs.md#the-regression-on-device-circuits).

## Wrong guesses

- As many `cx` as there were `rxx`, in fewer gates, was let through. The device's gates were then lost for nothing.
- Depth left out measurements. Two of 300 small random circuits lost no two-qubit gate and were one deeper to Qiskit. A third depth now counts fences, which mends the one that has no barrier.
- Any fall in the T count excused a larger result. But lowering `u3` makes Euler angles of π/4, and merging three of those excused 120 gates becoming 359.
- `verify` first took any output with the input's calls for the input itself, which may keep a `swap` on a one-way pair. That accepted the standard `cx`
  for a file's own reversed one.
