# A small bridge held `verify` for minutes

**Found by** a tester of proofs.

**How it showed.** A 94 kB bridge of 5,000 empty proofs gave no verdict on 300,000 gates for about ten minutes.

**Cause.** Both circuits were read anew for each proof, and bridges nested without a limit.

**Fix.** The output is read once and the input at most twice. A bridge holds at most 32 proofs. A new bridge takes from an
old one only the proof that holds, so kills do not pile them up.

**Cost.** A bridge that an earlier release left after 32 kills in a row, each between two renames, is refused.

**Tests.** `a_bridge_of_too_many_proofs_is_refused`, in `crates/regraft/tests/local/folder/earlier.rs`, and
`bridges_do_not_pile_up_under_repeated_kills`, in `crates/job/src/client/destination/tests.rs`.
