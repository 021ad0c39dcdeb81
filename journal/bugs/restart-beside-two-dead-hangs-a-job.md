# A restart beside two dead nodes of five hangs a job

**Found by** a model tester, also on the last release. On five machines two died, and the process of a third restarted. Two minutes after the deadline the circuit was `running` with no cause, and `wait` had not returned. Removing the two did not help. Starting them did.

**Cause**, from reading the code. A replica that has only restarted is not reported as behind. It cannot catch up from two peers, but control sees a majority, and so neither a holdup nor an absence.

**Still open.** No fix has been tried.

**Test.** `known_issue_a_restart_beside_two_dead_nodes_of_five_hangs_a_job`.
