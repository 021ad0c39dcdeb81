# Which proofs are of version 6

**The problem.** The release wrote version 5, in which a layout may leave places out. The fleet line wrote version 4 with cuts and parts, which the release
calls damaged. One number must mean one format, and a proof that needs nothing new should stay within reach of an installed `verify`.

The aim was version 6 just for a proof that has cuts or parts. But a `Draft` writes its header with its first rewrites, and its cuts only at its end.

| Option | Verdict |
|---|---|
| Always 6 | No earlier release could check any new result. |
| Change the version's byte at the end | A bridge copies the proof as it grows, so each copy would need the same change. |
| Keep the header back until the end | The whole proof would be copied once more, inside the deadline. |
| **Decide before the first byte** | Chosen. |

A draft is of version 5 unless `allow_cuts` comes first. Without that, it writes all its diffs as those of the whole input, which is always possible. The owner calls
it when a first round cuts the circuit, and for any circuit of over 300,000 gates, since a later round always cuts those. It never does for a piece, and so
`Spliced::forget_cuts` has gone. An `Assembly` writes its header with its first change, so an unchanged huge circuit gets version 5.

**Cost.** A circuit of over 300,000 gates whose job ends before it is cut has version 6 and no cut. A smaller one that is cut only later has no parts, and one core places its diffs, as in the release.

**Test.** `only_a_proof_of_version_6_has_cuts_and_parts`.
