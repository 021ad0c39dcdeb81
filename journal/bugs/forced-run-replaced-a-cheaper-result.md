# `optimize --force` without control replaced a cheaper result

**Found by** a model tester.

**How it showed.** Three of five nodes died during a run, and the bare input replaced the folder's cheaper result. In the same fault, a `.gz` input that was half rewritten got no result at all.

**Cause.** A stand-in compared its result with control's last word, however old that was. It went to the stored text only if the file could be read.

**Fix.** While control is silent, a stand-in's result replaces no cheaper one, as in `fetch`. A file that cannot be read gives way to the text that was sent.

**Tests.** `without_control_even_a_forced_run_replaces_no_cheaper_result` (scripted), and `test_force_replaces_no_cheaper_result_while_control_is_away`.
