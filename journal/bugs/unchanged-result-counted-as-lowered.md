# An `unchanged` result was reported in lowered gates

Found in a review of the promise check (reviewers are models). A result of 40,000 `rzz` and `rxx` was reported as 80,000, so `compare` said
"worse, 39,967 -> 80,000". `checks full --only opener-lost` read "removed 0" in 3 of 4 runs.

**Cause.** The baseline is written in the input's gates, and was counted from its lowered reading.

**Fix.** The report and `verify` count such a file by the measure that chose it: a native gate is one two-qubit gate, and each call is one gate.
`before` is counted alike, so no gain is claimed. Results are still ranked by their lowered cost. `compare` names a changed input by `written` if either night is `unchanged`.

| Option | Verdict |
|---|---|
| `after` as written, `before` lowered | It claims a cut of 50% for a copy of the input. `opener-lost` would then pass for a job that found nothing. |
| Every `before` as written | It changes each report of a circuit in `rzz`, and `verify` cannot tell whether a library was named. |
| **Both as written, for `unchanged` alone** | Chosen. |

`opener-lost` was itself wrong. Its search halves the lowered gates and then finds 0 to 33 more, and only those last decided whether a result was written.
It now names `h-x-rz-cx`, the library that it had, so the search's best is written and judged. Its circuit, seed, times and limits are the same.

**Cost.** An `unchanged` input is read once more, for its depth, beside another reading. Reports of earlier releases keep their lowered counts,
so `compare` calls such a circuit `better` on the first night after an upgrade.

**Tests.** `test_an_unchanged_result_is_counted_in_its_own_gates`, `test_compare_counts_an_unchanged_result_as_its_file_has_it`.
