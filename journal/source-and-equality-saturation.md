# What we took from port diffs and from equality saturation

## The problem

Hundreds of workers must rewrite one graph at once, with no lock and no leader, and the result must
be provably equal to the input. Two bodies of work address parts of that.

## Port diffs

The data model is Luca Mondada's (the `portdiff` library, chapter 5 of his thesis, and
`hugr-persistent`): a diff deletes vertices and glues in a replacement, its parents own what it
deletes, and a set of diffs is compatible when no vertex is deleted twice. That work runs in one
process, with two rules and under 500 gates, extracts by MaxSAT, and lists distribution as future
work. No code is shared. What we changed, and why:

| There | Here | Why |
|---|---|---|
| Every rule application is a stored diff | Walks are private; only trimmed wins are stored | A free walk makes about 46,000 steps for each cx that it removes. The thesis's own bound on the store is doubly exponential in depth. |
| A diff holds its replacement | A diff names a position-free *rewrite* | In 8 of 10 large circuits each 40-gate neighbourhood occurs 20 to 550 times. The proof is stored and checked once. |
| Identity by allocation | Identity by content hash | Forty workers that find one rewrite make one diff, and the store becomes a grow-only set that needs no consensus. |
| Compatible means no overlap | No overlap *and* no cycle | Two disjoint valid diffs can close a cycle. Each step keeps the value of the tensor network whatever its shape, so one cycle check at the end is enough, and a diff is checked from its parents alone. |
| An emptied wire vanishes | It leaves a placeholder | Otherwise a match across the gap depends on a diff that is not its parent. |
| MaxSAT over the whole store | Incremental extraction, exact only in small conflicts | An exact solver took 0.15 s for 200 candidates and did not finish 1,000 in 5 s. We have millions. |

## Equality saturation

We keep three ideas: nothing is destroyed, equal work is shared, and choosing a result is a separate
step. The rest does not carry over. An e-graph's power is congruence: one class stands for many terms
in every context. A gate has several outputs, each used exactly once, so two alternatives exclude each
other, and extraction cannot be greedy. Saturation is out of reach too, since commutation alone has
exponentially many results.

What is left of it is *merge candidates*: unchosen diffs travel with a tile, so that a neighbour can
turn a loser into a winner. Their measured worth is in the journal entry on the tile search.

## One simplification that we did not expect

We expected steps to need a convexity check in the checker. They do not: the tensor argument above
covers intermediate states with cycles. The checker only walks a pattern from one anchor gate, which
makes a step two small integers and the checker small.
