# A job that had ended kept later ones out

**Found by** a tester of [admission by memory](node-memory-unbounded.md), which caused it.

**How it showed.** After a job whose client was killed, or whose result was stale, an idle cluster refused the same circuit with `lacks the memory` for seven minutes.

**Cause.** Only closed groups gave way, and only a live client with time left closes one. The refusal was also final, so the new job did not wait.

**Fix.**

- Each node tells from the catalogue which jobs have ended: by their client's word, by their time, or by opening no circuit in a minute.
- An open group of such a job gives way to a new one after 3 s with no call, and to any other need after 60 s. Its steward is stopped first, since that
  has a graph of its own, and a sleep may number the diffs anew. The next call starts it again.
- A refusal is final only if the circuit would not fit even without the finished groups. A circuit that is to be cut now waits too.

**What lost.** Letting any unused group sleep. A running batch's circuits wait for their turns, and would all wake again.

**Cost.** A new job may wait some seconds. `fetch` of a job that gave way reads its log again. A client that is silent for 3 s while it closes a circuit may
lose its steward to a new job, and end stale.

**Test.** `a_job_whose_client_was_killed_gives_way_once_its_time_is_over` (regraft). It fails without the fix.
