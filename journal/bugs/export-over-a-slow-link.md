# `store export` never got an answer over a slow link

**Cause.** It first asks a group's replicas for their seats, and each attempt had 1 s, whatever `--timeout` was. That limit is meant for the looks that run beside a request.

**Fix.** Only those looks have it. A silent node fails a call by itself.

**Test.** `a_group_is_exported_over_a_round_trip_of_over_a_second`. As a known issue it also named an input that did not exist.
