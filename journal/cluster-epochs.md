# Cluster epochs: every election begins one

## The problem

After all disks are restored from a backup, or a minority is forced to go on, there are two histories. A folder from the abandoned one may come back.
It has the right keys and IDs, and perhaps a higher term, so it would win an election and undo confirmed commands. Worse, both histories
reach "term 7, entry 501" with different contents, and Raft takes those for equal.

## Nobody announces a restore

From inside, a whole restore *is* a blackout: the disks hold just what they would have held had the power failed at the backup.

| Option | Flaw |
|---|---|
| A number that an operator raises | Nobody does. Two restores of one backup would also get the same. |
| Inodes, file times or a clock | A snapshot of a volume keeps the first two, and safety must not rest on the third. |
| A random epoch after each blackout | The voters must agree that there was one, and a rolling restore has none. |
| **A random nonce in every term** | None found. A log keeps about 25 bytes for each leader that it has had, for good. |

Only the last was built. openraft lets the term be any ordered type, so it is a number and 64 random bits. An entry's ID is then unique among all
histories, and nothing has to notice the restore. The first leader after it has begun an epoch that the other history never had.

## The rule

Raft puts an entry that its own leader committed in every log that ends with it or later. So **two logs are foreign to each other if one ends
at or after the other's committed entry, and lacks it.** If both have committed anything since they parted, this holds one way or the other.
Another cluster differs at entry 0, so there is no separate ID for a cluster.

The obvious rule is "they differ at a committed index". That would refuse an honest follower with a stale tail. Nor will any committed entry do:
one that a later leader committed can be missing from a log that ends after it.

- The gate treats a foreign report as silence, and writes nothing until it has heard enough of its own history.
- A voter compares histories before it first answers a leader or a candidate.
- A folder that is only a prefix, such as the backup itself, is an old disk, and catches up.
- Other nodes' folders hold no log. They can keep a `Stamp`, the ID of the entry that they acted on, and ask the leader whether it `recognises` it.

`recover` takes the latest log in reach, and adds one entry, committed by decree, in a new epoch: the voters are now the survivors. It is refused while
the gate could be passed. `found` makes entry 0, and only if every founder answers that its disk is empty.

## What the simulation found

On one seed in 700, a foreign folder was written to. A peer had looked at the folder that was there before, and its announcement of a start arrived after the swap.
An announcement now names the process that it is for.

On others, a foreign node showed its own state to a local read. That was my check being wrong: a node that is cut off cannot tell
that its folder is foreign, and must serve its last state. It shows nothing until it has asked its peers once, and nothing once they have outweighed it.

## Limits

- If the majority that `recover` gave up is still running, there are two clusters. They never mix.
- A folder of the later history that is present when the restored ones start wins, unless [the starts since the backup](running-apart.md) give it away. One that
  arrives during their first election may win or be refused, and may then undo the first commands. Restore all voters, or wipe the rest.
- If every founder is wiped, `found` cannot know of voters elsewhere. The two clusters refuse each other. [Founding](founding.md) has what nodes do against that.
