# `store export` of a created group went back with exit code 0

**Found by** a model tester.

**How it showed.** A fresh `store best` showed 10 gates. The three replicas that had the last diffs were then cut off, while control answered. `store export` wrote more gates, marked them `stale`, and exited with 0.

**Cause.** Only the export of a job's circuit compared its result with what had been shown.

**Fix.** A stale export of a created group is compared with the mark that control keeps of fresh reads. If it falls short, it writes its files, says so and exits with 1.

**Cost.** One more request to control for a stale export.

**Still open.** While control is silent there is no mark to compare with. The export is then marked `stale` and exits with 0.

**Test.** `an_export_of_a_bare_group_is_held_to_what_a_fresh_read_has_shown` in the scripted `shown.rs`.
