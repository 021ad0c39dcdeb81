# Joining fans

## The problem

A Fourier transform in which each qubit reaches r others has 2r cx a row. It needs about r + 1: each
wire holds its own value plus that of the current row's qubit, and one cx from the sum of two rows'
qubits moves it on to the next row. Walks stopped at 1.4 to 1.6 cx a phase ([swaps](swaps.md) has the
survey of all families).

## Options

1. **Anneal the cx skeleton alone**, with rotations as parities that must appear somewhere. It is the
   most general, but its history would be as long as a free walk's, and each move would cost many
   steps. It needs a prover from the two end points alone. Not built.
2. **Recognise a whole ladder and rebuild it.** One huge rewrite, and a special case. Not built.
3. **Eliminate a common sum, two rows at a time** (chosen). If wire a is added to m wires and wire b
   to each of them next, add a to b, fan out b, and undo: m + 2 for 2m. It is one listed rule, used m
   times, after sorting the gates on both wires. Each join is a small diff with a gain of its own,
   refused like any other if it closes a cycle or breaks a coupling. That gives r + 3 a row, and walks
   with reuse take the last two.

## What went wrong first

The first version left `qft_2048` at r + 4, and whether walks could improve it depended on luck.
Rotations between the two cx of a link were pushed forward one row at a time. They piled up on each
wire, and came to rest between `cx` and `h; cx`, where walks would have made one cx of two. Now a
wire's rotations are merged and gathered before its first link.

| Search alone, 6 s | cx in | Without | First version | Rotations gathered |
|---|---:|---:|---:|---:|
| fourier, 100,000 gates | 39,023 | 30,084 | 25,119 | 24,783 |
| qft_2048 | 48,996 | 34,230 | 32,010 | 26,563 |
| qftadd_512 | 37,420 | 27,053 | 22,349 | 21,765 |

The least number of links hardly matters: 3, 4 and 6 gave 24,716, 24,783 and 24,847 on fourier. It is 4.

The gain lasts under a long search: 8,000 gates for 50 s gave 2,005 without and 1,861 with. Proofs
take about 40 bytes for each cx removed. Depth rises, since a row's cx all leave from one wire and
rows no longer overlap: 7,064 to 11,138 on one circuit.

## Elsewhere

With and without both this and [swaps](swaps.md), at 15 million tries, one seed each. I read the
differences as noise.

| Circuit | Without | With |
|---|---:|---:|
| adder_2048 | 22,518 | 20,990 |
| gf2^32_mult | 5,161 | 5,148 |
| hwb8 | 3,912 | 3,895 |
| arithmetic | 28,581 | 28,237 |
| lookup | 37,856 | 37,908 |
| pauli | 16,066 | 16,228 |
| mixed, non-repeating | 33,250 | 32,749 |

A batch (`generate --circuits 30 --gates 1500k --seed 11`, 60 s, 4 threads) went from 709,921 to
473,321 without and 419,837 with. Both runs left some circuits almost unsearched, so that is rough.

## The last two cx of a row

At `fccb614`, qft_2048 stayed at r + 2 for every seed, where the release had reached r + 1. I did not bisect: the release's
result showed that it had been luck. The step needs a quarter turn on a wire while that holds its own value, r rows
earlier, so a walk finds it only if the gathered rotations happen to leave one.

| Option | |
|---|---|
| Carry a quarter turn back afterwards, as a gadget | About 3r² steps a row. Not built. |
| Join the fans from last to first | Would undo the gathering. Not built. |
| **Leave a quarter turn behind when rotations are gathered** | Free. Two new rules then *tuck* three cx into one. |

That alone did nothing for inverse transforms. A ladder can be joined with its hubs before their `h` or after it, the
pass took whichever it met first, and only the second can be tucked. So rows after an `h` now go first, if the next hub has
the shape for a tuck, and two links are then enough. The search alone, 2 or 3 s, cx left:

| | Before | Tucks | Rows after `h` first | Two links, and only with that shape |
|---|---:|---:|---:|---:|
| qft_2048 | 28,591 | 26,547 | 26,549 | 26,548 |
| qftadd_512 | 21,767 | 21,258 | 20,245 | 20,245 |
| fourier, 100,000 gates | 26,447 | 25,746 | 24,344 | 22,945 |

## Full transforms were never tried

Every transform above has a short reach. The promise check happened to use a full one on 300 qubits, and 20 s removed nothing. Two faults hid each other.

- The first fan also gathered the rotations of all its columns: 156,000 gates, where a rewrite may have 16,384. It was proved, refused, and tried again
  from the next row, until what was left was small. Columns that long are now gathered one at a time, beforehand.
- To see whether a column was in order, each of its gadgets looked back along its hub. That is n⁴ in all, and took a second a row in an inverse
  transform. The answers are now remembered until the tile changes.

| One thread, 20 s | cx in | Before | After | Reached after |
|---|---:|---:|---:|---:|
| 100 qubits | 9,900 | 5,050 | 5,050 | 1 s |
| 200 | 39,800 | 20,474 | 20,100 | 3 s |
| 300 | 89,700 | 89,700 | 45,150 | 7 s |
| 300, inverse | 89,700 | 89,700 | 45,152 | 11 s |
| 450 | 202,050 | 202,050 | 202,050 | 101,478 after 30 s of a longer run |

Joining a row of m links still takes m²/2 exchanges on its second hub, so the proof is cubic in the qubits. I saw no way round that with small rules.

## Left out, on paper only

- **Batches of Toffolis**, as in GF(2) multipliers. Each needs four parities of its own, and every
  regular schedule that I tried wastes a fifth cx, which is where walks already are. Moving the
  control-control phases of G rows together and joining their fans gives 4.5 + 1/G, for about G times
  the steps: under 10% of those blocks, and about 1% of a batch. Going lower takes Karatsuba's
  identity, which is a different circuit for one function. (This was wrong: see [stacks](stacks.md).)
- **The dual fan**, one control onto the same two targets. In a table of density d, two columns share
  d x d of the rows and differ in more, so it loses over any long stretch.
- Fans stop at any stray gate inside a controlled phase, so a non-repeating transform gains little.

## Adders under two controls

A quarter of `shor_rsa_n34` is doubly controlled phases, at eight cx for each target. Walks brought them to four, but in another order for
each target, so no rows were left to join. A stage now spells them all as one *tour*, between the ladders and the other fans. Its first version found
ten in 24,000 cx: each had an unmerged rotation on the parity of its controls. That now stays behind as a gadget, and phase folding runs again.

A column's rotations were gathered just before its ladder, where they kept an adder's last row from being joined to it. They now go
before the column's first gadget. The search alone, single runs:

| | Before | Tours | And gathered from the first gadget |
|---|---:|---:|---:|
| An eighth of `shor_rsa_n34`, cx left after 1 s | 16,327 | 12,739 | |
| after 4 s | 12,198 | 11,983 | |
| fourier, 20,000 gates, cx that fans remove | 2,568 | 2,568 | 2,739 |

The whole circuit, 30 s on a quiet machine, went from 94,516, 94,207 and 94,445 to 94,009, 93,328 and 91,956. I had expected a tenth. About half of the
tours' last rows are still not joined, and I did not find why.
