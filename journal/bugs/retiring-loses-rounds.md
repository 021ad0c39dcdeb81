# Retiring nodes destroyed a job that had been cut

**Found by** a tester of the operator's tools.

**How it showed.** The nodes that `status --json` named for no circuit were retired as the manual said. `fetch` then failed for good.

**Cause.** `status` listed only the regions of a circuit's last round, though its input and proof begin in earlier ones. `cluster init`
dropped any node that did not hold the catalogue.

**Fix.** `status` lists every group of a circuit, and each node's jobs. `cluster init` reads the catalogue before it drops a node. It
refuses one that holds a kept group or may be given one, and refuses when it cannot tell.

**Cost.** Removing or renaming a node, even one that never stored, needs a running catalogue and the client key.

**Tests.** `operator::retiring`.
