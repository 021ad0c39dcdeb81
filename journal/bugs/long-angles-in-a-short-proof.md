# Long angles let a short proof take gigabytes, or days

**Found by** a tester of proofs.

**How it showed.** A proof of 60 KB aborted `verify` on eight threads under 3 GiB. One of 17 KB took 55 ms for each of two million steps.

**Cause.** Each thread unpacked a block and built 780 MiB of angles for a rewrite's sides, uncounted. The cache of rewrites that are ready to place counted gates, and no angles.

**Fix.** Blocks with a column of over 4 MiB take turns. Sides whose angles pass the proof's limit are refused, and the cache counts angles.

**Cost.** The first 4 MiB of such a column are unpacked twice. The writer's blocks are of about 3 MiB.

**Open.** One pair of sides is still built before it is counted, and the angles of a layout's two circuits are bounded only by their columns.
Time has no bound. That needs a budget for arithmetic on angles which no released proof passes, and none has been measured or tried yet.

**Tests.** `the_angles_of_a_rewrites_sides_count_against_the_limit` and `known_issue_a_short_proof_with_long_angles_takes_hours`, in `crates/check/tests/check/proofs.rs`.
No test covers the turns or the cache.
