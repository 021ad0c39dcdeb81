# A running job's second fetch was dearer than its first

**Found by** `a_later_export_is_no_dearer_once_it_is_spelt`, once it was ported to owners on nodes: 15 gates after 14.

**Cause.** The owner saves its best checked graph, and more gain may be spelt in more gates. Only its last result turns back to the cheapest.

**Fix.** A client takes the cheaper of the owner's answer and the results that are noted already.

**Cost.** None.

**Test.** That one.
