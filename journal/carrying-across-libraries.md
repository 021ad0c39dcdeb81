# Carrying a night from before the libraries with `rzz`

0.3.0 lowered `rzz` and `rxx`. `--rules auto` now gives such a circuit a library that has them, and steps hold only in their own library, so `--from` carried nothing.

| Option | Why not |
|---|---|
| Translate the proof | Its steps take an `rzz` apart, and the other library has no such rules. |
| Tell users to give the earlier `--rules` | A batch may need three libraries, and a named one also lowers circuits that gain nothing. |
| The client settles it, by the proof of the same name | It misses renamed inputs. To match by gates, a thin client would have to lower every input. |
| **Whoever lowers the circuit settles it** | Chosen |

A circuit is lowered into its usual library. If `--from` has a proof with diffs by the one that 0.3.0 would have chosen, and the input has no exact match in the usual one, it is lowered into that too.
It goes on there if an earlier input there is more like it than any in the usual one. A proof with no diffs does not count for the earlier library, so a circuit that 0.3.0 returned as it came gets the new one.

The first owner puts its library into the note of the first round. Successors and stand-ins go by that, and a client that checks a result goes by the library that its proof names.
A proof's own library ID covers lemmas, which differ between releases, so fingerprints now have the ID of the listed rules too.

**Cost.** A second lowering, for those circuits alone. A circuit stays in the earlier library for as long as it is carried, though a cold search with `rzz` might end lower. Naming the new library once moves it.

**Tests.** `a_night_of_0_3_0_in_rzz_or_rxx_is_carried_in_its_own_library`, on proofs that 0.3.0 made, and its kin for a cluster and for a dead owner.
