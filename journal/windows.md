# Windows that are not convex

**Problem.** The annealer walks a few hundred gates at a time. The plan was convex windows, dense in few qubits, as the
prototype had. Before writing any, I turned the large circuits back into Toffoli gates and read them. They are nests: an
adder computes 80 carries and then uncomputes them in reverse. The cheap form of a Toffoli pair needs both halves in one
window, and the convex hull of the outermost pair is the whole adder. On their control wires, though, the two are
neighbours.

**Choice.** A window grows along wires from one gate, nearest first, and ignores convexity. Each unbroken stretch of a
qubit is a wire of its own. Where a path leaves the window and comes back, a fence orders its two ends. Paths are found by
a bounded flood, and along each qubit. A missed path costs only a win, because placing it refuses the cycle.

The first version (`70bdfb4`) took adder_2048 to between 20,500 and 35,000 cx in 10 to 40 s, by luck of the first wins,
where the prototype's convex windows reached 37,254 in 240 s. I did not build a fair convex rival. Skipping every window
that needed a fence gave a cut of 5.7% against 34%, which says only that nearly all windows that follow wires are not
convex.

## What went wrong

- **Large windows gained nothing** (9.8% against 41% on eight circuits of 6,000 gates). I first blamed the temperature.
  Sets of wires were 64-bit words, so wires past the 64th had no fences, and the wins were presumably refused. With 128
  wires, growth that stops adding wires there, and fences left out when two others imply them, windows of 2,000 gates are
  level with the rest.
- **A fixed flood is too short for small windows.** At four visits a gate, up to 17% of the wins of 100-gate windows were
  refused, and under 7% at 400 gates. The flood now gets a share of the walk's tries.
- Fences number up to a quarter of the gates. Counting a gate as nearer when it closes a hole gave 11,633 cx against
  11,655: noise, but it does no harm.

## Width

I expected narrow windows to matter. They do not. With a penalty of 0, 3 and 8 gates of distance for a new qubit, eight
large circuits ended at 463,211, 461,539 and 466,750 cx, and the mean cut was 35.0%, 33.9% and 32.9%. The annealer's cost
goes with gates and not with qubits. The penalty is one of the dials of `effort.md`, and settles between 0 and 2.

## Where the next window goes

Eight generated circuits of 100,000 gates, 8 s each, or of 6,000 gates, 10 s each:

| | without | with |
|---|---:|---:|
| on what the last win made (100,000 gates) | 252,866 | 246,217 |
| at the least worn of 4 gates (6,000 gates) | 13,176 | 12,935 |
| at the least worn of 16, against 4 | 12,840 | 13,024 |

Wear, the number of windows that a gate has been in, is all that is kept of "remember failed windows". A table of failed
shapes was not built: growth is random, so the same window seldom comes twice, and a shape that occurs 500 times deserves
500 times the tries, which drawing gates at random already gives it.
