# The first pass: far rotations, and as few diffs as possible

## Carrying gates was not what the prototype lacked

The first version carried each gate back until it merged or cancelled. It made no difference to the count: 457,777 cx
without it and 461,539 with it, on eight large circuits at 8 s. Short walks with reuse learn the same moves in
milliseconds.

## How I knew that parities mattered

I ran tzap on our own results. On multiplier_n400 it found 51,042 T gates to be enough where we had left 73,910, and it
removed another 2,800 cx. The merges that we missed were hundreds of gates apart along a busy control wire, beyond any
window. Before writing anything I gave the search tzap's phase-folded circuits as input: 104,119 cx became 87,192 at 15 s,
and generated look-ups and non-repeating circuits gained 3% and 5%.

## Writing it as steps

Hashing parities says which rotations merge, but a proof must move one to the other by listed rules.

| option | |
|---|---|
| put the whole gap into a window | hundreds of passengers, each with a loose wire that needs fences; not built |
| search the library for each lemma | any library, but I estimated 0.4 s a lemma; not built |
| **carry the rotation as a gadget, by four fixed moves** | three rules found by their form, plus swaps and cancellation |

The gadget is a star of xors around the rotation. A gate on a spoke is passed in two steps, an xor onto the gadget adds or
removes a spoke, and a gate on the pivot first moves the pivot. Every gate passed is left as it was. A library without the
three rules simply has no such stage. multiplier_n400 went from 96,495 to 81,658 cx at 15 s (`da0eab9`), and to 78,251 once
the pass was run again between walks. Raising the reach from 1,024 gates to 4,000 changed nothing that I could measure.

## Diffs are what a short run waits for

On real machines a diff costs about 55 µs in a replica and the extractor, and the first result for multiplier_n400 came
after five to eight seconds. Diffs after 10 s of search:

| | multiplier_n400 | 2M generated gates | g. Fourier, 100,000 gates |
|---|---:|---:|---:|
| one diff for each merge | 200,083 | 371,429 | 45,047 |
| rotations that free no xor wait until later (`dfeab6f`) | 173,243 | 262,973 | 30,549 |
| chains folded, gates taken in file order | 66,468 | 258,327 | 24,611 |
| **chains folded, gates taken depth first** (`5865bb8`) | 78,418 | 149,955 | 15,938 |

The last run on 2M gates got less far on a busy machine; counting the first pass alone, it is about 90,000 diffs against
185,000.

Folding after the fact would have to rename every later gate and sort out placeholders. Instead a chain is tried in an
open edit of the graph, the edit is taken back, and the fold is placed like any other rewrite. Only rewrites that follow
each other directly are folded, so the order in which gates are taken decides how much is: generated files interleave
their blocks, and file order folded almost nothing there. Folds are cached by the chain's hash, so a repeated chain is
still one rewrite.

Wins of walks are not folded into each other. It would make each of them unique, and a unique rewrite is stored with its
whole proof.

The open edit has since given way to the [backlog](backlog.md), which folds across stages, and folds the wins of walks too
when credits are short.
