//! A mirror as it grows outwards: its chosen pairs, and the pairs that they rest on.

use rustc_hash::{FxHashMap, FxHashSet};

use super::plan::{Aim, Read, Survey, Write};
use crate::prover::toffoli::atom::{Atom, Leg, Name, Shape};

/// A dead gate goes to its image past all that stands between them on their target. So many of those
/// steps count as one more gate.
const CROSSINGS_A_GATE: usize = 32;

/// A gate and its mirror image.
#[derive(Clone, Copy)]
pub(super) struct Pair {
    pub early: Atom,
    pub late: Atom,
    /// Whether it is to be dropped or relaxed.
    pub is_chosen: bool,
    /// Whether an outer pair reads its target.
    pub is_passed: bool,
    time: (u32, u32),
}

pub(super) struct Mirror {
    /// Outermost first.
    pub pairs: Vec<Pair>,
    /// About how many gates its proof consumes.
    pub gates: usize,
    /// The CNOTs that it removes.
    pub gain: usize,
}

/// A wire, and two mirrored versions of it.
type Versions = (u32, [u32; 2]);

/// The places and versions of a wire that a mirror spans.
#[derive(Clone, Copy)]
struct Span {
    places: [u32; 2],
    versions: [u32; 2],
}

#[derive(Default)]
pub(super) struct Growth {
    pairs: Vec<Pair>,
    /// Each gate's place among the pairs.
    paired: FxHashMap<Name, usize>,
    spans: FxHashMap<u32, Span>,
    counted: FxHashSet<Name>,
    gates: usize,
    max_gates: usize,
    undo: Undo,
}

/// What the latest choice has changed.
#[derive(Default)]
struct Undo {
    pairs: Vec<(usize, Pair)>,
    spans: Vec<(u32, Option<Span>)>,
    counted: Vec<Name>,
    looks: usize,
}

impl Growth {
    pub fn new(max_gates: usize) -> Self {
        Self {
            max_gates,
            ..Self::default()
        }
    }

    /// Chooses a pair, and adds all that it rests on. Returns the wires whose spans that touched, each
    /// with its versions; or `None`, with nothing changed. Also returns the legs looked at.
    pub fn choose(
        &mut self,
        survey: &Survey,
        writes: [Write; 2],
    ) -> (Option<Vec<Versions>>, usize) {
        let (pairs, gates) = (self.pairs.len(), self.gates);
        let added = self.add(survey, writes);
        let undo = std::mem::take(&mut self.undo);
        if added.is_some() {
            let span = |&(wire, _): &(u32, _)| (wire, self.spans[&wire].versions);
            return (Some(undo.spans.iter().map(span).collect()), undo.looks);
        }
        for (wire, span) in undo.spans.into_iter().rev() {
            match span {
                Some(span) => self.spans.insert(wire, span),
                None => self.spans.remove(&wire),
            };
        }
        (undo.pairs.into_iter().rev()).for_each(|(at, pair)| self.pairs[at] = pair);
        (undo.counted.iter()).for_each(|name| _ = self.counted.remove(name));
        for pair in self.pairs.drain(pairs..) {
            self.paired.remove(&pair.early.first);
            self.paired.remove(&pair.late.first);
        }
        self.gates = gates;
        (None, undo.looks)
    }

    fn add(&mut self, survey: &Survey, [early, late]: [Write; 2]) -> Option<()> {
        let mut due = Vec::new();
        self.pair(survey, [early, late], &mut due)?.is_chosen = true;
        let legs = &survey.wires[early.wire as usize].legs;
        if survey.aim == Aim::Relax {
            let inside = |write: Write, version| Read {
                wire: write.wire,
                place: write.place,
                version,
            };
            self.span(
                survey,
                [inside(early, early.version + 1), inside(late, late.version)],
                &mut due,
            )?;
        }
        if survey.aim == Aim::Drop {
            self.gates += (late.place - early.place) as usize / CROSSINGS_A_GATE;
        }
        // What stands between has been counted if a narrower pair was chosen.
        let between = legs[early.place as usize..late.place as usize]
            .iter()
            .skip(1);
        let new = between
            .take_while(|leg| !self.counted.contains(&leg.atom.first))
            .count();
        self.count(&legs[early.place as usize..][..1 + new])?;
        self.count(&[late.atom.target()])?;
        (self.gates <= self.max_gates).then_some(())?;
        while let Some(writes) = due.pop() {
            self.pair(survey, writes, &mut due)?.is_passed = true;
        }
        Some(())
    }

    /// Makes a pair of two writes, unless they are one. Adds to `due` the pairs that it rests on.
    fn pair(
        &mut self,
        survey: &Survey,
        writes: [Write; 2],
        due: &mut Vec<[Write; 2]>,
    ) -> Option<&mut Pair> {
        let [early, late] = writes.map(|write| write.atom);
        let at = match [early, late].map(|atom| self.paired.get(&atom.first).copied()) {
            [Some(at), other] => {
                (other == Some(at)).then(|| self.undo.pairs.push((at, self.pairs[at])))?;
                return self.pairs.get_mut(at);
            }
            [None, other] => other.is_none().then_some(self.pairs.len())?,
        };
        let is_spent = [early, late]
            .iter()
            .any(|atom| survey.spent.contains(&atom.first));
        (!is_spent && survey.add_the_same(early, late)).then_some(())?;
        self.paired.extend([(early.first, at), (late.first, at)]);
        self.pairs.push(Pair {
            early,
            late,
            is_chosen: false,
            is_passed: false,
            time: writes[0].time,
        });
        for (&from, &to) in survey.controls(early).iter().zip(survey.controls(late)) {
            self.span(survey, [from, to], due)?;
        }
        self.pairs.get_mut(at)
    }

    /// Widens a wire's span to two readings of it, if they have the same centre as the others.
    fn span(
        &mut self,
        survey: &Survey,
        [from, to]: [Read; 2],
        due: &mut Vec<[Write; 2]>,
    ) -> Option<()> {
        let (wire, sum) = (&survey.wires[from.wire as usize], from.version + to.version);
        let known = self.spans.get(&from.wire).copied();
        let old = known.unwrap_or(Span {
            places: [from.place; 2],
            versions: [sum / 2; 2],
        });
        (old.versions[0] + old.versions[1] == sum && from.version <= to.version).then_some(())?;
        let widened = |old: [u32; 2], from: u32, to: u32| [from.min(old[0]), to.max(old[1])];
        let places = widened(old.places, from.place, to.place);
        self.count(&wire.legs[places[0] as usize..old.places[0] as usize])?;
        self.count(&wire.legs[old.places[1] as usize..places[1] as usize])?;
        let writes = |version| [version, sum - 1 - version].map(|at| wire.writes[at as usize]);
        due.extend((from.version..old.versions[0]).map(writes));
        let versions = widened(old.versions, from.version, to.version);
        self.spans.insert(from.wire, Span { places, versions });
        self.undo.spans.push((from.wire, known));
        Some(())
    }

    fn count(&mut self, legs: &[Leg]) -> Option<()> {
        for atom in legs.iter().map(|leg| leg.atom) {
            self.undo.looks += 1;
            if self.counted.insert(atom.first) {
                self.undo.counted.push(atom.first);
                self.gates += atom.shape.gates() as usize;
                (self.gates <= self.max_gates).then_some(())?;
            }
        }
        Some(())
    }

    pub fn finish(self, survey: &Survey) -> Mirror {
        let Self {
            mut pairs, gates, ..
        } = self;
        pairs.sort_by_key(|pair| pair.time);
        // Relaxing a pair blocks its wires for a while, so no probe may have to come back past it.
        let mut outermost = FxHashMap::<u32, u32>::default();
        for pair in pairs.iter_mut().rev().filter(|_| survey.aim == Aim::Relax) {
            for read in survey.controls(pair.late) {
                let place = outermost.entry(read.wire).or_default();
                pair.is_chosen &= *place <= read.place;
                *place = read.place.max(*place);
            }
        }
        let gain = |pair: &Pair| match (survey.aim, pair.early.shape) {
            (Aim::Relax, _) => 6,
            (Aim::Drop, Shape::Cx) => 2,
            (Aim::Drop, _) => 12,
        };
        let gain = pairs.iter().filter(|pair| pair.is_chosen).map(gain).sum();
        Mirror { pairs, gates, gain }
    }
}
