# `verify` looked at no written direction under a symmetric library

**Found by** reading.

**How it showed.** Under a library with `cz`, `verify --coupling MAP` accepted an edited output whose own gate runs a `cx` against the map. Of 288 runs of `optimize` on files with own gates, none wrote such a result.

**Cause.** The check of definitions was skipped for such a library, since the usual definition of `rzz` or `iswap` has directions that the device's gate has not.

**Fix.** It is skipped only for an output that is wholly in the library's gates.

**Test.** `verify_sees_a_cx_against_the_map_under_a_symmetric_library`.
