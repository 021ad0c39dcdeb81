# A gain was never chosen once its ancestors were forgotten

**Found by** a tester of the core. Two diffs that gain nothing, 400,000 others and then their child, which cancels two `cx`: the best stayed the input.

**Cause.** An extractor forgets old unchosen diffs, and a review from the root forgot them in the same way.

**Fix.** A review puts off the diffs that gain nothing, and reads them again when a child that gains needs them.

**Cost.** About 40 bytes for each such diff during a review, up to 3.5 million. The gain comes only once the circuit is quiet. A forgotten ancestor that gains, but had lost to a rival, is not read again.

**Test.** `a_gain_is_chosen_however_many_diffs_come_between_it_and_its_ancestors`.
