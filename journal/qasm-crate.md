# OpenQASM in its own crate

**The problem.** Most of `circuit` was its reader and writer, and the rest depended on them: a gate set held parsed definitions, angles had a `FromStr` and a version of the language, and
maps, directions and syndromes looked into a file's frame. Following each path through `lib.rs`, 61 of its files were one circle of imports.

| Where the lowering of standard gates goes | |
|---|---|
| An opaque `Arc<dyn Any>` in the gate set | No caller changes, but the dependency is only hidden. Not built. |
| Plain lists of gates in the gate set | Flattened definitions could meet the limits on angles elsewhere, and proofs name the lowered input. Not built. |
| **`Basis`: a gate set with its routes, in `qasm`** | Chosen. It dereferences to the gate set, so only what reads or writes a file names it. |

Most circles inside came from a type that shared its file with what builds it, such as `Definition` with its text, `Template` with lowering, and `Reader` with its entry points. `qasm` now has none.
`circuit` has one of three files: the trait `Gates` names `SlicedCircuit` and `DenseWires`, which use it. The cost is that `real`, `fence`, `Slice` and `Meter` are public.

**Speed.** The small accessors of exact numbers are marked for inlining. User seconds of the example `read_write` on one core of a busy machine, alternating, with no link-time optimisation:

| | Before | After |
|---|---|---|
| 2 million generated gates | 0.97, 1.24, 0.73, 0.86 | 1.30, 1.13, 0.74, 0.74 |
| 150,000 `u3` with distinct decimals, and as many `cx` | 4.88, 4.56, 5.24, 5.84 | 4.42, 4.79, 4.97, 5.30 |

That shows no change, but would hide one of a tenth.
