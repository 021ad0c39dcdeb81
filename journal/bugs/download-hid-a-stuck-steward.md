# Any download on its node kept a worker with a stuck steward

**Found by** a reading of the fix for [slow links](asks-flooded-a-slow-link.md).

**How it showed.** While its node kept receiving long answers, as one with many search threads does, a worker waited 20 s for a steward that answered only pings.

**Cause.** The worker knew only that something long was arriving, and took it for its own answer.

**Fix.** A link notes which calls' answers have begun to arrive. A worker asks nobody else while an answer of one of its own stewards is arriving. Other
downloads hold it back for 7 s, in which its answer may be queued behind them.

**What lost.** Looking only at the link to the steward's node: that node also sends other circuits' tiles. Asking after 3 s if no part has come: a slow link's buffers hold more than that.

**Cost.** A counter for each call. Behind a queue of over 7 s a worker asks for more than its link carries.

**Tests.** `a_stuck_steward_does_not_hold_a_worker_whose_node_is_downloading` (job), which was expected to fail;
`an_answer_is_arriving_only_for_its_own_caller_and_only_until_it_is_whole` (node).
