//! Making two CNOTs that cancel at any two edges, with every other gate left as it is spelt.
//!
//! The pair is born beside a CNOT. Since it does nothing, its control can slide past any gate and across any
//! CNOT. An edge is named here by the end that it leads into.

use regraft_rules::Library;

use super::fabric::{End, Fabric};
use super::lemmas::{Cast, Lemma, Script};
use super::sort::{Axis, Sort};

/// What an end is an end of, as the needs call it.
const FACES: [&str; 5] = ["rz", "control", "target", "h", "x"];

/// Forwards or backwards along a wire, or else across a CNOT.
type Slide = Option<bool>;

/// They all follow from two CNOTs cancelling.
pub(super) struct IdlePairRules {
    /// By face, backwards and forwards.
    past: Vec<[Script; 2]>,
    /// From a control, and from a target.
    across: [Script; 2],
    turn: Script,
}

/// The memory of the search for a pair's way.
#[derive(Default)]
pub(super) struct IdlePairs {
    /// For each edge, the last search that reached it, from where, and how.
    reached: Vec<(u32, End, Slide)>,
    searches: u32,
}

impl Fabric<'_> {
    /// Its place in [`FACES`]. `None` at the start and the end of a wire.
    pub(super) fn face_of(&self, end: End) -> Option<usize> {
        Some(match self.sort(end) {
            Sort::Quarters(_) | Sort::Rotation => 0,
            Sort::Cnot => 1 + usize::from(self.axis(end) == Axis::X),
            Sort::Hadamard => 3,
            Sort::Flip => 4,
            Sort::Edge => return None,
        })
    }

    fn slid(&self, edge: End, slide: Slide) -> Option<End> {
        match slide {
            None => (self.sort(edge) == Sort::Cnot).then(|| edge.far()),
            Some(true) => self.face_of(edge).map(|_| self.next(edge, true)),
            Some(false) => Some(self.next(edge, false)).filter(|&it| self.face_of(it).is_some()),
        }
    }
}

impl IdlePairRules {
    pub fn find(library: &Library, cast: Cast) -> Option<Self> {
        let script = |name: &str| cast.named(library, name);
        let past = |face| {
            let backwards = script(&format!("{face}_past_idle_pair"))?;
            Some([backwards, script(&format!("idle_pair_past_{face}"))?])
        };
        let across = |face| script(&format!("idle_pair_slides_{face}"));
        Some(Self {
            past: FACES.into_iter().map(past).collect::<Option<_>>()?,
            across: [across("control")?, across("target")?],
            turn: script("turn_idle_pair")?,
        })
    }
}

impl IdlePairs {
    /// Puts a pair's controls just before one end and its targets just before another. Returns the controls
    /// in time order. `None`, with nothing changed, if no gates join the two wires.
    pub fn make_before(&mut self, fabric: &mut Fabric<'_>, ends: [End; 2]) -> Option<[End; 2]> {
        let way = self.way(fabric, ends)?;
        let crossing = way.iter().position(|(_, slide)| slide.is_none())?;
        let [first, second, ..] = fabric.apply(Lemma::InsertAlike, &[way[crossing].0]);
        let mut pair = [first, second];
        // The end that is to be the target goes first, as the control.
        let is_control = fabric.axis(way[crossing].0) == Axis::Z;
        if !is_control && crossing > 0 {
            pair = turn(fabric, pair);
        }
        for (_, slide) in way[..crossing].iter().rev() {
            step(fabric, pair, slide.map(|forwards| !forwards));
        }
        if is_control || crossing > 0 {
            pair = turn(fabric, pair);
        }
        (way[crossing + 1..].iter()).for_each(|&(_, slide)| step(fabric, pair, slide));
        Some(pair)
    }

    /// A shortest way from the second edge to the first: each edge that it leaves, and how.
    fn way(&mut self, fabric: &Fabric<'_>, [goal, start]: [End; 2]) -> Option<Vec<(End, Slide)>> {
        self.searches += 1;
        self.reached.resize(fabric.capacity(), Default::default());
        self.reached[start.index()].0 = self.searches;
        let (mut queue, mut taken) = (vec![start], 0);
        while self.reached[goal.index()].0 != self.searches {
            let edge = *queue.get(taken)?;
            taken += 1;
            for slide in [None, Some(true), Some(false)] {
                if let Some(next) = fabric.slid(edge, slide)
                    && self.reached[next.index()].0 != self.searches
                {
                    self.reached[next.index()] = (self.searches, edge, slide);
                    queue.push(next);
                }
            }
        }
        let before = |edge: End| (edge != start).then(|| self.reached[edge.index()]);
        let way = std::iter::successors(before(goal), |last| before(last.1));
        let mut way = Vec::from_iter(way.map(|(_, edge, slide)| (edge, slide)));
        way.reverse();
        Some(way)
    }
}

fn turn(fabric: &mut Fabric<'_>, pair: [End; 2]) -> [End; 2] {
    fabric.run(&fabric.rules.idle.turn, &pair);
    pair.map(End::far)
}

fn step(fabric: &mut Fabric<'_>, [first, second]: [End; 2], slide: Slide) {
    let (rules, forwards) = (&fabric.rules.idle, slide.unwrap_or(true));
    let gate = fabric.next(if forwards { second } else { first }, forwards);
    let face = fabric.face_of(gate).expect("the way leads past gates");
    match slide {
        None => fabric.run(&rules.across[face - 1], &[first, second, gate]),
        Some(true) => fabric.run(&rules.past[face][1], &[first, second, gate]),
        Some(false) => fabric.run(&rules.past[face][0], &[gate, first, second]),
    };
}
