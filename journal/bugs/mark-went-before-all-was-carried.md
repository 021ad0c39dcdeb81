# The mark of a bad night went before all gain was carried

**Found by** the tester of the fixes, a model.

**How it showed.** With a new folder each night, one input was half written on the second night. The third carried 0 of its 3,440 gates of gain. After a night with too little time,
a rerun of one circuit into that folder lost the gain of the other three in the same way.

**Cause.** `.regraft-uncarried` was removed once every input of this run had its gain or had failed. Nothing asked what had become of each proof.
A run also replaced the mark that it found, and made its own only after checking `--rewrites`.

**Fix.** Each proof stays listed until an input that is its circuit has its gain: one of its name, or one for which it is the best start. The mark is made as soon as the folder is, and keeps what it listed before.

**Cost.** A retired circuit's proof stays listed until its folder is removed, and each night compares the inputs with it. Not timed.

**Tests.** In `folder::uncarried`: `the_gain_of_an_input_that_is_unreadable_or_missing_for_some_nights_is_found`, `a_rerun_of_one_circuit_of_a_bad_night_leaves_the_way_to_the_others`,
`a_night_that_fails_before_it_reads_any_input_leads_on_to_the_one_before`.
