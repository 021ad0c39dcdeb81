# `compare` passed a dearer result

**Found by** a model tester. A loop got an annotation and so stayed as written. One run went from 21 to 181 two-qubit gates, and `compare` said "better 3 -> 1".

**Cause.** It read `two_qubit`, which leaves out kept statements and counts a loop once.

**Fix.** It compares and prints `two_qubit_executed`, if both reports have that.

**Test.** `compare_counts_gates_as_they_run_if_both_reports_do`.
