# A night with little memory lost the gain that it could not carry

**Found by** the tester of memory, in the fix for [proofs that outgrew it](proofs-outgrew-the-memory.md). No release had it.

**How it showed.** With new angles and 330 MiB, `--out D --from D` replaced the earlier proof, and a later night with ample memory could not carry its gain.

**Cause.** A replay can now fail for lack of memory, and carrying took any failed replay for steps that do not hold. Every other caller only drops a new win, or places its parts one by one.

**Fix.** That failure ends the carrying with a warning, and leaves it unknown what the proof holds. So the proof is kept.

**Test.** `test_gain_that_one_night_lacks_the_memory_to_carry_is_there_for_the_next`.
