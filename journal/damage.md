# Damage costs its own frame

## The problem

A start cut the log at its first bad frame. With one flipped bit on each of three holders, in different frames, 300 saved
diffs vanished although every one of them was whole on two disks. Nothing read a log between starts, so damage piled up.
A running node that met a bad frame exited, with all its groups.

A second way to lose a log needed no fault. A worker beside a replica hands it records that were never encoded. One with an
angle over the bit limit was checked, logged and acknowledged, and could then be decoded by nobody.

## Keeping later frames

Entries stand after all that they need, and a status is a vector of prefixes. So a log with a hole cannot say what it holds.

| Option | Verdict |
|---|---|
| Statuses and fetches carry sets with holes | Every rule of the roster and the model would change, for a rare case. |
| Fetch the lost frame and write it in place | The scan cannot know what the bad bytes were, or how many frames. |
| Write a new log and rename it | Needs the gap filled first, and so a second kind of fetch. |
| **Leave later entries stranded on disk; append them again when the gap is filled** | Chosen. The format and the messages stay, but for one flag. It can double the log. |

I first thought that stranded entries had to be sent to peers. They need not be. Take the earliest entry that some replica
lacks: whoever has it whole gets its predecessors by ordinary fetches, and then it is no longer stranded.

What did need a rule was catching up. With logs cut short at entries 9, 19 and 29, all five copy 29 from each other and call
themselves ready, just before the other 270 are freed. So a status says whether entries are stranded, and such a peer counts
as copied only when it holds all that the copier does. Then nothing that the copier has can free more. Waiting for the flag to
clear would have been simpler, and would wait for ever: a power loss leaves holes in the unsynced tail that nobody can fill.

If nobody has the lost entry, the stranded ones are taken apart, and each record that passes its check enters anew. That is
what keeps a lone node's later notes, and it is how a log with an unreadable record opens: an entry that cannot be replayed is
treated as a bad frame. The unreadable rewrite itself is given up. A decoder without the limit could read it, but no result
with that angle could be read by `verify`.

## Correcting a bit

CRC-32 is linear, so one pass over a frame's bits finds the bit that explains a mismatch. The danger is worse damage that looks
like one bit: the chance is 8n in 2^32 for n bytes, which is 1 in 500 for a megabyte, and torn frames are common. So:

| Frame | Rule |
|---|---|
| Up to 11 KiB, where the code's distance is four | Corrected if it then decodes, also while running |
| Up to 2 MiB | Corrected only at a start. Its records are checked again, and the flip is taken back if the replay fails. Notes have no check, so their frames are left. |
| Larger | Left |

## Repair while running

A replica that meets other damage is closed and opened under a new start ID, and catches up as after any start. That reuses the
one path that the model check covers. Its price is that the replica is away meanwhile, which is why small frames are corrected
in place. The scrub drops the pages that it is about to read from the page cache, or it would check memory and not the disk.

## The `owner` file

It had one line and no checksum, and `node0` is one bit from `node1`. The line now stands twice. A file that is not two equal
lines is written again, which is safe because a replica trusts no disk. An old, single line is believed if it names a member of
this cluster or a plainly different cluster; one flip that turns one member's name into another's still stops that first start.

## Tests

The four stories in `crates/sim/tests/scenarios/damage.rs` that do not need the scrub all failed on `b029919`. The simulation
has two new faults: garbage or zeros over a stretch of a log, and one flipped bit in every log at once, which does not count as
a lost disk.
