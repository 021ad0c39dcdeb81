//! A large circuit with many workers is cut into *regions*, and cut anew in *rounds*.
//!
//! A region is an ordinary circuit, with its own replicas and steward. A round is one note in the
//! catalogue. It lists regions that, one after another, equal the input, and says which selections of
//! its parent's regions they were cut from. Rounds only accumulate and each region's best only
//! improves, so the circuit's best, which is the least sum over any round, never gets worse.

mod audit;
mod best;
mod calls;
mod coordinator;
mod driver;
mod feed;
mod finale;
mod gather;
mod home;
mod late;
mod mend;
mod record;
mod recut;
mod rescue;
mod service;
mod site;
mod sources;
mod spare;
mod weighing;

pub use audit::{Audit, Loss};
pub use best::{Atlas, Lineage};
pub use best::{BestReader, CircuitBest, Freshness, UNSEARCHED_JOB, provable_rounds};
pub use coordinator::{Action, Coordinator, Report};
pub use driver::coordinate;
pub use feed::{Course, JobFeed};
pub use finale::{End, Ender, Finale};
pub use home::{pack_home, rejoin};
pub use record::note_costs;
pub use recut::{Base, Outcome, Recut, Seams};
pub use rescue::{ROLL_CALL_GAP, is_out_of_reach, is_stuck};
pub use service::RegionService;
pub use site::{Shortage, Site, Timeouts, fetch_root, insist};
pub use sources::Sources;
pub use spare::SPARE_SUFFIX;
pub use spare::{NewSpare, warn_of_no_spare};
pub use weighing::drain;
