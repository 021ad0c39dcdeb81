//! What is added to Raft, as pure functions. The model check runs them as they stand.

mod apart;
mod gate;
mod history;
mod ids;
mod intact;
mod members;
mod starts;
mod survey;
mod tally;

pub use gate::{Gate, Pass, Step};
pub use history::History;
pub use ids::{Epoch, LogId, NodeId, Term, Vote};
pub use members::{Members, Membership, voter_count};
pub use starts::{Origin, Start, Starts};
pub use survey::{Obstacle, Report, Standing, Survey};
pub use tally::{Tally, Verdict};
