# A read without control beat the final result

**Found by** a reading of the design. It was a known issue.

**How it showed.** A new `store best` that could not reach control showed what the replicas had, marked stale. An owner may never check that gain, so the final result could be dearer.

**Cause.** Only what control has accepted binds the result, and the reader knew of no other way to learn it.

**Fix.** It takes the final result from the note beside it, or else asks the owner for the last best that control has accepted. With neither, it shows no selection.

**Rejected.** The owner's checked best binds no successor. A note for each report would add two saves a second for a circuit, to serve a rare reader.

**Cost.** While control is away, a read shows no further gain. `status` still shows what the replicas have. An imported circuit is read as before.

**Tests.** `a_read_without_control_does_not_beat_the_final_result`, `a_read_without_control_shows_what_control_has_accepted` (simulation); `a_final_result_is_given_again_once_its_last_holder_is_back` (cluster).

**Since.** A cut circuit showed no selection without control, since only that knew its regions. The owner now gives its rounds with its best, and stores them with its result.
The cost alone lost: that of a result is as written, and a read's is as searched. `a_cut_circuit_has_its_best_without_control` is the test.
