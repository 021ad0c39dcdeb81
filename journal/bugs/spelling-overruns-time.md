# Spelling many parameters took quadratic time

**Found by** a tester of large inputs.

**How it showed.** Under `rz-sx-x-cz`, 20,000 rotations by different parameters on one wire overran `--time 10s` by minutes.

**Cause.** The speller merged them one by one, and copied the whole sum each time. The timetable also kept nothing back for
spelling.

**Fix.** An angle whose encoding is over 256 bytes is neither merged nor moved. Four times as much is kept back for writing a
result that must be spelt.

**Cost.** Such a wire keeps one rotation for every few dozen parameters, in place of one for 10,000. No two-qubit count
changes.

**Tests.** `a_sum_of_many_parameters_is_not_built_up_term_by_term_when_it_is_spelt`, in
`crates/regraft/tests/local/folder/waits.rs`.
