# Keys never expire

**Found by** a reading of the history. It stays open on purpose.

**How it shows.** A key that has leaked works until all of the cluster's keys are replaced.

**Why no small fix helps.**

| Option | Outcome |
|---|---|
| An expiry date | The authority's key is thrown away, so renewing means new keys on every machine, with the cluster stopped. That is the remedy for a leak already. An expiry would force it on every cluster, or stop a nightly job unannounced, and a leaked key would still work for months. |
| The same, with a warning and renewal in place | The authority's key must be kept, and is a worse secret to lose than either of today's. It needs a new command, and nodes that reread their keys. |
| Either | A wrong clock would shut a machine out. Today none can: see [a clock at 1970](clock-at-1970.md). |
| A list of revoked keys | There is one key for all nodes and one for all clients, so revoking one is replacing it. |

What would help is a key for each holder, with revocation. That is a feature of its own.

**Test.** `known_issue_keys_never_expire`.
