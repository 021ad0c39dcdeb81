//! The order in which to take old gates in and put new ones out, so that the residual stays small.
//!
//! A rotation has a *partner* in the other circuit, and so has an entangler that both hold. A part
//! is *due* when the new circuit comes to the first partnered part that depends on it. Parts are
//! taken as they fall due, and at once if they thin the residual's tableau or can go with their partners.

use rustc_hash::FxHashMap;

use super::front::Front;
use super::outline::{Entangler, Outline};
use super::tableau::Tableau;
use crate::Unproved;

const OLD: usize = 0;
const NEW: usize = 1;

/// Old parts go by their places in the outline.
#[derive(Clone, Copy)]
pub(super) enum Task {
    Fetch(usize),
    /// Fetches a rotation from behind gates that stay ahead.
    Pull(usize),
    /// Puts a fetched rotation out.
    Rotate(usize),
    Make(Entangler),
    /// Fetches an entangler, and makes its like.
    Keep(usize, Entangler),
}

impl Task {
    pub fn fetched(self) -> Option<usize> {
        match self {
            Task::Fetch(part) | Task::Pull(part) | Task::Keep(part, _) => Some(part),
            _ => None,
        }
    }
}

struct Scheduler<'a> {
    fronts: [Front<'a>; 2],
    residual: Tableau,
    /// The wires whose heads may have become worth taking, each after its side.
    stirred: Vec<(usize, u32)>,
    /// What it is working towards, the nearest last.
    goals: Vec<(usize, usize)>,
    /// By side and part, whether its partner has been a goal for its sake.
    has_waited: [Vec<bool>; 2],
    tasks: Vec<Task>,
}

/// `outlines` are the old and the new one.
pub(super) fn schedule(outlines: [&Outline; 2]) -> Result<Vec<Task>, Unproved> {
    let wires = outlines[OLD].wires;
    (wires == outlines[NEW].wires)
        .then_some(())
        .ok_or(Unproved::Differs)?;
    // A few places along a wire can be a great part of a wide circuit, so old gates overtake each other.
    let mut fronts = [OLD, NEW].map(|side| Front::new(outlines[side], side == OLD));
    find_partners(&mut fronts)?;
    fronts[OLD].set_agenda(|_, partner| partner);
    fronts[NEW].set_agenda(|part, _| part);
    let mut scheduler = Scheduler {
        fronts,
        residual: Tableau::identity(wires),
        stirred: (0..wires as u32).map(|wire| (OLD, wire)).collect(),
        goals: Vec::new(),
        has_waited: outlines.map(|outline| vec![false; outline.parts.len()]),
        tasks: Vec::new(),
    };
    loop {
        while let Some((side, wire)) = scheduler.stirred.pop() {
            let heads = Vec::from_iter(scheduler.fronts[side].heads(wire));
            heads
                .into_iter()
                .find_map(|part| scheduler.take_if_free(side, part));
        }
        let Some((side, part)) = scheduler.next() else {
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
        Some((side, part))
    }

    /// The part to take when none is free. It works towards a goal, but first brings the other circuit
    /// up to each partnered part on the way. So neither runs ahead unless they differ in their order.
    fn next(&mut self) -> Option<(usize, usize)> {
        loop {
            while self
                .goals
                .pop_if(|&mut (side, part)| self.fronts[side].is_taken[part])
                .is_some()
            {}
            let (side, part) = self.goals.last().copied().or_else(|| self.most_due())?;
            let (own, other) = (&self.fronts[side], &self.fronts[1 - side]);
            let partner = own.partners[part].filter(|&partner| !other.is_taken[partner]);
            let needs_it = side == NEW && own.entangler(part).is_none();
            let goal = if let Some(blocker) = own.blocker(part) {
                (side, blocker)
            } else if let Some(partner) = partner
                && !std::mem::replace(&mut self.has_waited[side][part], true)
            {
                (1 - side, partner)
            } else if let Some(partner) = partner.filter(|_| needs_it) {
                return Some((OLD, partner));
            } else {
                return Some((side, part));
            };
            self.goals.push(goal);
        }
    }

    /// Takes a part if that costs little now, and would cost more later.
    fn take_if_free(&mut self, side: usize, part: usize) -> Option<()> {
        let (own, other) = (&self.fronts[side], &self.fronts[1 - side]);
        own.blocker(part).is_none().then_some(())?;
        let Some(entangler) = own.entangler(part) else {
            let partner = own.partners[part].expect("every rotation has one");
            (other.is_taken[partner] || other.blocker(partner).is_none()).then_some(())?;
            if !other.is_taken[partner] {
                self.take_alone(OLD, [part, partner][side]);
            }
            self.take_alone(NEW, [partner, part][side]);
            return Some(());
        };
        let like = (self.residual.reach(side, entangler.wires[0]))
            .flat_map(|far| other.heads(far))
            .find(|&at| other.products[at] == own.products[part] && other.blocker(at).is_none());
        if let Some(like) = like {
            let [old, new] = [[part, like], [like, part]][side];
            let made = self.fronts[NEW]
                .entangler(new)
                .expect("it keeps two products");
            self.tasks.push(Task::Keep(old, made));
            self.advance(OLD, old);
            self.advance(NEW, new);
        } else {
            (self.residual.rise(side, entangler) < 0).then_some(())?;
            self.take_alone(side, part);
        }
        Some(())
    }

    fn take_alone(&mut self, side: usize, part: usize) {
        let front = &self.fronts[side];
        self.tasks.push(match front.entangler(part) {
            _ if side == OLD && front.blocker(part).is_some() => Task::Pull(part),
            _ if side == OLD => Task::Fetch(part),
            Some(entangler) => Task::Make(entangler),
            None => Task::Rotate(front.partners[part].expect("every rotation has one")),
        });
        self.advance(side, part);
    }

    fn advance(&mut self, side: usize, part: usize) {
        let front = &mut self.fronts[side];
        front.take(part);
        if let Some(entangler) = front.entangler(part) {
            self.residual.pass(side, entangler);
        }
        for &wire in front.parts[part].wires() {
            self.stirred.push((side, wire));
            (self.stirred).extend(self.residual.reach(side, wire).map(|far| (1 - side, far)));
        }
    }
}
