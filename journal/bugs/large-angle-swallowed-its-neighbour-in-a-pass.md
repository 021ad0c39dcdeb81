# In a pass, a large angle swallowed its neighbour

**Found by** a model tester. A `t` merged with `rz(2^54)`, and a chance of 0.027 became 0.279.

**Cause.** The program adds angles exactly, and the pass rounded the sum to a float. The shortest decimal of a large float is also another number than the float.

**Fix.** A pass reduces an angle above 2^20 by multiples of 4 pi before it sends it. Smaller ones stay, so that multiples of pi are still known as such.

**Tests.** `python/tests/test_large_angles.py`, of which 9 cases of 10 fail without the fix.
