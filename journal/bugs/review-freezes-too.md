# A better rival of an old diff was not chosen, even by a review

**Found by** a tester of the fixes to extraction. A diff, 400,000 others and then a better rival of the first: the first stayed.

**Cause.** The review offered the diffs in the same order to an extractor with the same bound, which froze the first again.

**Fix.** A review that turns a gain away has a second lap, in which that diff is weighed right after the first diff that shares a gate with it.

**Cost.** Such a review takes twice as long, and remembers up to a million gates. A rival whose own gaining ancestors come later than the diff that it beats is still turned away.

**Test.** `the_better_of_two_rivals_is_chosen_however_many_diffs_come_between_them`.
