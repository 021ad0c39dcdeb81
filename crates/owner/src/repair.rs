//! A node keeps a *spare* of each of its groups that has stayed down to three replicas.
//!
//! A group's seats never move. A spare is another group of the same job, with the same input and a
//! copy of the group's saved records. Groups only grow, so any replica may copy at any time and no two
//! need agree: a race costs a second copy. A spare that is dying gets a spare in turn.

mod attendance;
mod care;
mod copy;
mod keeper;

pub use attendance::answer_roll_call;
pub use keeper::keep_spares;
