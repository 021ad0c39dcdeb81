//! A blackout after a save, seen from the first replica that might catch up without the record.
//!
//! Five replicas that go on stale catch up side by side, in too many ways to list. But until one has
//! caught up without the record, all that lack it are still catching up, and whoever copies from a
//! holder is safe for good. So it is enough to follow one replica that only asks those that lack it,
//! and to let each of them know any starts at all. That covers every order of the others' steps.

use itertools::Itertools;
use regraft_store::protocol::{EntryId, Roster, Status, Stream, Vector};
use regraft_store::{Seat, StartId};
use stateright::{Model, Property};

use super::{REPLICAS, first_start, founding, roster};

/// The seat that is followed. They are all alike once the record is saved.
const OWN: usize = 0;
/// Of three holders, two may be wiped. The one that is left has this seat.
const HOLDER: usize = REPLICAS - 1;

/// See the module.
#[derive(Debug, Clone, Copy, Default)]
pub struct Straggler {
    /// The bug to give the replica.
    #[cfg(debug_assertions)]
    pub bug: Option<regraft_store::planted::Bug>,
}

/// The replica's roster, and whether it has stopped waiting.
#[derive(Debug, Clone, PartialEq)]
pub struct View(Roster, bool);

impl std::hash::Hash for View {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        (self.0.status(), self.1).hash(hasher);
        // Catching up asks only whether a status lists its sender's last start, and all new ones.
        for seat in self.0.peers() {
            let sketch = |Status { synced, .. }: &Status| {
                let lists_all = (0..REPLICAS).all(|seat| synced.lists(second_start(seat)));
                (synced.lists(first_start(seat.index())), lists_all)
            };
            let heard = self.0.heard(seat);
            (heard.map(|it| (sketch(&it.status), it.target.as_ref().map(sketch)))).hash(hasher);
        }
    }
}

/// One step.
#[derive(Debug, Clone, PartialEq)]
pub enum Step {
    /// The replica stops waiting for its last peer.
    GoOn,
    /// It copies from the peer in this seat, which has just heard of all the starts that it knows.
    Ask(usize, Status),
}

fn second_start(seat: usize) -> Stream {
    Stream {
        seat: Seat(seat as u8),
        start: StartId(1),
    }
}

impl Model for Straggler {
    type State = View;
    type Action = Step;

    /// With its disk kept, and wiped.
    fn init_states(&self) -> Vec<View> {
        #[cfg(debug_assertions)]
        regraft_store::planted::plant(self.bug);
        let start = |held| View(roster(second_start(OWN), held, false), false);
        [founding(), Vector::default()].map(start).into()
    }

    fn actions(&self, View(own, _): &View, steps: &mut Vec<Step>) {
        steps.push(Step::GoOn);
        for peer in (0..REPLICAS).filter(|seat| ![OWN, HOLDER].contains(seat)) {
            let starts = (0..REPLICAS).flat_map(|seat| [first_start(seat), second_start(seat)]);
            let unknown = starts.filter(|&it| !own.held().lists(it) && it != second_start(peer));
            for (news, acknowledges) in unknown.powerset().cartesian_product([false, true]) {
                let mut synced = own.held().clone();
                for stream in news.into_iter().chain([second_start(peer)]) {
                    synced.raise(EntryId { stream, number: 0 });
                }
                let status = Status {
                    generations: Default::default(),
                    synced,
                    acknowledges,
                    ..Status::default()
                };
                steps.push(Step::Ask(peer, status));
            }
        }
    }

    fn next_state(&self, view: &View, step: Step) -> Option<View> {
        #[cfg(debug_assertions)]
        regraft_store::planted::plant(self.bug);
        let (mut own, goes_on) = (view.0.clone(), view.1 || step == Step::GoOn);
        match step {
            Step::GoOn => own.stop_waiting(),
            Step::Ask(peer, status) => drop(own.hear(second_start(peer), &status)),
        }
        own.synced(false);
        Some(View(own, goes_on)).filter(|next| next != view)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "it never catches up without the record",
                |_, view: &View| !view.0.status().caught_up,
            ),
            Property::sometimes("it goes on stale", |_, view: &View| {
                view.0.status().acknowledges
            }),
        ]
    }
}
