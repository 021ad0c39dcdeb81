# Proving rules at load

**Problem.** Every promise rests on the rules being true for all angles, and a user's library is
input like any other. The prototype compared floating-point fingerprints. That cannot see a rule
that is off by pi/2^40, and a rule can be off by far less than its constants suggest:
`rz(e); h; rz(e); h` against its mirror image differs by about e^2. The Qiskit pass also needs each
rule's exact global phase, and the built-in library has to load in well under half a second.

**Options.**

| Option | Verdict |
|---|---|
| `f64` matrices at random angles | Blind below about 2^-45, and second-order errors start at constants of 2^-23. Not built. |
| Evaluation in a prime field at hashed points | Needs 2^64-th roots of unity, so 128-bit arithmetic; it is probabilistic; and the phase comes back as a discrete logarithm. Kept only as the generator's fingerprint, over a 30-bit prime, where a miss is harmless. |
| Exact sparse sums of `n·exp(i(c + k·v))` | Decides the question, and the phase falls out as the one term left. Chosen. |

I expected the exact check to be too slow for every start, and planned to skip it for the built-in
libraries. It is not: pushing a basis state through the left side and back through the right keeps
only a few terms alive, because rules hold few `h`. Parsing, proving, printing and hashing the first
7,106 rules took 25 ms, and 40,630 took 190 ms. So there is one load path and no trusted library.

**Phase convention.** Angles are kept modulo 2*pi, and the textbook `rz` has period 4*pi, so with it
a rule's phase is not a function of the stored angles. With `rz(a) = diag(1, exp(ia))` it is a
constant plus whole multiples of the variables, and a proof's phases simply add.

**What it costs.** Constants in rules must be dyadic multiples of pi. `rz(pi/3)` in a rule is refused
with a message; circuits may hold any angle, since variables bind it. Terms can double at each `h`,
so a state is capped at 16,384 terms; sixteen `h` on each side with unrelated constants between them
pass the cap, and no generated or imported rule does.

**Cross-check.** `tests/soundness.rs` compares verdicts and phases with the floating-point simulator,
which shares no code with the check, on all built-in rules and on damaged copies of generated ones.

**Later.** The learned libraries have longer rules. After packing a term's multiples into one
integer and giving `sx` a single split in place of two `h`, they load in 41 ms (8,081 rules for `cx`)
and 76 ms (7,763 for `cz`) of CPU time.
