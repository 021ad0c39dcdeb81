//! Shortening runs of one-qubit gates.
//!
//! Lowering leaves Hadamards that undo each other, or would but for a quarter turn between
//! them. A library changes frame either with a gate that is its own inverse, or with a root of its flip.

use regraft_circuit::{Angle, Circuit, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, Pattern, Rule, RuleIx};
use regraft_tile::recorder::Recorder;
use regraft_tile::shape::Tokened;

use super::rules::named;

/// The most one-qubit gates in a row that are respelt together.
pub(super) const MAX_WORD: usize = 32;

const SHORTENINGS: [&str; 9] = [
    "drop_zero",
    "cancel_h",
    "cancel_x",
    "merge_rz",
    "x_past_rz",
    "x_past_h",
    "h_z_h",
    "h_s_h",
    "h_sdg_h",
];

/// The same for a library on `sx` that the search cannot use in its own gates.
const SHORTENINGS_IN_SX: [&str; 9] = [
    "drop_zero",
    "spell_sx_sx",
    "cancel_x",
    "merge_rz",
    "x_past_rz",
    "spell_x_past_sx",
    "spell_sx_z_sx",
    "spell_sx_s_sx",
    "spell_sx_sdg_sx",
];

/// One-qubit gates in a row, each with the number by which steps name it.
pub(super) type Word = Vec<(Op, u32)>;

pub(crate) struct WordRules {
    hadamard: Kind,
    /// Each drops gates, drops a Hadamard, or moves a flip later, so using them comes to an end.
    shortenings: Vec<(RuleIx, Rule)>,
}

impl WordRules {
    pub fn find(library: &Library) -> Option<Self> {
        Self::of(library, "h", &SHORTENINGS).or_else(|| Self::of(library, "sx", &SHORTENINGS_IN_SX))
    }

    /// With rules that leave no flip in a word with an `h`, so that equal words come out alike.
    pub(super) fn absorbing_flips(library: &Library) -> Option<Self> {
        let more = ["h_past_x", "h_rz_past_x", "z_past_rx"];
        Self::of(library, "h", &[&SHORTENINGS[..], &more].concat())
    }

    fn of(library: &Library, hadamard: &str, names: &[&str]) -> Option<Self> {
        let rules = names.iter().map(|name| named(library, name));
        Some(Self {
            hadamard: library.gate_set().kind(hadamard)?,
            shortenings: rules.collect::<Option<_>>()?,
        })
    }

    /// The one-qubit gates in a row that start with `node`, if they change frame more than once and
    /// are more than a rotation about the other axis.
    pub(super) fn word(&self, tile: &Tokened, node: Node) -> Option<Vec<Node>> {
        let start = Port::new(node, 0);
        let is_single = |at: &Port| {
            tile.token(at.node()).kind().is_gate() && tile.graph.wires(at.node()).len() == 1
        };
        let is_first =
            is_single(&start) && !tile.beside(start, false).is_some_and(|at| is_single(&at));
        let word = || {
            let all = std::iter::once(start).chain(tile.along(start, true));
            all.take_while(is_single).take(MAX_WORD).map(Port::node)
        };
        let is_hadamard = |at: &Node| tile.token(*at).kind() == self.hadamard;
        is_first.then(|| word().filter(is_hadamard).nth(1))??;
        let word: Vec<Node> = word().collect();
        (!matches!(word[..], [_, middle, _] if !is_hadamard(&middle))).then_some(word)
    }

    /// The steps that shorten a word, if any do.
    pub fn shorten(&self, circuit: &Circuit) -> Option<Vec<Step>> {
        let ops = circuit.gates.iter().map(|gate| gate.op.clone());
        let mut word: Word = ops.zip(0..).collect();
        let mut recorder = Recorder::new(word.len());
        self.shorten_word(&mut word, &mut recorder);
        (recorder.finish().ok()).filter(|_| word.len() < circuit.gates.len())
    }

    /// Shortens `word` by further steps.
    pub(super) fn shorten_word(&self, word: &mut Word, recorder: &mut Recorder) {
        while let Some((at, (ix, rule), angles)) = (self.shortenings.iter()).find_map(|listed| {
            let mut places = word.windows(listed.1.left.len()).enumerate();
            places.find_map(|(at, gates)| Some((at, listed, bind(&listed.1.left, gates)?)))
        }) {
            let numbers = recorder.record(*ix, word[at].1, rule.right.len());
            let made = rule.right.iter().map(|pattern| pattern.gate(&angles).op);
            word.splice(at..at + rule.left.len(), made.zip(numbers));
        }
    }
}

/// The values of a left side's variables, which it names in order, if it fits `gates`.
fn bind(left: &[Pattern], gates: &[(Op, u32)]) -> Option<Vec<Angle>> {
    let mut angles = Vec::new();
    for (pattern, (op, _)) in left.iter().zip(gates) {
        (pattern.kind == op.kind).then_some(())?;
        match pattern.angle.as_constant() {
            Some(turns) => (op.angle.as_turns() == Some(turns)).then_some(())?,
            None => angles.push(op.angle.clone()),
        }
    }
    Some(angles)
}
