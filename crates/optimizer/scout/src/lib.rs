//! A search that keeps no proof, and so is free of rules and of one-qubit Clifford gates.
//!
//! It sees a circuit as entanglers and rotations about Pauli products. Its one move takes a few
//! entanglers on three wires and draws another path between the same two Pauli frames. Where wires
//! are free, the path may end with them permuted, and the permutation is undone once, at the end.
//! Only the result of a whole [`Trek`] is proved, by a prover that needs just the two circuits.
//!
//! | Part | Modules |
//! |---|---|
//! | Other ways to write a block | `frames`, `products`, `question` |
//! | Finding them where wires are free | `tables`, `renaming` |
//! | Finding them under a coupling | `paths`, `answers` |
//! | The circuit and its moves | `web`, `block`, `shuffle`, `permutation` |
//! | Annealing | `trek`, `interlude` |
//! | Annealing `cx`, `rz` and `rx` on a graph, as a trek's opening | `xor` |
//! | Keeping the parts of a result that have not lost | `sifting` |
//! | Annealing under a coupling, by moves of any reach | `sweep` |
//! | Regions that repeat | `program`, `passage`, `periods`, `synthesis`, `instalments` |

mod answers;
mod block;
mod frames;
mod instalments;
mod interlude;
mod passage;
mod paths;
mod periods;
mod permutation;
mod products;
mod program;
mod question;
mod region;
mod renaming;
mod shuffle;
mod sifting;
mod sweep;
mod synthesis;
mod tables;
mod trek;
mod web;
mod xor;

pub use instalments::Instalments;
pub use periods::Periods;
pub use region::{Neighbours, Part, Region, Stretch};
pub use sifting::sifted;
pub use sweep::Sweeps;
pub use trek::{Course, Permuting, Scout, Trek};
