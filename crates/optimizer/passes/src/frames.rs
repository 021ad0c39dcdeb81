//! Taking off the local Cliffords that a compiler has put around the CNOTs.
//!
//! A device's gate has a direction, and compilers move quarter turns through it. The circuit is then
//! the same but for a *frame* at each CNOT: whether it is reversed, and by how many quarter turns each
//! port is twisted about its own axis. The frames that leave the fewest one-qubit gates nearly always
//! give back the circuit that was compiled, which the later stages know.

mod gaps;
mod paulis;
mod plan;

use regraft_circuit::{Circuit, Kind};
use regraft_diff::graph::{Node, Port};
use regraft_diff::{Step, fold_steps};
use regraft_provers::Unproved;
use regraft_rules::{Library, Rule, RuleIx};
use regraft_tile::backlog::Finder;
use regraft_tile::draft::Draft;
use regraft_tile::instances::Instance;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;
use rustc_hash::FxHashMap;

use self::gaps::{GATE, Gaps};
use super::PassRules;
use super::align::Chain;
use super::stage::{Setting, Stage, start_if};
use super::words::{MAX_WORD, WordRules};

/// The most rewrites that are kept for their like to come again.
const MAX_KNOWN: usize = 1 << 14;
/// The frames must save this much for each CNOT. A circuit that saves less was mostly written as it
/// stands, and its own frames are those that later stages know (see `journal/spellings.md`).
const LEAST_SAVING: i32 = GATE + GATE / 4;
/// The same where a compiler's routing has been taken off. That circuit is known to be compiled.
const LEAST_SAVING_UNROUTED: i32 = GATE / 8;
/// A large tile is read only if so many stretches of it, of so many gates, save half of that.
const SAMPLES: usize = 8;
const SAMPLE_GATES: usize = 1024;

/// What is done to one CNOT.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Frame {
    is_reversed: bool,
    /// By the side that each port has before the reversal.
    twists: [u8; 2],
    /// Whether each is [crossed](paulis), within its twist.
    crossings: [bool; 2],
}

pub(crate) struct FrameRules {
    /// `h`, `x`, `rz` and `cx`.
    kinds: [Kind; 4],
    words: WordRules,
    reverse: (RuleIx, Rule),
    /// By side, for one to three quarter turns.
    twists: [[(RuleIx, Rule); 3]; 2],
    /// By side.
    crossings: [(RuleIx, Rule); 2],
    weighed: gaps::Weighed,
}

impl FrameRules {
    pub fn find(library: &Library) -> Option<Self> {
        let rule = |name| super::rules::named(library, name);
        let twists =
            |[one, two, three]: [&'static str; 3]| Some([rule(one)?, rule(two)?, rule(three)?]);
        let [h, x, rz, cx] = ["h", "x", "rz", "cx"].map(|name| library.gate_set().kind(name));
        Some(Self {
            kinds: [h?, x?, rz?, cx?],
            words: WordRules::absorbing_flips(library)?,
            reverse: rule("reverse_cx")?,
            crossings: [rule("cross_control")?, rule("cross_target")?],
            weighed: Default::default(),
            twists: [
                twists(["twist_control", "twist_control_twice", "twist_control_back"])?,
                twists(["twist_target", "twist_target_twice", "twist_target_back"])?,
            ],
        })
    }

    /// The steps that give a CNOT its frame, and shorten the words before it.
    fn prove(&self, circuit: &Circuit, frame: Frame) -> Option<Vec<Step>> {
        let mut chain = Chain::new(&self.words, circuit);
        if frame.is_reversed {
            chain.apply(0, &self.reverse)?;
        }
        for (side, turns) in frame
            .twists
            .into_iter()
            .enumerate()
            .filter(|&(_, turns)| turns > 0)
        {
            let twists = &self.twists[side ^ usize::from(frame.is_reversed)];
            chain.apply(0, &twists[usize::from(turns) - 1])?;
        }
        for side in (0..2).filter(|&side| frame.crossings[side]) {
            chain.apply(0, &self.crossings[side ^ usize::from(frame.is_reversed)])?;
        }
        chain.recorder.finish().ok()
    }
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(
        at.rules.frames.is_some() && !at.notes.is_walked && !at.draft.routing.awaits_lap,
        || Reading {
            gaps: Gaps::default(),
            is_sample: at.draft.tile.graph.len() > 4 * SAMPLES * SAMPLE_GATES,
        },
    )
}

struct Reading {
    gaps: Gaps,
    /// Whether only some stretches are read, to tell whether the tile is worth reading.
    is_sample: bool,
}

impl Stage for Reading {
    fn gates(&self, _: &PassRules, _: &Draft, all: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        let all = all();
        if !self.is_sample {
            return all;
        }
        let parts = all.chunks_exact(all.len() / SAMPLES);
        parts
            .flat_map(|part| &part[..SAMPLE_GATES])
            .copied()
            .collect()
    }

    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        if let Some(rules) = &rules.frames {
            self.gaps.read(rules, &placer.draft.tile, node);
        }
    }

    fn finish(mut self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        self.gaps.close(at.rules.frames.as_ref()?);
        let least = match at.draft.routing.is_unrouted && at.draft.routing.is_compiled {
            true => LEAST_SAVING_UNROUTED,
            false => LEAST_SAVING,
        };
        if self.is_sample {
            return start_if(plan::frames(&self.gaps, least / 2).is_some(), || Reading {
                gaps: Gaps::default(),
                is_sample: false,
            });
        }
        let mut frames = plan::frames(&self.gaps, least)?;
        paulis::cross(at.rules.frames.as_ref()?, &self.gaps, &mut frames);
        Some(Box::new(Framing {
            frames: self.gaps.cnots.into_iter().zip(frames).collect(),
            known: FxHashMap::default(),
        }))
    }
}

struct Framing {
    frames: FxHashMap<Node, Frame>,
    known: FxHashMap<(Circuit, Frame), Vec<Instance>>,
}

impl Stage for Framing {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        let Placer { draft, meter, .. } = placer;
        let Some((rules, frame)) = rules.frames.as_ref().zip(self.frames.remove(&node)) else {
            return;
        };
        if draft.tile.token(node).kind() != rules.kinds[3] {
            return;
        }
        let gates = with_words_before(&draft.tile, node);
        if self.known.len() == MAX_KNOWN {
            self.known.clear();
        }
        let key = (cut_out(&draft.tile, &gates).circuit, frame);
        let wins = self.known.entry(key).or_insert_with_key(|(circuit, _)| {
            let steps = meter
                .proved(rules.prove(circuit, frame).ok_or(Unproved::Stuck))
                .unwrap_or_default();
            meter.tries += steps.len() as u64;
            let wins = meter.proved(fold_steps(&draft.library, circuit, &steps));
            wins.into_iter().flatten().map(Instance::from).collect()
        });
        for win in wins {
            if let Some(consumed) = win.consumed(&gates) {
                draft.place(&win.rewrite, &consumed, Finder::Pass, meter);
            }
        }
    }
}

/// The one-qubit gates just before a CNOT, and the CNOT, in time order.
fn with_words_before(tile: &Tokened, cnot: Node) -> Vec<Node> {
    let is_single =
        |at: &Node| tile.token(*at).kind().is_gate() && tile.graph.wires(*at).len() == 1;
    let word = |port| {
        tile.along(port, false)
            .take(MAX_WORD)
            .map(Port::node)
            .take_while(is_single)
    };
    let mut gates: Vec<Node> = [cnot]
        .into_iter()
        .chain(tile.ports(cnot).flat_map(word))
        .collect();
    gates.reverse();
    gates
}
