# A rerun replaced a cheaper route of `rzz`

**Found by** the tester of layouts, a model. It was a known issue of 0.3.0.

**Cause.** A placed result in its input's own gates was counted as it lowers, with two `cx` for each `rzz`, and could only be copied. A new result that is `unchanged` was counted so too.

**Fix.** Both are counted as they are written. The earlier one stays if it is cheaper, and passes the same checks of pairs, directions, depth and held gates as any other.

**Cost.** Such a result is read once more while it is examined.

**Test.** `a_cheaper_route_of_rzz_is_kept_and_a_dearer_one_is_replaced_with_no_copy`.
