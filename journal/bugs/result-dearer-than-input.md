# An input in the library's own gates came back at a higher cost

**Found by** a tester of the clients. e74ece1 has it too.

**How it showed.** With `t` at 1 and `rz` at 30, a Toffoli of cost 13 came back at 216. With `sx` at 1 and `cz` at 10, `cz; sx; cz` went from 21 to 22, and was reported as a cut from 26.
The summary also compared a count of written gates with a sum of costs.

**Cause.** A library that only defines one of the search's gates has its inputs lowered into them. The check that this costs nothing looked only at two-qubit gates, and
"before" was the cost of the lowered input, so nothing saw the rise.

**Fix.** Inputs are not lowered if a one-qubit gate is cheaper than `rz`. Otherwise, if one-qubit gates have a cost, `optimize` also reads the input in the declared gates. If that is
cheaper, it is the "before", and is handed out with an empty proof unless the result is no dearer. With costs other than a count of two-qubit gates, the summary gives only the costs.

**Cost.** Such an input is read twice. A library whose `t` is cheaper than its `rz` loses the directed stages, and its earlier `--rewrites` file, whose rewrites are in the lowered gates: that is copied and begun anew.

**What failed.** Never lowering when a one-qubit gate has a cost was not coded: it would turn the directed stages off for a device's own gate set, and lose most of the gain.
With the first fix, `fetch` into the job's own folder failed, since it cannot verify that empty proof without the input's file. A tester of the fix found that. It now takes the pair's voucher.

**`fetch` and `verify`.** The store held only the lowered input, so `fetch` into a new folder returned the 22, and both commands gave the higher "before". The cheaper input is now saved ahead of the frame,
behind the format byte 128, and so it goes wherever the frame does. `verify` reads the input in the declared gates too. Such an input is stored twice, and earlier programs cannot fetch its job.

**Still open.** A job that was saved without it has nothing cheaper to hand out, and nothing shows that there was.

**Tests.** `an_input_that_lowering_makes_dearer_comes_back_no_dearer`, `gates_that_are_cheaper_than_a_rotation_are_searched_as_they_are`, `fetch_keeps_the_unlowered_input_that_its_job_has_written`, and
`a_fetched_result_is_no_dearer_than_its_input`, `fetch_and_verify_count_an_input_in_the_librarys_own_gates` and `known_issue_an_earlier_jobs_result_is_dearer_than_its_input`.
