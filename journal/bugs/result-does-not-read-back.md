# The writer made results that the reader took otherwise

**Found by** testers of the reader, of proofs and of limits.

**How it showed.** `optimize` exited 0, and `verify` refused the result or could not read a file.

| Trigger | Cause | Fix |
|---|---|---|
| `const n = sizeof(a)` | Every constant went to the top | One that needs its place stays there, as a fence |
| A local name that a later constant or register has | No scopes; registers go to the top | Scopes; a second reading with all registers known |
| `bit[2] x` | Any statement that began with it was a fence | The next token decides |
| `ctrl(2) @ c3x` | The result's definition was too wide to recognise | It is recognised by its text |
| Braket, with `p` or `cp` in the library | One name for two gates | Where that matters, the result defines `p` or `cp` |
| Braket, with no `cx` in the library | The fence said `cx` | It says `cnot` |
| An angle past a limit after lowering | Only the text was checked | Refused |
| An angle at the limit of bits | Only `verify` halved it, for the phase | A phase has no such limit |
| Over 50 million gates once spelt | Only the lowered input was counted | Refused when the input is read |

Errors also said "line 1" with CR line ends, and `1/2` in a `gate` refused the file; such a gate is a fence.

**Cost.** An input within a factor of about ten of the limit on gates is spelt once more, under a library that needs spelling.

**Tests.** `round_trips.rs`, which found more clashes of names; `names.rs`; `fences.rs`; `the_limit_on_gates_applies_to_the_circuit_as_it_is_spelt`.
