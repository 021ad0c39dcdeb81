# A formula was taken for too large

**Found by** a model tester.

**How it showed.** `rz(sqrt(t-1)/3)` was refused as over the limit of 1e300.

**Cause.** Its size was judged at a sample from 0 to 1 for each symbol, where it has no value.

**Fix.** Such a formula counts as large as its coefficients.

**Tests.** `test_a_formula_need_have_no_value_at_small_arguments`.
