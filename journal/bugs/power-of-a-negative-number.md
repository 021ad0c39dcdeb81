# `(-pi)**17` was refused as not real

**Found by** a tester of the clients.

**Cause.** A whole power above 16 of an irrational number is written with its logarithm.

**Fix.** That of a negative number is the power of its size, with the sign. It costs nothing.

**Test.** `a_negative_number_has_every_whole_power`, seen to fail.
