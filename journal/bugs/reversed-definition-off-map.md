# A library that defines `cx` in reverse gave results against the map

**Found by** a tester of the files.

**How it showed.** With `define cx = ...; ecr 1 0; ...` in a library that is searched in its declared gates, every gate of the result went against a one-way
map, and `verify --coupling MAP` accepted it.

**Cause.** Directions were read from the lowered input, in which the definition had already reversed them. The input seemed to be against the map.

**Fix.** With such a library, the input is read a second time without the library's definitions. The directions found there go into the job's coupling,
which the store keeps for `fetch`. A gate against them is turned round, or the input fails with the advice to add a rule or give `--coupling all`.

**Cost.** The second reading, and the one-qubit gates that turn a gate round. With no rule to turn its gate round, such a library now fails on a routed input that it used to reverse.

**Test.** `a_small_library_that_defines_cx_in_reverse_keeps_the_directions_or_refuses`.
