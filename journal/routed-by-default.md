# Which circuits stay on their own qubit pairs

**Problem.** With no option, a routed circuit came back with its swaps carried away and gates on pairs that the device lacks. It
verified, the summary showed a large cut, and it could not run. A user's file on hardware qubits showed it. A batch mixes routed and
unrouted circuits, so one flag for the whole batch cannot be right either.

| Option | Routed circuits | Unrouted circuits |
|---|---|---|
| Any pair unless told (as released) | All broken | Best |
| Always the input's own pairs | All right | Most stages of the first pass make new pairs, so most of the gain is lost |
| Own pairs only for hardware qubits (`$3`) | Misses all OpenQASM 2 | Best |
| Look for swaps | Misses those that a router merged into other gates, and layouts that needed none | Fourier transforms end in swaps |
| **Hardware qubits, or at most four neighbours and no triangle** | All 56 tried | None of the 35 public arithmetic circuits; 0.7% of a generated night's unrouted `cx`, all lattice models |

The last one is `--coupling auto`. Its two errors are unequal: keeping a chain on its pairs costs some gain and the summary names it,
while freeing a routed circuit breaks it. What it still misses is a device with triangles or more neighbours, in a file without hardware
qubits. The Python passes know more, and use it: a Qiskit layout, or pytket's node registers.

That cost is not always small. Three of 39 public circuits have only such pairs and lost much: at 60 s `surface_d11` ends at 9,680 against
3,063, `dtc_n100` at 19,800 against 15,260, and `h6_lowrank_n12` at 4,303 against 2,518. Those are the medians of three runs of the release and of `e1085a4`.
[Another entry](parity-checks.md) says what was won back on the pairs.

The choice is made once, by the client that reads the file, and is stored in the circuit's root as any coupling map is. So no format
changed, and `fetch` reports it from the root. `verify` still requires no pairs by default, so that earlier results verify.

## What the summary claims

21 `rzz` lower to 42 `cx`, of which 37 were left, and the summary said "11.9% fewer". It now gives all three counts whenever lowering
changes the count, and no percentage if the file's own count rose. A Toffoli has no two-qubit count to compare with, so a file with
wider gates is never said to have risen.

A rule's steps removed 13 times what the run did on a Fourier transform (3,504 against 266), since proofs add gates in order to remove them
again. Listing uphill rules too would make the sum right and the table useless. The net gain is now shared among the rules in proportion.
