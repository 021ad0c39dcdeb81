//! The order in which to take old gates in and put new ones out, so that the residual stays small.
//!
//! A rotation has a *partner* in the other circuit, and so has an entangler that both hold. A part
//! is *due* when the first partnered part that depends on it is. Parts are taken as they fall due,
//! and at once if they thin the residual's tableau or can go with their partners.

use rustc_hash::FxHashMap;

use super::outline::{Entangler, Outline, Part};
use super::tableau::Tableau;
use crate::prover::Unproved;

const OLD: usize = 0;
const NEW: usize = 1;

/// Old parts go by their places in the outline.
#[derive(Clone, Copy)]
pub(super) enum Task {
    Fetch(usize),
    /// Puts a fetched rotation out.
    Rotate(usize),
    Make(Entangler),
    /// Fetches an entangler, and makes its like.
    Keep(usize, Entangler),
}

impl Task {
    pub fn fetched(self) -> Option<usize> {
        match self {
            Task::Fetch(part) | Task::Keep(part, _) => Some(part),
            _ => None,
        }
    }
}

/// How far one of the circuits has been taken.
struct Front<'a> {
    parts: &'a [Part],
    products: Vec<[u64; 2]>,
    partners: Vec<Option<usize>>,
    is_taken: Vec<bool>,
    /// For each wire, the parts that are not taken, last first.
    lanes: Vec<Vec<usize>>,
    /// Each part after the time at which it is due, last first.
    agenda: Vec<(usize, usize)>,
}

impl<'a> Front<'a> {
    fn new(outline: &'a Outline) -> Self {
        let (parts, mut lanes) = (&outline.parts[..], vec![Vec::new(); outline.wires]);
        for (at, part) in parts.iter().enumerate().rev() {
            (part.wires().iter()).for_each(|&wire| lanes[wire as usize].push(at));
        }
        Self {
            parts,
            products: outline.products(),
            partners: vec![None; parts.len()],
            is_taken: vec![false; parts.len()],
            lanes,
            agenda: Vec::new(),
        }
    }

    fn set_agenda(&mut self, side: usize) {
        let mut dues = vec![usize::MAX; self.lanes.len()];
        for (at, part) in self.parts.iter().enumerate().rev() {
            let own = self.partners[at].map_or(usize::MAX, |partner| [at, partner][side]);
            let due = (part.wires().iter()).fold(own, |due, &wire| due.min(dues[wire as usize]));
            (part.wires().iter()).for_each(|&wire| dues[wire as usize] = due);
            self.agenda.push((due, at));
        }
        self.agenda.sort_unstable_by(|a, b| b.cmp(a));
    }

    fn next_due(&mut self) -> Option<(usize, usize)> {
        while self.agenda.pop_if(|next| self.is_taken[next.1]).is_some() {}
        self.agenda.last().copied()
    }

    fn head(&self, wire: u32) -> Option<usize> {
        self.lanes[wire as usize].last().copied()
    }

    /// A part that must be taken before this one, if any.
    fn blocker(&self, part: usize) -> Option<usize> {
        let mut heads = self.parts[part]
            .wires()
            .iter()
            .filter_map(|&wire| self.head(wire));
        heads.find(|&head| head != part)
    }

    /// The part if it can be taken, or else one on the way to it that can.
    fn towards(&self, part: usize) -> usize {
        std::iter::successors(Some(part), |&part| self.blocker(part))
            .last()
            .unwrap_or(part)
    }

    fn entangler(&self, part: usize) -> Option<Entangler> {
        match self.parts[part] {
            Part::Entangler(entangler) => Some(entangler),
            Part::Rotation(..) => None,
        }
    }
}

struct Scheduler<'a> {
    fronts: [Front<'a>; 2],
    residual: Tableau,
    /// The wires whose heads may have become worth taking, each after its side.
    stirred: Vec<(usize, u32)>,
    tasks: Vec<Task>,
}

/// `outlines` are the old and the new one.
pub(super) fn schedule(outlines: [&Outline; 2]) -> Result<Vec<Task>, Unproved> {
    let wires = outlines[OLD].wires;
    (wires == outlines[NEW].wires)
        .then_some(())
        .ok_or(Unproved::Differs)?;
    let mut fronts = outlines.map(Front::new);
    find_partners(&mut fronts)?;
    (0..2).for_each(|side| fronts[side].set_agenda(side));
    let mut scheduler = Scheduler {
        fronts,
        residual: Tableau::identity(wires),
        stirred: (0..wires as u32).map(|wire| (OLD, wire)).collect(),
        tasks: Vec::new(),
    };
    loop {
        while let Some((side, wire)) = scheduler.stirred.pop() {
            scheduler.take_if_free(side, wire);
        }
        let Some((side, part)) = scheduler.most_due() else {
            return Ok(scheduler.tasks);
        };
        scheduler.take_alone(side, part);
    }
}

/// Pairs the parts that keep the same products, in their order, where both circuits have as many.
fn find_partners(fronts: &mut [Front<'_>; 2]) -> Result<(), Unproved> {
    let mut alike = FxHashMap::<[u64; 2], [Vec<usize>; 2]>::default();
    for (side, front) in fronts.iter().enumerate() {
        for (at, &products) in front.products.iter().enumerate() {
            alike.entry(products).or_default()[side].push(at);
        }
    }
    for ([first, _], [old, new]) in alike {
        if old.len() == new.len() {
            for (old, new) in old.into_iter().zip(new) {
                (fronts[OLD].partners[old], fronts[NEW].partners[new]) = (Some(new), Some(old));
            }
        } else if first == 0 {
            return Err(Unproved::Differs);
        }
    }
    Ok(())
}

impl Scheduler<'_> {
    /// The part to take when none is free.
    fn most_due(&mut self) -> Option<(usize, usize)> {
        let nexts = [OLD, NEW].map(|side| Some((side, self.fronts[side].next_due()?)));
        let rank = |&(side, (due, part)): &(usize, (usize, usize))| {
            let front = &self.fronts[side];
            let rise = front.entangler(part).map(|it| self.residual.rise(side, it));
            (
                due,
                rise.unwrap_or(isize::MAX),
                1024 * part / front.parts.len(),
            )
        };
        let (side, (_, part)) = nexts.into_iter().flatten().min_by_key(rank)?;
        let [old, new] = &self.fronts;
        let partner = self.fronts[side].partners[part];
        // A rotation waits for its partner, unless that waits for another rotation.
        Some(
            match partner.filter(|_| self.fronts[side].entangler(part).is_none()) {
                Some(partner) if side == NEW && !old.is_taken[partner] => {
                    (OLD, old.towards(partner))
                }
                Some(partner) if side == OLD && new.entangler(new.towards(partner)).is_some() => {
                    (NEW, new.towards(partner))
                }
                _ => (side, part),
            },
        )
    }

    /// Takes the head of a wire if that costs little now, and would cost more later.
    fn take_if_free(&mut self, side: usize, wire: u32) {
        let (own, other) = (&self.fronts[side], &self.fronts[1 - side]);
        let Some(part) = own.head(wire).filter(|&part| own.blocker(part).is_none()) else {
            return;
        };
        let Some(entangler) = own.entangler(part) else {
            let partner = own.partners[part].expect("every rotation has one");
            if other.is_taken[partner] {
                self.take_alone(side, part);
            } else if other.blocker(partner).is_none() {
                self.take_alone(OLD, [part, partner][side]);
                self.take_alone(NEW, [partner, part][side]);
            }
            return;
        };
        let like = (self.residual.reach(side, wire))
            .filter_map(|far| other.head(far))
            .find(|&at| other.products[at] == own.products[part] && other.blocker(at).is_none());
        if let Some(like) = like {
            let [old, new] = [[part, like], [like, part]][side];
            let made = self.fronts[NEW]
                .entangler(new)
                .expect("it keeps two products");
            self.tasks.push(Task::Keep(old, made));
            self.advance(OLD, old);
            self.advance(NEW, new);
        } else if self.residual.rise(side, entangler) < 0 {
            self.take_alone(side, part);
        }
    }

    fn take_alone(&mut self, side: usize, part: usize) {
        let front = &self.fronts[side];
        self.tasks.push(match front.entangler(part) {
            _ if side == OLD => Task::Fetch(part),
            Some(entangler) => Task::Make(entangler),
            None => Task::Rotate(front.partners[part].expect("every rotation has one")),
        });
        self.advance(side, part);
    }

    fn advance(&mut self, side: usize, part: usize) {
        let front = &mut self.fronts[side];
        front.is_taken[part] = true;
        if let Some(entangler) = front.entangler(part) {
            self.residual.pass(side, entangler);
        }
        for &wire in front.parts[part].wires() {
            front.lanes[wire as usize].pop();
            self.stirred.push((side, wire));
            (self.stirred).extend(self.residual.reach(side, wire).map(|far| (1 - side, far)));
        }
    }
}
