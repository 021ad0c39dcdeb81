# Exact angles

## The problem

Public optimisers have lost `rz(1e-13)`, changed the last digit of a decimal, and halved an angle
after reducing it (`crz(2*pi)` is Z, not nothing). A proof checker needs equality of angles to be
decidable and the same on every machine, since angles are hashed into IDs. The search needs an angle
to be a machine word.

## What was chosen

An angle is a `u64` of 2π/2⁶⁴ units plus an optional shared *rest*: a rational, and rational
multiples of π, of symbols and of opaque formulas. Expressions inside definitions use the same
number type with no modulus, and with parameters as one more kind of symbol. So there is no syntax
tree for expressions: calling a definition is substitution, and printing one is printing numbers.

- **Floats with a tolerance** were never an option: equality is not transitive, and errors add up
  along a proof.
- **40-bit fixed point**, as in the prototype, rounds `pi/2^80` to nothing.
- **Splitting a multiple of π.** The obvious split, nearest whole units plus a remainder, makes the
  rest of π/3 a 64-bit fraction of no use to anyone. Splitting by partial fractions (odd denominator
  plus power of two) gives a rest of small numbers that survives adding quarter turns.

## Shadows

The annealer works on one word for each angle. A map from the rationals to words modulo 2⁶⁴ that
respects all sums does not exist (the rationals are divisible). Multiplying by the 2-adic value of the
coefficient does work for all denominators with up to 28 factors of two, which covers doubles written
in decimal, and leaves 36 random bits. Beyond that, and where π/3 + π/3 + π/3 wraps, the search misses
a cancellation. It cannot cause a wrong result, because wins are replayed on the exact angles.

## Big rationals were too slow

The first version (7be5473) held every coefficient as a `dashu` rational. I expected inline storage to
make that cheap enough. It was not: on 2 million gates with two thirds distinct decimals, the greatest
common divisor and the divisions after it were the largest item of arithmetic in the profile, in
reading, in decoding (which must check lowest terms) and in every halving.

71886ff holds a number as unit · 2ᵃ · 5ᵇ with a 128-bit unit prime to ten, and falls back to a big
rational otherwise. Decimals, their halves and their sums all stay in that form, and none needs a
common divisor. It also made the cache of recent calls smaller; the figures include both changes.

Seconds for 2 million lowered gates, median of three (range in brackets):

| File | Step | Big rationals | Powers of two and five |
|---|---|---:|---:|
| Distinct decimals in `rz` | read | 1.28 (1.19 to 1.53) | 1.06 (0.89 to 1.21) |
| | read with the phase | 2.28 | 1.17 |
| | decode | 0.49 | 0.18 |
| Distinct decimals in `u3` | read | 1.29 | 1.05 |
| | read with the phase | 2.81 | 1.42 |
| | decode | 0.35 | 0.15 |
| Generated circuit | read | 0.30 | 0.38 |

A first single run had shown plain reading twice as fast (1.39 s to 0.67 s), and the commit message
says so. Repeats do not bear that out: the clear gains are in arithmetic and decoding. Plain reading
of distinct decimals takes 0.6 to 1.2 s from run to run, up to 40% of it in the kernel, zeroing
pages for the angles. Reserving the gate list and inlining the expression parser gained nothing that
could be told from noise, and were dropped. A smaller rest is what is left to try.

## Decimals near multiples of π

Qiskit and pytket often write π/4 as `0.7853981633974483`. Read literally, that never cancels against
`t`. The rule (within 10⁻¹⁵ of k·π/(m·2ʲ), k < 4096, m ≤ 15) catches a random double with a chance of
a few in 10¹¹ (by my estimate), and then moves it by a few units in its last place.

The trap is on the way out. `0.3 + 0.4853981633974483` is exact and is not π/4, but its digits would be
read back as π/4, and `verify` would refuse a correct result. I considered padding with zeros (a user's
21-digit π should still be π) and writing a sum of two decimals (each may be caught in turn). The rule
applies to single literals and no whole number is near a simple multiple, so such an angle is written
as a fraction of two whole numbers.

## Sums that pass the limits

The readers limit a numerator or denominator to 32,768 bits, but addition had no limit. `rz(pi/3^12000); rz(pi/5^8000)`
merged into a rewrite that nothing could decode. The text has two more limits that a sum can pass: 10,000 terms, and 1e300.

| Option | |
|---|---|
| Make addition fallible | Every stage adds angles while it plans, and the annealer adds only shadows, so it would still propose the merge. |
| Refuse the step in the checker | A released proof may merge two such angles and take one off again. No record holds that sum, so it must stay valid. |
| **Refuse where records are made** | `Rewrite::new` takes only what reads back. Folding leaves out just the group of steps that made the sum, so the `cx` pair beside it still cancels. |

Folding puts a one-word stand-in for the refused sum. Otherwise a window of a hundred such rotations would add them all, at
quadratic cost, before it was thrown away.

A sum within the limits could still be useless: the lowest common multiple of 1 to 1,000 has 1,438 bits, and a reader that works in floats
took `n/d` for infinity over infinity. Both parts are now scaled by one power of ten, which is still exact.

I also read `check`, `rules` and `diff` for decisions that rest on a sample, a rounding or a short hash, and found none. Shadows pick a cache slot in the
ledger, and the whole angle is then compared. The generator's fingerprints only propose rules, which are then proved. `verify` uses IDs to choose an
edition and to word its errors.
