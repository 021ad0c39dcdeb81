//! Which of a group's replicas share a machine, and so which of them are enough to save a record.

use serde::{Deserialize, Serialize};

use crate::planted::Bug;
use crate::{MAX_REPLICAS, Seat};

/// How many different machines hold a saved record.
pub const SAVED_COPIES: usize = 3;

/// The machine of each seat of a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Machines {
    seats: u8,
    /// For each seat, the first seat that is on the same machine.
    first_seats: [u8; MAX_REPLICAS],
    /// Whether the group may save even if it has fewer than three machines.
    may_be_few: bool,
}

/// The seats on one machine, a bit for each.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Neighbours(u8);

impl Machines {
    /// A group of `size` replicas, each on a machine of its own, which saves however small it is.
    pub fn apart(size: usize) -> Self {
        Self::named(&Vec::from_iter(0..size)).allowing_few(true)
    }

    /// A group whose seats are on these machines.
    pub fn named<T: PartialEq>(machines: &[T]) -> Self {
        assert!(machines.len() <= MAX_REPLICAS);
        let mut first_seats = [0; MAX_REPLICAS];
        for (first, machine) in first_seats.iter_mut().zip(machines) {
            *first = machines.iter().take_while(|&m| m != machine).count() as u8;
        }
        let seats = machines.len() as u8;
        Self {
            seats,
            first_seats,
            may_be_few: false,
        }
    }

    /// The same machines, with or without leave to save on fewer than three.
    pub fn allowing_few(self, may_be_few: bool) -> Self {
        Self { may_be_few, ..self }
    }

    /// Whether the group has the machines to save anything new.
    pub fn can_save(&self) -> bool {
        self.may_be_few || self.count() >= SAVED_COPIES
    }

    /// Whether another seat is on the machine of `seat`.
    pub fn is_shared(&self, seat: Seat) -> bool {
        self.neighbours(seat).0.count_ones() > 1
    }

    /// The seats on the machine of `seat`, which is among them.
    pub fn neighbours(&self, seat: Seat) -> Neighbours {
        let machine = self.first_seats[seat.index()];
        let seats = (0..self.size()).filter(|&other| self.first_seats[other] == machine);
        Neighbours(seats.map(|other| 1 << other).sum())
    }

    /// Counts `seat` and its `neighbours` as one machine.
    pub fn join(&mut self, seat: Seat, neighbours: Neighbours) {
        for other in (0..self.size()).filter(|other| neighbours.0 >> other & 1 == 1) {
            let pair = [seat.index(), other].map(|at| self.first_seats[at]);
            for first in &mut self.first_seats[..self.seats.into()] {
                if pair.contains(first) {
                    *first = pair[0].min(pair[1]);
                }
            }
        }
    }

    /// The number of replicas.
    pub fn size(&self) -> usize {
        self.seats.into()
    }

    /// The number of different machines.
    pub fn count(&self) -> usize {
        self.count_among((0..self.seats).map(Seat))
    }

    /// Whether `holders` are on three machines. A group that lacks three needs all that it has,
    /// to show what it holds; whether it takes more is for [`Machines::can_save`].
    /// Enough holders are always a majority of the replicas.
    pub fn are_enough_to_save(&self, holders: &[Seat]) -> bool {
        let copies = SAVED_COPIES - usize::from(Bug::SaveAtTwo.is_planted());
        holders.len() >= copies.min(self.size())
            && self.count_among(holders.iter().copied()) >= copies.min(self.count())
    }

    fn count_among(&self, seats: impl Iterator<Item = Seat>) -> usize {
        let bits = seats.map(|seat| 1u8 << self.first_seats[seat.index()]);
        bits.fold(0, |all, bit| all | bit).count_ones() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_replicas_on_one_machine_count_once() {
        let saves = |machines: &str, holders: &[u8]| {
            let holders = Vec::from_iter(holders.iter().map(|&seat| Seat(seat)));
            Machines::named(machines.as_bytes()).are_enough_to_save(&holders)
        };
        assert!(!saves("aabbc", &[0, 1, 2, 3]));
        assert!(saves("aabbc", &[1, 2, 4]));
        assert!(!saves("aaabb", &[0, 1, 2]));
        assert!(!saves("aaabb", &[0, 3]));
        assert!(saves("aaabb", &[0, 1, 3]));
    }
}
