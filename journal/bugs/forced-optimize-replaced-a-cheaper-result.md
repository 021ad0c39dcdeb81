# `optimize --force` replaced a cheaper result while control was away

**Found by** a model tester.

**How it showed.** Three of five nodes died during the job, and its stale result replaced a cheaper one, which `fetch --force` spares.

**Cause.** The client took control's last word for all that was on record.

**Fix.** While control is silent, it counts the record as partial, as `fetch` does.

**Tests.** `test_force_replaces_no_cheaper_result_while_control_is_away`.
