# A suspended circuit loses its room to one that had not begun

**This is open.** It costs search, and no saved gain.

**Found by** the new test of urgent jobs, which failed in about half of its runs.

**Symptom.** An urgent job had ended. A circuit that was suspended for it stayed without an owner, while a smaller one of its job, which had been waiting, now had one.

**Cause.** Control offers room to begun circuits first. But one that does not fit yet holds nothing, so a smaller one takes what is free. Circuits of one priority then take no turns.

**Not tried.** Holding new circuits back while a suspended one waits would leave them unsearched instead, if it never fits again. Turns at the memory would mend both.

**Tests.** The test was split. Its demand that every suspended circuit goes on is now `test_known_issue_a_suspended_circuit_loses_its_room_to_one_that_had_not_begun`. The rest still must pass, and now also demands that no gain is lost. A model tester saw that nothing then demanded that any circuit goes on, so `test_a_suspended_circuit_goes_on_if_no_other_waits` does.
