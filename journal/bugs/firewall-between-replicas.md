# A firewall around a steward stopped work, or moved the role back and forth

**Found by** a model's review of the design (the replicas), and a model tester (the workers).

**How it showed.** Workers that reached all replicas but the steward never searched its circuit. A replica whose connections to the steward were refused took it for dead, and the two could depose each other for ever.

**Cause.** Each judged the steward by its own link alone.

**Fix.** Any replica passes a request on to another (`Ask::Through`, which replaces `TallyAt`). A prober that cannot reach the steward asks through its peers, and calls it dead only if a majority misses it. A worker asks through one replica, once it has heard that nobody has taken over.

**Cost.** A dead steward is replaced one round trip later. A firewall that drops can still cause one takeover, before the link is known to be down.

**Tests.** `two_replicas_with_a_firewall_between_them_do_not_keep_deposing_each_other` and `a_worker_that_reaches_all_replicas_but_the_steward_searches` (simulation).
