//! Extraction: choosing a cheap, compatible and acyclic set of saved diffs, and cutting its graph
//! into tiles for workers. Nothing here reads a clock or does I/O.
//!
//! | module | job |
//! |---|---|
//! | `pool` | recent diffs, and who holds each gate; old diffs are frozen, forgotten or shelved |
//! | `best` | the graph of the chosen diffs, changed one exchange at a time |
//! | `exchange` | one diff with its unchosen ancestors, against what it would evict |
//! | `ration` | a bound on the work for exchanges that lose |
//! | `component`, `solve` | the best choice among diffs that conflict with each other |
//! | `tangle`, `elimination` | the exact choice among any number of them, if their conflicts are narrow |
//! | `depth` | the bound on depth, for selections and for tiles |
//! | `changes` | the record of exchanges, written out as selections |
//! | `sweep` | tiles and their leases |
//! | `partition` | the regions of a circuit that is too large for one extractor |

mod allowance;
mod best;
mod changes;
mod component;
mod depth;
mod elimination;
mod exchange;
mod extractor;
mod partition;
mod pool;
mod ration;
mod set;
mod solve;
mod stats;
mod sweep;
mod tangle;

pub use extractor::Extractor;
pub use partition::{cut_edges, partition, plan_chain, plan_cut, split};
pub use pool::Archive;
pub use stats::Stats;
pub use sweep::LeaseId;
