# A cheaper result on other pairs was replaced with no copy

**Found by** a tester of the fixes to the output folder.

**How it showed.** After an upgrade the same command replaced 12 results that verify by dearer ones, and said nothing.

**Cause.** `--coupling auto` takes more circuits for routed than it did, and a result that broke the run's map counted as worthless.

**Fix.** If such a result is cheaper, it is copied with its proof, and the warning names the pair.

**Cost.** The copies take room, also when the user has asked for the narrower map.

**Test.** `a_cheaper_result_on_other_pairs_is_copied_and_the_cause_is_shown`, in `crates/regraft/tests/local/folder/pairs.rs`.
