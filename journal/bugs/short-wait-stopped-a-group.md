# A moment's lack of memory took a group's majority

**Found by** a tester of the nodes.

**How it showed.** Five equal nodes kept 23 finished jobs, and two were down. Clients read those jobs for 8 s. Long after, with memory to spare,
9 groups had one or two ready replicas, and 10 fetches were stale until a dead node returned.

**Cause.** Any refusal of memory stopped the replica: in waking, in building the live graph, and for an extractor. It opened again under a new
start ID, and so had to catch up from three caught-up peers, which it no longer had.

**Fix.** A replica that has caught up does not stop for memory.
- A wake that is refused leaves it asleep. The request, or the reader on its node, gets `busy`. So does one that needs the live graph or the input.
- A peer's entry that does not fit is left out, and fetched once there is room.
- A steward that is refused drops its extractor and [gives way](waiting-review-kept-its-office.md).

One that is opening or copying still stops, since it has no standing to lose.

**Cost.** A replica that waits keeps what memory it has until it sleeps. One that has left out an entry copies nothing for at least a second.
Records that came before the refused one in an entry are logged twice.

**Test.** `a_passing_lack_of_memory_leaves_the_last_three_replicas_their_majority`.
