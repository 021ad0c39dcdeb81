# Idle connections with no key used up a node's files

**Found by** the tester of stress and limits, a model.

**How it showed.** Under a limit of 1,024 open files, 1,050 idle connections stopped replicas on all five nodes, and no save was confirmed while they lasted.

**Cause.** A connection could wait 10 s for its handshake, and only all connections together were bounded, at 16,384. The plain port for metrics had the same flaw.

**Fix.** On each port, connections that have shown no key get a quarter of the open files, and at most 4,096. A new one closes the oldest. Refusing the new one instead would let idle ones keep every key's holder out.

**Cost.** A handshake is lost, and tried again, if that many more connections arrive before it ends. A flood at such a rate is a matter for a firewall.

**Test.** `idle_connections_with_no_key_keep_no_save_out`
