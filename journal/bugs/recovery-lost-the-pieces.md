# A recovery lost a circuit's pieces, and its result was final all the same

**Found by** a model tester of [reinstated rounds](../reinstated-rounds.md). The recovered log had a huge circuit's upload, and not its pieces. It ended final and unmarked at the input's count, after `jobs` had shown a quarter less.

**Cause.** A piece's drafts are in its own group of files, which control has lost with it. The next owner cuts the pieces anew, into new groups, and nothing told it what had been shown.

**A part of a fix.** Each count of a circuit in pieces is noted beside its input before it is reported. After a recovery its owner reports the least again. A result that is worse is then stale, and says why.

**Still open.** The lost pieces' diffs do not count, and a result that the new search makes as good is not marked. The notes have each piece's input and ending, so the owner could add them again, once control can take up their groups of files. That was not tried.

**Cost.** One small save for each report, which is one a second at most.

**Tests.** `a_result_is_stale_if_a_recovery_has_lost_the_pieces_of_a_better_one` and `known_issue_pieces_that_a_recovery_has_lost_are_left_out_of_the_result`.
