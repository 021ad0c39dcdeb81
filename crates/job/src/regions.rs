//! A large circuit with many workers is cut into *regions*, and cut anew in *rounds*.
//!
//! A region is an ordinary circuit, with its own replicas and steward. A round is one note in the
//! catalogue. It lists regions that, one after another, equal the input, and says which selections of
//! its parent's regions they were cut from. Rounds only accumulate and each region's best only
//! improves, so the circuit's best, which is the least sum over any round, never gets worse.

mod best;
mod coordinator;
mod errands;
mod feed;
mod finale;
mod gather;
mod home;
mod late;
mod mend;
mod plan;
mod recut;
mod rescue;
mod round;
mod service;
mod sources;
mod spare;
mod weighing;

pub(crate) use best::{Atlas, Lineage};
pub use best::{BestReader, CircuitBest, Freshness, UNSEARCHED_JOB, provable_rounds};
#[cfg(test)]
pub(crate) use coordinator::{Coordinator, Errand, Report};
pub(crate) use errands::{Shortage, Site, WAITS, coordinate, fetch_root, insist};
pub(crate) use feed::{Course, JobFeed};
pub(crate) use finale::{End, Ender, Finale};
pub(crate) use home::{pack_home, rejoin};
pub(crate) use plan::{Demand, Plan};
pub(crate) use recut::{Base, Outcome, Recut, Seams};
pub(crate) use rescue::{ROLL_CALL_GAP, is_out_of_reach};
pub use round::{Round, Rounds, is_region};
pub(crate) use round::{RoundId, Span};
pub(crate) use service::RegionService;
pub(crate) use sources::Sources;
pub use spare::SPARE_SUFFIX;
pub(crate) use spare::{NewSpare, warn_of_no_spare};
pub(crate) use weighing::drain;
