//! Seats 1 to 4 are alike, so states that differ only by their order are explored once. So are
//! states after the last fault that differ only in what can no longer bear on a decision.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use itertools::Itertools;
use regraft_store::Seat;
use regraft_store::protocol::{Status, Stream};

use super::{DECIDER, RECORD, REPLICAS, State};

/// Lists, for each seat, the seat that takes its place.
type Order = [usize; REPLICAS];

static ORDERS: LazyLock<Vec<Order>> = LazyLock::new(|| {
    let orders = (0..REPLICAS)
        .permutations(REPLICAS)
        .filter(|order| order[DECIDER] == DECIDER);
    orders.filter_map(|order| order.try_into().ok()).collect()
});

/// All that a status says: a bit for each start of each seat, and then the rest.
#[derive(Clone, Copy, Default)]
struct Sketch([u8; REPLICAS], u8);

impl Sketch {
    fn new(from: Stream, status: &Status) -> Self {
        let mut starts = [0; REPLICAS];
        for head in status.synced.heads() {
            starts[head.stream.seat.index()] |= 1 << head.stream.start.0;
        }
        let flags = u8::from(status.caught_up) | u8::from(status.synced.holds(RECORD)) << 1;
        let flags = flags | u8::from(status.acknowledges) << 2;
        Self(starts, flags | (from.start.0 as u8) << 3)
    }

    /// What still matters of a status from `peer`, once all starts are final. Catching up asks only
    /// whether it lists them all, and which it lists of its own seat. Whoever has asked holds what it
    /// says, and the acknowledgement in it counts only for one who `decides`.
    fn in_calm(self, peer: usize, starts: &[u8; REPLICAS], decides: bool) -> Self {
        let lists_all = (0..REPLICAS).all(|seat| self.0[seat] & starts[seat] != 0);
        let mut kept = [u8::from(lists_all) << 7; REPLICAS];
        kept[peer] |= self.0[peer];
        Self(kept, self.1 & if decides { !0 } else { !0b110 })
    }

    fn under(self, order: &Order) -> u64 {
        order.iter().fold(self.1.into(), |bits, &seat| {
            bits << 8 | u64::from(self.0[seat])
        })
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // What each replica has heard from each other and is to copy; and on the diagonal, itself.
        let mut views = [[[Sketch::default(); 2]; REPLICAS]; REPLICAS];
        let starts = self.rosters.each_ref().map(|it| 1 << it.me().start.0);
        for (seat, roster) in self.rosters.iter().enumerate() {
            // Only the decider hears of the record without copying it, which can hold up its catching up.
            let is_abridged =
                self.is_calm && (seat != DECIDER || self.holds(seat) || self.is_caught_up(seat));
            let sketch = |from: Stream, status| match Sketch::new(from, status) {
                whole if !is_abridged => whole,
                whole => whole.in_calm(from.seat.index(), &starts, seat == DECIDER && !self.saved),
            };
            let flags = u8::from(self.lost[seat] && !(self.is_calm && self.holds(seat)))
                | u8::from(self.denials[seat]) << 1
                | u8::from(self.turn == Some(seat)) << 2;
            views[seat][seat] = [
                Sketch::new(roster.me(), roster.status()),
                Sketch([0; REPLICAS], flags),
            ];
            for heard in (0..REPLICAS as u8).filter_map(|peer| roster.heard(Seat(peer))) {
                let target = heard.target.as_ref().map(|it| sketch(heard.from, it));
                let status = sketch(heard.from, &heard.status);
                views[seat][heard.from.seat.index()] = [status, target.unwrap_or_default()];
            }
        }
        let spelling = |order: &'static Order| {
            let views = &views;
            let row = move |&seat: &usize| order.iter().flat_map(move |&peer| views[seat][peer]);
            let late = self.late.iter().map(|(from, status)| {
                let place = order.iter().position(|&seat| seat == from.seat.index());
                Sketch::new(*from, status).under(order) << 8 | place.unwrap_or(0) as u64
            });
            order
                .iter()
                .flat_map(row)
                .map(|sketch| sketch.under(order))
                .chain(late)
        };
        let least = ORDERS.iter().min_by(|a, b| spelling(a).cmp(spelling(b)));
        least
            .into_iter()
            .flat_map(spelling)
            .for_each(|word| word.hash(hasher));
        (
            self.late_left,
            self.restarts_left,
            self.blackout_left,
            self.is_calm,
            self.losses,
            self.saved,
        )
            .hash(hasher);
    }
}
