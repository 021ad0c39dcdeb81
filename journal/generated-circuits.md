# Generated circuits

Targets are judged on circuits that nobody tuned for, so the generator has to avoid two ways of being
unlike compiler output: random gates, from which little can be removed, and one kernel repeated, from
which reuse removes everything at once.

A circuit is a run of real kernels (adders, look-ups, excitations, Fourier transforms) of random
widths and constants, lowered with the reader's own definitions, and then sorted by layer so that
neighbouring lines are unrelated.

Cut in `cx` on 50,000 gates at 10 million tries, with the search as it was when the generator landed:

| Family | `balanced` | `non-repeating` |
|---|---:|---:|
| fourier | 16% | 14% |
| arithmetic | 23% | 20% |
| lookup | 25% | 19% |
| mixed | 30% | 19% |
| pauli | 62% | 48% |
| routed | 62% | 59% |

So gains are uneven, which the scheduler needs. The routed figure is without `--coupling`: most of it
comes from undoing swaps, which a real user could not accept.

Random kernels still repeat at the scale of a window, because a Toffoli is the same 15 gates
everywhere. The non-repeating shape varies the Toffoli's spelling and drops a stray gate after a
quarter of all `cx`. Measured by hashing each gate's past to depth 12, under 20% of the gates of a
balanced arithmetic circuit are new, and over 90% of a non-repeating one; a test holds both.

**A mistake.** In 7be5473 each block overlapped the one before it, to make seams. That chained all
blocks into one path, and even the wide shape was deep. It showed when a test asked for the deep shape
to be 20 times deeper than the wide one. Since 836d928 the blocks of one sweep are disjoint, and seams
come from the next sweep's different widths. Figures taken on circuits generated between those two
commits are not comparable with later ones.
