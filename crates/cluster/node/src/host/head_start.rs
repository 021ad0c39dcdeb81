//! What spares a replica the usual catching up.

use regraft_control::{Duty, Holding};
use regraft_store::protocol::Vector;
use regraft_store::{Seat, Standing};

use super::GroupHandle;
use super::plan::Post;
use super::slots::{Slot, Source, State};

/// Each needs a post that is younger than the node's start, and so can have had no earlier start in it.
#[derive(Clone)]
pub(super) enum HeadStart {
    Founder,
    /// With the survivors.
    Successor(Vec<Seat>),
    /// A recovery raises every generation, and moves nothing. So the replica goes on where the last one in this
    /// process stood, with these entries.
    Own(Standing, Vector),
}

impl HeadStart {
    /// What control allows the holder of a post.
    pub fn ordered(holding: &Holding) -> Option<Self> {
        let Duty::Serve(seat) = holding.duty else {
            return None;
        };
        match holding.seats.get(seat.index())? {
            holder if holder.succeeds => Some(Self::Successor(holding.survivors.clone())),
            holder if holder.generation > 0 || holder.behind_since_ms.is_some() => None,
            _ => Some(Self::Founder),
        }
    }

    /// What `group` leaves to the next replica in its seat.
    pub fn after(group: &GroupHandle) -> Option<Self> {
        // Entries only grow, so those that are read later have all that the standing rests on.
        let standing = Some(group.standing()).filter(|&it| it >= Standing::Stale)?;
        Some(Self::Own(standing, group.holdings().held))
    }
}

impl Slot {
    /// What its replica leaves to the next, if only the generation has risen to that of `post`. Control may count
    /// the holder as behind there, and may then have had another folder in the seat before this start.
    pub(super) fn own_head_start(&self, post: Post, is_behind: bool) -> Option<HeadStart> {
        if is_behind && !matches!(self.source, Source::Orders(_)) {
            return None;
        }
        if let Some(bookmark) = self.bookmark().filter(|it| it.post().0 == post.0) {
            return Some(HeadStart::Own(Standing::CaughtUp, bookmark.held().clone()));
        }
        match &self.state {
            State::Open(group) if group.seat() == post.0 => HeadStart::after(group),
            // It has heard of the post from a peer whose orders came sooner.
            State::Stopped(stoppage) => {
                let bequest = stoppage.bequest.clone();
                bequest.filter(|it| it.0 == post).map(|it| it.1)
            }
            _ => None,
        }
    }
}
