# Reuse: two indexes, shapes without angles, and the order of discovery

**Problem.** Real circuits repeat, and the prototype spent most of its time scanning for each win. Two questions need an
index each: where does this new win fit, and which of 30,000 known wins fit this new tile?

- `sites.rs` files each two-qubit gate of the tile under the gates that follow it. My first key was a run of six gates on
  one wire. On hwb12, where every Toffoli looks alike, 35% of the time then went on testing false anchors. Entries now
  carry all four arms of the gate in 16 bytes, which rules most of them out without a look at the graph. Patterns too thin
  for a key fell back to a scan, which took 13% on a circuit that does not repeat; they now wait for the next sweep.
- `index.rs` is a trie of shapes, walked breadth first from each shape's innermost gate. It is swept over a tile when the
  tile is opened, and again when walks have had ten times what the last sweep wasted.

**Angles.** A shape keeps an angle only if it is a multiple of a quarter turn. Where the other angles differ, the steps are
replayed exactly, and the outcome is cached. I had planned to derive linear conditions on the angles; replay needs no
algebra and cannot be wrong. The table in `search-ablations.md` has what each part is worth.

## The luck of the first wins

On a periodic circuit the same settings give very different results: adder_2048 ends at about 21,000 or at about 26,600 cx,
and multiplier_n400 ranged from 97,000 to 125,000 at 10 s. A win that overlaps itself can stand at only every second or
third site, so the period grows, and the first few wins decide what can follow. I tried three ways of choosing them with
more care. Eight large circuits, 8 to 10 s each, total cx; runs of one setting differ by about 8,000:

| | without | with | code |
|---|---:|---:|---|
| walk longer on a window that occurs m times: by m^0.4 | 462,733; 431,394 | 457,077; 436,486 | `8518051` |
| the same, by m, with such windows drawn m times less often | about 455,000 | 465,249 to 491,147 | `70bdfb4` |
| hold wins for up to 200 walks, then place the best by total gain | 462,733; 431,394 | 469,687 to 477,864; 433,357 to 457,264 | `8518051` |
| anneal what a frequent win makes, and fold that in | 383,371 | 382,688 to 389,266 | `1da4b18` |

None beat placing each win at once, and all are gone. I had been sure that the second row would pay. Long walks make large
wins, and those pack badly and leave irregular seams. What did help was letting walks grow quickly once short ones stall
(`effort.md`), while the circuit still repeats.

## Order

Known wins were first placed by gain. Later wins are found on what earlier ones left, though, so I expected the order of
discovery to retrace a search, and the feed and the file of rewrites now keep that order. Within one run I could not tell
the two orders apart (389,266 against 385,643 whole; 159,296 against 160,217 on 16 tiles).

**It does not retrace a search.** A warm start on the very same circuit recovers little of the night before:

| | the night before | cold, about a tenth of its tries | warm, the same tries |
|---|---:|---:|---:|
| arithmetic, 4,000 gates | 765 | 825 | 829 |
| mixed, 6,000 gates | 1,674 | 1,832 | 1,813 |
| hwb8 | 3,952 | 4,453 | 4,433 |
| mixed, 100,000 gates (a fifth) | 27,180 | 28,762 | 28,331 |

Largest first, newest first, one rising pass before any older rewrite, exact angles only, and keeping the rewrites that
remove no cx each moved this by 3% at most, and looking farther around new gates made it worse. My reading, not proved: a
small early win fits places where the first night never put it, and one such placement spoils every large win that
overlaps it, and then theirs. Retracing would need the file to record where each rewrite went, and not only what it was.

Threads that share a memory announce each win that fits twice or more, and a thread takes the news before it places its own
win. Of two wins on one shape, all tiles then get the first.

**Still lost.** Tiles cost a periodic circuit something: multiplier_n400 reaches 70,800 cx whole in 60 core-seconds, and
78,000 to 80,000 on eight tiles in 35 to 95. Five seconds whole and then eight tiles reached 71,400, so the loss is in the
first seconds.
