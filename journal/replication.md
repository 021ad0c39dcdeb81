# Replication: streams and version vectors, not gossip of batch hashes

## The problem

Five replicas, no master, saved at three synced acknowledgements, 50,000 to 100,000 diffs a second.
The starting sketch had replicas exchange content-hashed batches. Writing out what that needs gave a
long list: a set of acknowledgers for each batch, a walk that marks ancestors saved, a way for a
duplicate diff in batch B to wait for its first copy in batch A, and set reconciliation over millions
of batch hashes after every start. Each is a place to get promise 1 or 3 wrong.

## Options

Only the third was built. The first two were weighed on paper, so their figures are arithmetic.

| Option | Acknowledgement | Finding what a peer lacks | Copies of a diff sent |
|---|---|---|---|
| Gossip of content-hashed batches | for each batch, plus ancestor marking | Merkle tree or the like over all batches | 4 |
| Each replica ships its whole log to each peer | one integer | one integer | up to 20 |
| Each start of a replica writes a numbered stream | one vector | the same vector | 4 |

With streams, the list collapses:

- An entry names the entries that its maker held, so a replica's log is always closed under ancestors.
- "Saved" is then one position in the replica's own log. Marking ancestors is free, a cursor is an
  integer, and a duplicate simply waits for the position at which it arrived.
- Anti-entropy, acknowledgement and catch-up are one message. There are four peer messages in all.
- A stream is named by a random start ID, so a rolled-back disk can never reuse a number. That also
  lets an entry leave before its maker has synced it: the five syncs overlap.

Diffs are still named by content, and deduplicated by it. Only the unit of transport is not.

The price is false dependencies. An entry waits for everything that its maker held, not only for its
real parents. If a replica dies with an entry sent to only some peers, the others stall until they
fetch it, 40 ms later. I considered real parents only. It would need a peer's entry to be checked in
two passes, or undone half-way, because the history must never hold part of an entry.

## Start IDs without an order

An acknowledgement can outlive its disk: B acknowledges, is wiped, catches up from three that lack
the record, and then C acknowledges. Three acknowledgements, two copies. The known cure is for peers
to echo B's new start. But random IDs have no order, and a late message from B's *older* start would
overwrite the newer one. Counters need a round of their own, since B's disk may have forgotten its count.

What worked: a start is a stream with no entries. The vector's keys are then the set of known starts,
and sets need no order. A start can only know of starts of its own seat that came before it, so the
rule is one line: a status counts while it lists every start of its seat that the listener knows.
The same test proves freshness in catch-up (a status that lists my new start was made after it), so
there is no catch-up request and no nonce.

The model check finds the failure in seven steps when that line is planted out:
`Acknowledge(0), Acknowledge(1), Restart(1, Wiped), Ask(1, 2), Ask(1, 3), Ask(1, 4), Acknowledge(2)`.

## A new group with two machines dead

An empty replica cannot tell "new" from "wiped", and catch-up needs three caught-up peers or all four.
With two machines dead, a new group would never start.

| Option | Flaw |
|---|---|
| A "create" flag from the client | A retry, or a late duplicate, reaches a node that has since been wiped. |
| Create is sent once and never retried | A lost packet loses the group, and the network may still delay it. |
| Trust a recent creation time | Safety would rest on clocks. |
| The creator collects start IDs first, and sends the list | None found. One round trip for each node, shared by all 300 groups. |

The simulation sends the founding list again and again for the whole run, to wiped nodes too.

Without consensus, two replicas could also accept two different roots for one group. Naming the group
by the hash of its root removes the question.

## Things that I changed my mind on

- **Invalid entries from a peer.** My first version left the bad record out and logged the entry,
  since all replicas would leave it out alike. That acknowledges something that is not held, and with
  two builds that disagree it would lose records silently. Now the replica stops serving the group.
- **Leaving the built-in library out of the root**, to save 570 KB a circuit. An upgrade that changed
  the built-in rules would then have made every old log unreadable. The text now always goes, compressed.
- **Two rounds to read the best** (ask, then write the winner back). Each replica already gets what it
  holds saved, so it just delays its answer until then. One round.

## What it costs

A group in which all agree is silent but for 20 small messages every two minutes. A peer that differs
is asked again after 40 ms, doubling to 4 s. A duplicate batch causes no peer message and no write.
Both are tests. In a real job on five nodes (multiplier_n400, 25 s) the log held 9.2 MB for 101,627
diffs, with the circuit, the proofs and the selections: 91 bytes a diff.
