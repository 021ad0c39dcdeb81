# The size of a proof after 30 nights

The target was twice a cold proof. The [chain](carrying.md) of two circuits ended at 2.9 times that of its first night, which had 2 million tries.

| Two-qubit gates left | Chained | Proofs, kB | Cold | Proofs, kB |
|--:|---|--:|---|--:|
| 4,036 | | | 2 million tries | 470 |
| 3,782 and 3,783 | Night 15 | 1,312 | 10 million | 1,337 |
| 3,769 | Night 30 | 1,383 | | |
| 3,705 | | | 62 million | 1,970 |

**At the same count, a chained proof is as large as a cold one.** The run of 10 million is of a later build. Chaining adds nothing of its own: only placed rewrites
are carried, and no night without a gain added more than 3 kB. What grows is the price of a gate. The first 5,591 took 84 bytes each, and the next 267 took 3,400.

So the ratio says how early the first night stopped. Against a cold run of 10 million tries it is 1.03, and against one of equal effort 0.7. No bound can hold against a first
night that is as short as one likes, unless gain is given up: twice 470 kB was passed in night 2, at 3,822, so a cap would have cost 1.4% of the result. A better code for steps would shrink
both proofs alike. Proving input and result equal anew would drop the history, but the provers need the rotations one for one, which merging has undone. None of these was built.
