# The CZ stage planned with rules that its library lacked

**Found by** the promise check's `upgrade`, on a build with debug assertions.

**How it showed.** Workers panicked 31 times on a job that `b029919` had left running. A release build counts such plans as `unproved`, and loses only time.

**Cause.** The stage moves a CZ past other gates, but started without asking whether the library can. A job keeps the library that it began with.

**Fix.** The stage is off unless the library has every such exchange. **Cost.** Under such a library, CZs with nothing between them are left to the later search.

**Test.** `no_cz_is_planned_with_rules_that_a_stored_library_lacks`.
