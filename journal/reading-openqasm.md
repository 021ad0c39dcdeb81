# Reading OpenQASM

## One lowering for each distinct call

Exact arithmetic costs a few hundred nanoseconds an angle, and a file says `rz(pi/4)` a million times.
The reader hashes the text of a call's name and arguments into a table of 1,024 slots, each holding
the call's lowering on numbered qubits. A hit skips lexing, arithmetic and expansion, and shares the
angle's allocation.

Seconds to read 2 million gates, best of three on a busy machine:

| Slots | Generated circuit | Two thirds distinct decimals |
|---:|---:|---:|
| 1 (no cache) | 0.58 | 0.59 |
| 1,024 | 0.19 | 0.68 |

I began with 4,096 slots, compared by text. On distinct decimals that stood out in the profile:
each miss looked far back in the file for the old text, and freed a cold template. Storing the hash
and shrinking the table fixed most of it.

## Fences as ladders

A barrier on 5,000 qubits is one node with 5,000 ports, or it is a ladder of two-wire gates down and
back up. The ladder costs 2n gates, and in return no other crate has a variable number of ports.

The checker must compare the fences of an input and an output, which may be written in another order.
It first asked for a function to compare two fence gates across two frames. Numbering the *sorted
distinct texts* of the statements was simpler: equal frames then give equal numbers, and plain gate
equality is enough. That requires each statement and definition to have one spelling that is a fixed
point of reading and writing. A test damages sample files token by token and demands that of whatever
is accepted; a million rounds found nothing.

## A file's own `gate sx`

A result in the `rz`, `sx`, `x`, `cz` library must define `sx`, because the original `qelib1.inc` lacks
it. Read back naively, that definition is expanded, and the circuit is no longer the proved one.

- Ignoring definitions of standard names is wrong for a user whose `sx` is something else.
- Recognising our own text would miss the definitions that Qiskit writes for `ecr` or `iswap`.
- Chosen: simulate the definition against the standard gate, and treat it as that gate if they agree.
  A simulation cannot see `rz(1e-13)`, so the definition must be short with angles on a grid of π/64.
  The phase between the two is fitted as a linear function of the parameters and checked at other
  points. The same code checks a library's lowering definitions, so nobody writes phases by hand.

## Global phase

Angles modulo 2π lose the sign of Qiskit's `rz`. Inside, `rz(a)` is diag(1, eⁱᵃ), which has period 2π,
and the reader adds up the difference before reducing. The writer needs no phase logic at all: `verify`
reads both files, so the total is input + proof − output. Tracking makes reading 20% to 70% slower, so
only `verify` asks for it.

## Wrong guesses

- I wrote `2^0.5` as `exp(0.5*ln(2))` to avoid `^`. pytket has no `exp`. Square roots are now written
  as such; other fractional powers remain unreadable for pytket, as their inputs were.
- `cswap` is usually lowered to 8 `cx`. Its first `cx` and the Toffoli's first make one `cy`, so 7.
