# A voter whose disk had stalled was never replaced

**Cause.** Voters were chosen by their nodes' heartbeats, which need no disk. A learner in that state also held up every other change of voters.

**Fix.** The leader goes by the log itself. A follower that lags, and has acknowledged nothing more for 15 s, is replaced if there is another machine. That also covers a log that has stopped, or waits at the gate.

**Cost.** An idle cluster writes once a minute, so it notices that much later.

**Test.** `a_voter_whose_disk_stalls_is_replaced_though_its_heartbeats_go_on`.
