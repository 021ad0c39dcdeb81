# When a file's own gate is the standard one

## The problem

Exporters define gates that we know already: Qiskit writes `gate ecr`, `gate rzz` and `gate sx`, and our own results
define what the include file lacks. Reading such a gate as the standard one keeps it native in a library that has it, and
lets a result's fences match its input's.

The reader decided that by simulation: it lowered both gates at a few rational points and compared floats to 1e-9. An
outside review wrote an `rz` that adds a polynomial which vanishes at exactly those points. The reader took it for `rz`, and
`verify` accepted a circuit with fidelity 0.54. No polynomial was needed: `a + (a-pi)*1e-20` passed too. A guard that the
constants be multiples of π/64 had looked sufficient, but it was itself evaluated at one point.

## Options

| Option | For | Against |
|---|---|---|
| Always keep the file's definition | No code | `gate ecr` would become `cx` in a library that has `ecr`; a result with a conditioned `sx` would not match its own input; released proofs of such files would fail |
| More or random points | Little code | Still a guess, and `verify` would not be repeatable |
| Compare the text with known spellings | Exact | A list for each exporter and version |
| Use the rule checker (`rules/src/sound.rs`) | Exists, exact | It lies above this crate, and its angles are whole multiples of variables, where definitions halve theirs |
| **Formal sums of e^{ia} over exact angles** | Exact for any angle that we can hold; 150 lines | A second exact simulator |

The last is sound because formally equal sums are equal numbers. It need not be complete: a no keeps the file's own meaning. For
linear angles and dyadic constants it is complete, so every definition that was rightly recognised still is, and lowers to the
same gates. The old limits (3 qubits, 300 calls, constants on π/64) stay for that reason: lifting them would change how a
file lowers, and so break its released proof.

## The rest of the reader, audited

| Place | Uses | Verdict |
|---|---|---|
| The cache of recent calls | A hash, then the text | Exact |
| `Angle::shadow` | A fingerprint | Only search and hashing use it; equality compares the whole angle |
| Size and definedness of a constant | Floats | Can only refuse a file |
| `0.7853981633974483` read as π/4 | Floats, one division and one product | Kept. It defines what a literal means, the same in input and output, and is documented; it never compares two things. |
| `global_phase_radians` | A stand-in value for each symbol | Was printed as if real. Now `null`. |
| `//` ended by a lone carriage return | | We saw a gate where Qiskit saw a comment. Refused where line ends are mixed; a file with only carriage returns reads as before. |
