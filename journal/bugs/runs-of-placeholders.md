# Many cancellations on one wire took quadratic time

**Found by** a tester of large and odd inputs.

**How it showed.** 140,000 gates that cancel in pairs took 46 s, whatever `--tries` said. Of 300,000 equal `cx`, `--time 4s` removed 7%.

**Cause.** Each cancellation leaves a placeholder, and each look along the wire walked over all that stood in a row.

**Fix.** A placeholder has a shortcut along its run in each direction, and each walk halves the way. A run only grows or is consumed whole, so a shortcut stays true.
The 300,000 go in 3 s.

**Cost.** Eight bytes for each gate, in each of a tile's two graphs.

**Test.** `a_long_run_of_cancellations_on_one_wire_takes_linear_time`.
