# With `--tries`, short files of many gates were all read before their turns

**Found by** a tester of [an earlier fix](unreadable-input-lost-its-batch.md).

**How it showed.** Eight files of 6 kB, each of a million gates on whole registers, ran short of memory under 900 MB with eight threads. With one thread all passed.

**Cause.** A circuit's [first turn](texts-read-side-by-side.md) goes by its file's size. Each thread read one such file in a tiny turn, and held its gates while it waited for the true one.

**Fix.** The first reading stops at twice the guessed gates, or at one thread's part of the room. The file is then read again within a turn of twice that size, until it fits. Turns decide only when a circuit runs, so the results have the same bytes.

**Cost.** Under a tight limit such a file is parsed several times, for at most about three times the work.

**What failed.** Letting every later reading also take twice its turn. Those readers queued ahead of the finished ones, so most circuits were held at once again.

**Left.** A pipe cannot be read again, and is still read before its turn.

**Test.** `short_files_of_many_gates_wait_unread_for_their_turns_on_a_budget_of_tries`.
