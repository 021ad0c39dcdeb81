# Deaths in turn added up

**Found by** earlier fault runs, and shown again by the tester of the record of requests, a model.

**How it showed.** The five machines of a group died for good, 30 s apart, while seven others ran. `store best` then reached no replica, and a saved diff was lost.

**Cause.** Seats are fixed, and only a running job's move ever copied a group.

**Fix.** Each node gives a spare to its groups that have stayed down to three replicas, and keeps it level. [Spares](../spares.md) has the design, the wrong first try and the cost.

**Tests.** `spares::repair` (regraft): deaths in turn with saves between them, a finished job, a spare of a spare, and a short partition.

**Since 0.4.0** there are no spares and no catalogue. Control gives a dead node's seats to others. Tests: `faults::deaths` (regraft).
