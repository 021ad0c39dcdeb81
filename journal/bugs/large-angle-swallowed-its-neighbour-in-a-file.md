# In a file, a large angle swallowed its neighbour

**Found by** a model tester. A `t` merged with `rz(2^54)`. The sum was exact and `verify` accepted it, but Qiskit rounds it to a float, and a chance of 0.027 became 0.279.

**Cause.** Nothing asked whether a reader could hold a sum.

**Fix.** No step of the search or of the spelling adds to an angle above 2^24, where a float is off by up to 2e-9. A standard gate with several angles stays as written if one is above 2^33, since its definition adds to them. `verify` refuses a result with a sum above 2^33 that its input lacks, where the error reaches 1e-6. If an earlier release's diffs lead to one, the input comes back, as `rounded_angle`.

**Rejected.** Taking whole turns off the text: `2^54 - k*2*pi` is rounded too. Reading each large angle as a fence: two angles just below the bound merge into one above it, and the result then reads with a fence that its input lacks.

**Cost.** Such angles merge with nothing but their equals and their negatives. A proof of an earlier release that opened a `u3` or its like with an angle above 2^33 is refused. Each new sum of inexact angles is compared with the bound; that was not timed.

**Tests.** `nothing_is_added_to_an_angle_so_large_that_a_float_would_lose_it`, and `large_angle_in_a_sum` and `large_angle_alone` among the results of 0.4.0.

## The same in a fold into a range

**Found by** a model tester, after that fix. `rx(0.3); rzz(1e17)` came back with `rzz(-31830988618379068.0*3.141592653589793+1e17)`, which readers round to another angle, and `verify` accepted it.

**Cause.** The spelling folds `rzz` and `rxx` into their range, and the writer takes whole turns off them. Neither asked how large the angle was. The reader drops whole turns exactly, so `verify` saw `1e17` again.

**Fix.** An angle above 2^24 is neither folded nor written less its turns. A call is read as a fence if an angle has both a multiple of π and a rest above 2^33. No result gets such a sum unless its input has it, so `verify` finds a fence that the input lacks.

**Wrong guesses.** Ending the exemption of folds in the spelling would not do, since the writer makes the sum. Nor would measuring the parts in `HugeAngles`, since the turns are gone by then.

**Cost.** An `rzz` or `rxx` above 2^24 stays outside its range. A proof of an earlier release is refused if its input has such a sum and its diffs use that gate. Nothing was timed.

**Tests.** `crates/model/rules/tests/large_folds.rs`. They show the written text and the fence, and two of the three fail without the fix. The checker was also run once on the wrong result and its proof, and refused it.
