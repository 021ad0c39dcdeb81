# A fractional power of zero was refused

**Found by** a tester of the clients, as a lead.

**How it showed.** `rz(0.0^1.5)` was refused as not finite.

**Cause.** A constant power is written by way of the base's logarithm.

**Fix.** Zero to a positive power is zero. **Cost.** None. **What failed.** Nothing.

**Test.** `zero_has_every_positive_power`.
