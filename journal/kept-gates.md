# Keeping Toffoli gates whole

**Problem.** Teams that cost a program in CCZ states put 67,113 `ccx` in, and got none out.

**Decision.** `--keep-gates` makes each such gate a fence. The search, the proof and the checker do not change.

A text is lowered again in many places: by a job's owner, by `fetch`, by the baseline and by `verify`.

| Option | |
|---|---|
| Hand the list to each reading | A reading that lacks it gives other gates, and a result that is read back would need it too. |
| Make it part of the library | Each list would be another library, with its own ID and its own loading. |
| **A comment in the text, which the option adds** | Only who opens the user's file must know. It goes last, so that errors keep their lines. |

`verify` takes the list from the result. It need not trust it: whichever gates both files keep, a valid proof shows that they are equal.

It is off by default. With `--tries 1M`, one run each, and with a kept `ccx` counted as six:

| Circuit | `ccx` | Two-qubit gates | Lowered and searched | With `--keep-gates` |
|---|--:|--:|--:|--:|
| Modular multiplier, measured uncomputation | 16 | 33,504 | 24,999 | 25,184 |
| The same in Toffoli gates | 5,264 | 46,624 | 31,043 | 44,298 |
| Table lookup | 2,046 | 21,515 | 9,042 | 17,389 |
| Adder | 2,046 | 18,411 | 10,234 | 18,410 |

The guess that it costs under 2% holds only for the first. In the others most of the gain is inside pairs of Toffoli gates, or needs a gate to pass through a control, which a fence forbids.

A file with kept gates is never taken for a routed one, since the pairs that are left could well be a device's.

**In Python.** The passes hand the option to the program, and build the three gates from its result. They could have held such gates back, as they do a measurement. Then a Toffoli gate inside a larger gate would be lowered, and `ccz` alone would mean something else than on the command line.
