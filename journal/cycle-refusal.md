# Refusing cycles in a graph that is edited in place

**Problem.** Two valid, disjoint diffs can close a cycle, and a placed rewrite need not be convex. The
search and the extractor both edit a graph of up to 20 million gates, 100,000 times a second, and must
refuse exactly the edits that close a cycle. A sort of the whole graph takes about 0.1 s at 2 million gates.

**Options.**

| option | why not, or why |
|---|---|
| Unique ranks, with the affected range reordered (Pearce and Kelly) | Every new gate needs a rank, and an edge on an idle wire spans most of the range. Not built. |
| Labels, with a one-way search from the violated edge | The cheap direction cannot be known in advance. In `a_gate_on_an_idle_wire_moves_alone` one side has 1 gate and the other 10,000. Not built. |
| **Sparse 64-bit labels that may tie, with a two-way ordered search** | Chosen. That test visits fewer than 10 gates. |

Labels start as the gate's layer times 2^32. New gates share the room between their neighbours, so most
edits search nothing. For an edge that is left out of order, a forward and a backward search take turns until
their frontiers pass, and what they saw moves into the gap.

Running out of room needed no second mechanism: the same search goes on until the gap gives each moved gate
room in proportion to the number moved. 50,000 insertions at one spot stay under 50 visits each (a test).

**Only the end state is checked.** My first sketch checked each replacement. That is wrong for extraction:
undoing a diff can close a cycle that the next one opens again, and a chain may pass through a cyclic
state. So an edit is any number of splices and one check, with an undo log.

**The refusal names its cycle.** That turned out to be what extraction needs. A cycle exists exactly while all
its gates are live, so the diffs that make or consume those gates are all that can change the verdict. See
`extraction.md`.

**Cost.** In a profile of `regraft optimize` on a generated circuit of 2 million gates (16 workers, 385,000
diffs), checking and repairing order took about 0.3% of all processor time, and splicing 1.1%.

**Layout.** A traversal reads 32 bytes a gate, kept apart from the 24-byte operation. The extractor numbers
nodes by wire and not by line. On the wide synthetic load that doubled the first lap of tiles (1.9 to 3.8
million gates a second, on a busy machine), and I expected it to last. It did not: once diffs have landed,
their gates sit wherever a place was free, and the rate falls back to 1 to 2 million.
