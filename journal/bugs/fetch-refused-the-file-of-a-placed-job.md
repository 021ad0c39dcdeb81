# `fetch --inputs` refused the file of a job that `a729cc34` had placed

- **Found by** a tester of the operator's tools. No release has the bug.
- **How it showed.** For a file with `stdgates.inc` and no version line: "the job does not hold the circuit". A plain `fetch` gave a result that verifies against that file.
- **Cause.** Such a file was OpenQASM 2 and is now 3. `Source::check_placed` compared today's frame with the stored one.
- **Fix.** The stored frame may also be the one that the release read from the file. The layout is still checked from today's reading, and must lead to the stored gates.
- **Not chosen.** Comparing no frames, as for a circuit that is not placed. A placed circuit keeps its stored baseline, whose text may then be of another file.
- **Cost.** A file whose frame differs is read once more.
- **Test.** `fetch_takes_a_placed_file_that_was_read_as_another_version`.
