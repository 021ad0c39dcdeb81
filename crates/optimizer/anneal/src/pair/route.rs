//! Finds a way with fewer entanglers through the frames of two wires.
//!
//! The entanglers between the two wires are a path through the twenty classes. Rotations, and entanglers to
//! other wires, are *guests*: each needs only that its product lie on one wire when its turn comes.
//! So any path will do that has the same ends and hosts the guests in order.

use super::frame::{Atlas, Class, Classes};
use crate::trace::bits;
use crate::window::Slot;

/// How many entanglers a new path may have saved so far, at most. More would mean a gain already.
const LEVEL: usize = 2;

/// For each number of entanglers, from [`LEVEL`] fewer than the present path's to as many more, the
/// classes that can be reached with no more than that.
type Reach = [Classes; 2 * LEVEL + 1];

/// An entangler between the two wires, or a guest.
#[derive(Clone, Copy)]
pub(super) struct Event {
    pub slot: Slot,
    /// The class of the present path after it.
    pub class: Class,
    /// For a guest, the classes that can host it.
    pub hosts: Option<Classes>,
}

/// An event, and the class in which a new path is after it.
pub(super) struct Leg {
    pub event: Event,
    pub class: Class,
}

/// Follows all paths at once.
#[derive(Default)]
pub(super) struct Router {
    /// The first stands for the start.
    events: Vec<(Event, Reach)>,
}

impl Router {
    /// Starts again in `class`.
    #[inline]
    pub fn start(&mut self, class: Class) {
        let start = Event {
            slot: 0,
            class,
            hosts: None,
        };
        let reach = std::array::from_fn(|level| Classes::from(level >= LEVEL) << class);
        self.events.clear();
        self.events.push((start, reach));
    }

    /// Takes in the next event, and tells whether some path has now saved an entangler.
    #[inline]
    pub fn push(&mut self, atlas: &Atlas, event: Event) -> bool {
        let (last, mut reach) = self.events[self.events.len() - 1];
        // A new entangler is made out of an old one, so paths part only where the present one has
        // an entangler.
        let free = match event.hosts {
            None => {
                let below = reach[0];
                reach.copy_within(1.., 0);
                reach[0] |= atlas.neighbours(below);
                !0
            }
            Some(_) => !(1 << last.class),
        };
        for level in 1..reach.len() {
            reach[level] |= reach[level - 1] | atlas.neighbours(reach[level - 1] & free);
        }
        let allowed = event.hosts.unwrap_or(!0) & !atlas.opposite(event.class);
        let reach = reach.map(|classes| classes & allowed);
        self.events.push((event, reach));
        reach[LEVEL - 1] >> event.class & 1 == 1
    }

    /// The path that has saved an entangler, from where it leaves the present one.
    pub fn legs(&self, atlas: &Atlas) -> Option<Vec<Leg>> {
        let (mut class, mut level) = (self.events.last()?.0.class, LEVEL - 1);
        let mut legs = Vec::new();
        for pair in self.events.windows(2).rev() {
            let [(earlier, reach), (event, _)] = [pair[0], pair[1]];
            legs.push(Leg { event, class });
            let is_entangler = event.hosts.is_none();
            let level_at = |from: Class| {
                let entanglers = atlas.distance(from, class);
                let level = (level + usize::from(is_entangler))
                    .checked_sub(entanglers)?
                    .min(2 * LEVEL);
                let may_part = is_entangler || entanglers == 0 || from != earlier.class;
                (may_part && reach[level] >> from & 1 == 1).then_some(level)
            };
            if level_at(earlier.class).is_some() {
                legs.reverse();
                return Some(legs);
            }
            let ways = bits(reach[2 * LEVEL]).filter_map(|from| Some((from, level_at(from)?)));
            (class, level) = ways.min_by_key(|&(from, _)| atlas.distance(from, class))?;
        }
        None
    }
}
