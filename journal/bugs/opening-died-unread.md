# A carried circuit lost all new gain with its opening

**Found by** a tester of the record of requests, a model.

**How it showed.** A circuit with `--from` was cut, and the five machines of the group with its carried diffs died while its regions were being saved. Workers searched and saved all through the job.
`optimize` exited 1 with no new gain, and `fetch` gave nothing.

**Cause.** The client checks the carried diffs for itself, but used that copy only for a whole circuit. For a cut one it read them back from their group. So it could follow no round, and had nothing to make a spare from.

**Fix.** Following and sparing both take the client's own copy (`Subject::carried_copy`), whatever its size.

**Cost.** None: the copy was kept anyway, and the diffs are checked once less.

**Test.** `a_cut_circuit_outlives_an_opening_that_dies_before_it_is_read` (regraft).

**Since 0.4.0** there are no spares and no catalogue. The owner has checked the carried diffs itself, and [saves copies](a-lost-group-left-its-owner-the-only-holder.md) if their group is lost whole.
