//! Seats that move from one node to another.
//!
//! ```text
//! control     raises the seat's generation, and names the new node
//! new holder  Replica::open with that generation and a start ID that the group has not seen
//! others      Replica::reseat, at any time, in any order; they then send to the new node
//! control     counts the seat as whole once that replica is ready and not stale
//! old holder  stops with Stop::Replaced when it hears; FormerLog merges its log, which may then go
//! ```
//!
//! Until it is counted, a moved seat is one of the two disks that a group may lose. So move a seat
//! only while three others are caught up. With three new disks at once, none of them catches up
//! until control makes a successor: only control knows of the former holders, which may have the last copy.
//!
//! A group that has lost its majority goes on as its own *successor*, under the same ID. Control raises
//! every generation at once and names the survivors, and each holder copies from those alone:
//!
//! ```text
//! seat        0    1    2    3    4
//! before      a0   b0   c0   d0   e0     c, d and e are gone
//! successor   a1   b1   x1   y1   z1     Replica::succeed(&[0, 1]) on all five
//! later       c, d or e returns, and merges its log as any former holder does
//! ```

use super::{Replica, Stop};
use crate::log::Event;
use crate::vector::Vector;
use crate::{Adoption, Generations, Machines, Refusal, Response, Seat, Standing, Token};

impl Replica {
    /// Says who holds the seats, by any word of control. The replica stops if its own seat has moved.
    pub fn reseat(&mut self, generations: Generations, machines: Machines) {
        self.relocate(machines);
        self.roster.learn(&generations);
        self.attempt(|replica| replica.keep_seat());
    }

    /// Says that it has been told all that a read of control gave which **began after this start**.
    pub fn confirm_seats(&mut self) {
        self.roster.confirm_seats(&self.roster.generations());
        self.announce();
    }

    /// Lets the replica catch up from the `survivors` alone. Call it before the first sync, and only if
    /// **no earlier start has had this seat in this generation**.
    pub fn succeed(&mut self, survivors: &[Seat]) {
        self.roster.succeed(survivors);
    }

    /// How far this start has got.
    pub fn standing(&self) -> Standing {
        self.roster.standing()
    }

    /// Lets the replica go on as the last one did, which had this `standing` and had `held` these entries. Call it
    /// before the first sync, and only if **no other start has had this seat since that one**.
    pub fn carry_on(&mut self, standing: Standing, held: &Vector) {
        self.roster.carry_on(standing, held);
    }

    /// Whether it has yet to catch up, though it holds some entry and all that its peers have shown. A successor
    /// could begin from it.
    pub fn has_nothing_to_copy(&self) -> bool {
        !(self.ready && self.fresh)
            && self.roster.held().heads().any(|head| head.number > 0)
            && !self.is_outrun()
    }

    pub(super) fn keep_seat(&self) -> Result<(), Stop> {
        match self.roster.is_replaced() {
            true => Err(Stop::Replaced),
            false => Ok(()),
        }
    }

    /// Appends the generations to the log if they are news, and tells whether they were.
    ///
    /// Its own is logged only once it has caught up, so until then every start takes the disk for new
    /// and never goes on stale. Two new holders could otherwise vouch for each other, while their former
    /// holders and one peer, who know of neither move, give a fresh read.
    pub(super) fn log_generations(&mut self) -> bool {
        let Some(log) = &mut self.log else {
            return false;
        };
        let (mut known, seat) = (self.roster.generations(), self.roster.me().seat);
        if !self.roster.status().caught_up {
            known.0[seat.index()] = log.generations().of(seat);
        }
        let is_news = known != log.generations();
        if is_news {
            log.append(&Event::Generations(known));
        }
        is_news
    }

    /// Checks and logs a former holder's entries as it would a peer's, even while it catches up.
    pub(super) fn adopt(&mut self, token: Token, adoption: Adoption) -> Result<(), Stop> {
        self.take_library(&adoption.library)?;
        if self.library.is_blocking() {
            self.refuse(token, Refusal::Unknown);
        } else if self.counts.is_held_back || self.history.memory().is_used_up() {
            self.push_back(token);
        } else {
            for entry in adoption.entries {
                self.accept(None, entry)?;
            }
            let response = Response::Adopted {
                held: self.roster.held().clone(),
                lacking: self.library.blobs().to_vec(),
                is_saved: self.roster.saved_by(&adoption.whole).is_some(),
                generations: self.roster.generations(),
            };
            self.reply(token, response);
        }
        Ok(())
    }
}
