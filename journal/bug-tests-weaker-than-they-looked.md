# Some tests were weaker than they looked

**Found by** a reading of the history.

| Test | Weakness | What it does |
|---|---|---|
| Three timed tests in `tests/local` | Ran again, with up to 16 times the time, if they were starved (`07b31e4`) | One run, with the first time limit, at the highest priority. A user who may not raise it needs free cores. |
| A table of rotations about Y | Its bound went from 200 CNOTs to 400 (`0538feb`) | 200 |
| Walks under each library | Left out one library as listed, and gates that no move starts from (`c3b643a`) | All six forms must gain a quarter. A second test checks the wins among all kinds of gate. |
| `rules complete` | Its bound came from the library under test (`1ee2bf3`) | Exactly 44 lines. The earlier bound of 40 cannot hold, since the stages need 39 rules. |
| The promise check's first pass | Its yardstick came from the build under test | The better of that and the recent release |

**Cost.** A second test of walks, of about 7 s. No fault of the program showed.
