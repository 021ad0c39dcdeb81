# Placing many files, or a large unchanged result, overran `--time`

**Found by** the tester of stress.

**How it showed.** 4,000 small circuits on a map of 1,024 qubits took 26 s for 10. A million `rzz` and `rx` that came back unchanged took up to 24 s for 20.

**Cause.** Each circuit built the map's distances anew, set up its rivals' searches with no time left, and loaded the lemmas that prove its new order. Writing an input in its own gates reads it twice more, which the timetable did not know.

**Fix.** A job's circuits share the distances. Once the time is used up there are no rivals, and a small circuit keeps its order. An input with gates such as `rzz` keeps as much time back as a result that must be spelt.

**Afterwards.** Those 4,000 still took 14 s. A circuit's share of the time for placing left out what its reading and its one route take, and nothing was kept back for a report of 128 MiB, which was also built whole in memory. Each circuit copied the map three times, which no budget counted, and went over all rules for those that turn a gate.
Both times are now counted, the report is streamed, and the map and those rules are shared.

**Cost.** Late circuits get worse routes. A million `rzz` are searched for about 4 s less.

**Left.** Each circuit still gets one route, and takes time in proportion to its map. So thousands of files on a large map overrun a time that is too short to route and write each once. On an overloaded machine those 4,000 still took 13 to 22 s for 10. They were not timed on a quiet one, and no test shows the later changes.

**Tests.** `an_input_in_rzz_keeps_time_back_to_be_written_as_it_is`, `test_known_issue_placing_many_circuits_overruns_the_time`.
