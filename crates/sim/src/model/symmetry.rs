//! Seats 1 to 4 are alike, so states that differ only by their order are explored once.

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
        for (seat, roster) in self.rosters.iter().enumerate() {
            let flags = u8::from(self.lost[seat])
                | u8::from(self.denials[seat]) << 1
                | u8::from(self.turn == Some(seat)) << 2;
            views[seat][seat] = [
                Sketch::new(roster.me(), roster.status()),
                Sketch([0; REPLICAS], flags),
            ];
            for heard in (0..REPLICAS as u8).filter_map(|peer| roster.heard(Seat(peer))) {
                let target = heard
                    .target
                    .as_ref()
                    .map(|target| Sketch::new(heard.from, target));
                let status = Sketch::new(heard.from, &heard.status);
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
            self.losses,
            self.saved,
        )
            .hash(hasher);
    }
}
