//! Compute, use, uncompute: dropping the gates that are later undone, and whose result nothing reads.
//!
//! The stage works on whole Toffolis, so it runs before any other has respelt them. It cancels those,
//! and gadgets, that can be brought together, drops the dead pairs of [mirrors](dead), and does both again until
//! nothing is left. Then it takes needless controls off, and last gives the Toffolis that
//! mirrors have left their relative-phase form.

mod batch;
mod dead;
mod relax;

use regraft_diff::MAX_REWRITE_GATES;
use regraft_diff::graph::Node;
use regraft_provers::Unproved;
use regraft_provers::toffoli::atom::{Atom, Name, Shape};
use regraft_provers::toffoli::net::{Net, Refusal};
use regraft_provers::toffoli::sweep;
use regraft_provers::toffoli::values::Values;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use self::batch::Batch;
use super::rules::GadgetRules;
use super::toffoli::{next_turn, starts_zigzag};
use super::{PassRules, Setting, Stage};

/// The gates or atoms taken between two looks at the clock.
const BATCH: usize = 512;
/// With fewer Toffolis than one for so many gates, the tile is not worth reading.
const GATES_A_TOFFOLI: usize = 1000;
/// Unless it has two opposite gadgets for so many.
const GATES_A_GADGET_PAIR: usize = 40;
/// About how many gates are consumed by steps in the time of one try.
const WORK_A_TRY: u64 = 2;
/// The proofs of mirrors may pass this many gates for each of the tile's, and for each CNOT that they
/// remove. A mirror that removes little often uncovers much.
const GATES_A_GATE: usize = 4;
const GATES_A_CNOT: usize = 50;
/// What reading a tile and its first survey take for each gate.
const OUTLAY: u64 = 4;
/// Relaxing a pair takes about 800 tries. All are relaxed if that comes to a tenth of the time at most.
const TIME_A_PAIR: u64 = 8_000;
/// A sweep cannot be broken off, and takes about 40 tries a gate. It may have a quarter of the time.
const TIME_A_GATE: u64 = 160;

type Lift = fn(&mut Net, Name) -> Option<()>;

/// Toffolis first, so that no part of one is taken for a smaller atom. Wide gates are made of those.
const ALL_LIFTS: &[Lift] = &[
    Net::lift_toffoli,
    Net::lift_margolus,
    Net::lift_triad,
    Net::lift_gadget,
    Net::lift_wide,
    Net::lift_maslov,
    Net::lift_commutator,
];

enum Task {
    Lift(usize, std::ops::Range<Name>),
    /// These atoms, last first.
    Cancel(Vec<Atom>),
    Prove(Box<Survey>),
    Uncontrol(Vec<Atom>),
}

/// What is to become of the gates that mirror each other.
#[derive(Clone, Copy)]
enum Aim {
    Drop,
    Relax,
    Products,
}

struct Survey {
    aim: Aim,
    values: Values,
    /// Those not proved yet.
    batches: Vec<Batch>,
    /// Whether some goals have been left for the next survey.
    is_partial: bool,
}

struct Mirrors {
    net: Net,
    lifts: &'static [Lift],
    has_toffolis: bool,
    task: Option<Task>,
    /// Whether a mirror has lost gates, or has turned out too large, since the last survey.
    is_stirred: bool,
    /// Words that were shortened make a mirror larger than it seems.
    max_gates: usize,
    /// How many more gates the proofs of mirrors may pass.
    allowance: usize,
    /// How many pairs there is time to relax.
    most_pairs: usize,
    /// The T gates that relaxing may add. Later stages need some too.
    spare_t: usize,
}

/// Whether many gadgets have an opposite one on the same wires, as where a Fourier transform is undone.
fn has_opposite_gadgets(kinds: GadgetRules, tile: &Tokened) -> bool {
    let mut counts = FxHashMap::<_, [usize; 2]>::default();
    for node in tile.graph.nodes() {
        let wires = tile.graph.wires(node);
        if let Some([rz, _]) =
            next_turn(kinds, tile, node).filter(|&[_, next]| tile.graph.wires(next) == wires)
        {
            let angle = tile.graph.op(rz).angle.shadow() as i64;
            let key = (
                wires[0].min(wires[1]),
                wires[0].max(wires[1]),
                angle.unsigned_abs(),
            );
            counts.entry(key).or_default()[usize::from(angle < 0)] += 1;
        }
    }
    let pairs: usize = counts.values().map(|&[plus, minus]| plus.min(minus)).sum();
    pairs * GATES_A_GADGET_PAIR > tile.graph.len()
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (tile, kinds) = (&at.draft.tile, at.rules.gadgets.filter(|_| at.is_free())?);
    at.draft.library.has_stage("mirrors").then_some(())?;
    let mut zigzags = (tile.graph.nodes()).filter(|&node| starts_zigzag(kinds, tile, node));
    let has_toffolis = zigzags
        .nth(1 + tile.graph.len() / GATES_A_TOFFOLI)
        .is_some();
    (has_toffolis || has_opposite_gadgets(kinds, tile)).then_some(())?;
    let time = at.notes.time.unwrap_or(u64::MAX);
    Some(Box::new(Mirrors {
        net: Net::new(at.draft.library.clone(), tile.graph.wire_count())?,
        lifts: match (has_toffolis, at.draft.library.has_stage("wide_mirrors")) {
            (true, true) => ALL_LIFTS,
            (true, false) => &[Net::lift_toffoli, Net::lift_margolus, Net::lift_gadget],
            (false, _) => &[Net::lift_gadget],
        },
        has_toffolis,
        task: None,
        is_stirred: false,
        spare_t: 0,
        most_pairs: (time / TIME_A_PAIR) as usize,
        max_gates: (MAX_REWRITE_GATES * 7 / 8).min((time / TIME_A_GATE) as usize),
        allowance: GATES_A_GATE * tile.graph.len(),
    }))
}

impl Stage for Mirrors {
    fn outlay(&self) -> u64 {
        OUTLAY
    }

    fn take(&mut self, _: &PassRules, placer: &mut Placer<'_, '_>, node: Node, _: &mut Vec<Node>) {
        self.net.push(&placer.draft.tile, node);
    }

    fn advance(&mut self, _: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.spare_t = placer.draft.rotations.t_count() * 3 / 4;
        self.task = Some(match self.task.take() {
            None => Task::Lift(0, 0..self.net.names()),
            Some(Task::Lift(round, names)) => self.lift(round, names),
            Some(Task::Cancel(atoms)) => self.cancel(atoms, placer)?,
            Some(Task::Prove(survey)) => self.prove(survey, placer)?,
            Some(Task::Uncontrol(atoms)) => self.uncontrol(atoms, placer)?,
        });
        placer.meter.tries += 1 + std::mem::take(&mut self.net.work) / WORK_A_TRY;
        Some(())
    }
}

impl Mirrors {
    fn lift(&mut self, round: usize, mut names: std::ops::Range<Name>) -> Task {
        let Some(lift) = self.lifts.get(round) else {
            self.shorten_words();
            return Task::Cancel(self.wide_atoms());
        };
        for name in names.by_ref().take(16 * BATCH) {
            _ = self.net.is_live(name).then(|| lift(&mut self.net, name));
        }
        self.net.work += BATCH as u64;
        match names.is_empty() {
            true => Task::Lift(round + 1, 0..self.net.names()),
            false => Task::Lift(round, names),
        }
    }

    fn shorten_words(&mut self) {
        for wire in 0..self.net.wire_count() {
            let legs = self.net.legs_on(wire);
            let walls =
                legs.filter(|leg| !matches!(leg.atom.shape, Shape::Rz | Shape::X | Shape::H));
            let ends: Vec<_> = walls.map(|leg| Some(leg.end(true))).chain([None]).collect();
            self.net.work += ends.len() as u64;
            (ends.into_iter()).for_each(|end| _ = self.net.shorten_after(wire, end));
        }
    }

    /// Gadgets, and flips with controls. Last first.
    fn wide_atoms(&mut self) -> Vec<Atom> {
        let net = &self.net;
        let atoms =
            (0..net.names()).filter(|&name| net.is_live(name) && net.atom(name).first == name);
        let atoms = atoms.map(|name| net.atom(name));
        let mut atoms: Vec<_> = atoms
            .filter(|atom| {
                atom.shape == Shape::Gadget || atom.shape.is_classical() && atom.width() > 1
            })
            .collect();
        atoms.sort_by_key(|atom| std::cmp::Reverse(net.time(atom.first)));
        self.net.work += atoms.len() as u64;
        atoms
    }

    fn cancel(&mut self, mut atoms: Vec<Atom>, placer: &mut Placer<'_, '_>) -> Option<Task> {
        for late in std::iter::from_fn(|| atoms.pop()).take(BATCH) {
            self.net.work += 4;
            let Some(early) = self.net.twin(late) else {
                continue;
            };
            let net = &mut self.net;
            let gaps = [late, early].into_iter().flat_map(Atom::legs);
            let gaps: Vec<_> = gaps
                .map(|leg| (net.wire_of(leg), net.wide_before(leg)))
                .collect();
            if net.attempt(placer, |net| net.cancel(early, late)).is_ok() {
                for (wire, end) in gaps {
                    _ = (end.is_none_or(|end| net.is_live(end.0)))
                        .then(|| net.shorten_after(wire, end));
                }
            }
            if !placer.meter.has_credit() {
                break;
            }
        }
        if !atoms.is_empty() {
            return Some(Task::Cancel(atoms));
        }
        self.has_toffolis.then(|| self.survey(Aim::Drop))
    }

    fn survey(&mut self, aim: Aim) -> Task {
        let values = Values::new(&self.net);
        let goals = match aim {
            Aim::Drop => dead::goals(&self.net, &values),
            Aim::Relax => relax::goals(&values, self.most_pairs, self.spare_t),
            Aim::Products => relax::products(&values),
        };
        let (batches, is_partial) = batch::sort(&values, goals, self.max_gates);
        self.net.work += 6 * values.events.len() as u64;
        Task::Prove(Box::new(Survey {
            aim,
            values,
            batches,
            is_partial,
        }))
    }

    fn prove(&mut self, mut survey: Box<Survey>, placer: &mut Placer<'_, '_>) -> Option<Task> {
        let Some(batch) = survey.batches.pop() else {
            return match (survey.aim, std::mem::take(&mut self.is_stirred)) {
                (Aim::Drop, true) => {
                    self.shorten_words();
                    Some(Task::Cancel(self.wide_atoms()))
                }
                (Aim::Drop, false) => Some(Task::Uncontrol(self.wide_atoms())),
                (Aim::Relax, true) if survey.is_partial => Some(self.survey(Aim::Relax)),
                (Aim::Relax, _) => Some(self.survey(Aim::Products)),
                (Aim::Products, _) => None,
            };
        };
        let Batch { gates, gain, .. } = batch;
        // One that is too large is taken again and again, each time for less.
        let is_spent = 2 * gates > self.max_gates && gates > GATES_A_CNOT * gain;
        if gates <= self.allowance + GATES_A_CNOT * gain && !is_spent {
            let goals = batch.into_goals();
            let result =
                (self.net).attempt(placer, |net| sweep::prove(net, &survey.values, &goals));
            match result {
                Ok(()) => self.allowance += GATES_A_CNOT * gain,
                Err(Refusal::TooLarge(size)) => {
                    self.max_gates = self
                        .max_gates
                        .min(gates * MAX_REWRITE_GATES / size * 15 / 16);
                    survey.is_partial = true;
                }
                Err(Refusal::Underived) => _ = placer.meter.proved(Err::<(), _>(Unproved::Differs)),
                Err(Refusal::Failed) => {}
            }
            self.allowance = self.allowance.saturating_sub(gates);
            self.is_stirred |= matches!(result, Ok(()) | Err(Refusal::TooLarge(_)));
        }
        Some(Task::Prove(survey))
    }

    fn uncontrol(&mut self, mut atoms: Vec<Atom>, placer: &mut Placer<'_, '_>) -> Option<Task> {
        let net = &mut self.net;
        for early in std::iter::from_fn(|| atoms.pop()).take(BATCH) {
            let is_toffoli = early.shape == Shape::Toffoli && net.is_live(early.first);
            net.work += 8;
            for leg in early.controls().filter(|_| is_toffoli) {
                let wire = net.wire_of(leg);
                if let Some(late) = net.needless_control(leg)
                    && (net.attempt(placer, |net| net.take_control_off(early, late, wire))).is_ok()
                {
                    break;
                }
            }
            if !placer.meter.has_credit() {
                break;
            }
        }
        Some(if atoms.is_empty() {
            self.survey(Aim::Relax)
        } else {
            Task::Uncontrol(atoms)
        })
    }
}
