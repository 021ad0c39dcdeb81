//! Shortening runs of one-qubit gates.
//!
//! Lowering leaves Hadamards that undo each other, or would but for a quarter turn between
//! them. A library changes frame either with a gate that is its own inverse, or with a root of its flip.

use std::ops::RangeFrom;

use regraft_circuit::{Angle, Circuit, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};

use super::rules::{QUARTER, named};
use crate::forms::{Forms, one};
use crate::shape::Tokened;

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

/// One-qubit gates in a row, each with the number by which steps name it.
pub(super) type Word = Vec<(Op, u32)>;

pub(crate) struct WordRules {
    hadamard: Kind,
    /// Each drops gates, drops a Hadamard, or moves a flip later, so using them comes to an end.
    shortenings: Vec<(RuleIx, Rule)>,
}

impl WordRules {
    pub(super) fn find(library: &Library, forms: &Forms) -> Option<Self> {
        let kinds = || library.gate_set().kinds();
        let mut pairs = kinds().flat_map(|rz| kinds().map(move |flip| (rz, flip)));
        pairs.find_map(|(rz, flip)| {
            kinds().find_map(|hadamard| Self::with(library, forms, [rz, flip, hadamard]))
        })
    }

    fn with(library: &Library, forms: &Forms, [rz, flip, hadamard]: [Kind; 3]) -> Option<Self> {
        let [x, h] = [flip, hadamard].map(|kind| one(kind, AngleExpr::ZERO, 0));
        let q = |count| one(rz, AngleExpr::from_turns(count * QUARTER), 0);
        let r = |a, b| {
            let mut angle = AngleExpr::ZERO;
            angle.coefficients[..2].copy_from_slice(&[a, b]);
            one(rz, angle, 0)
        };
        let listed = |sides: [(&[Pattern], &[Pattern]); 9]| {
            let rules = sides.into_iter().map(|(left, right)| {
                let ix = forms.get(left, right)?;
                Some((ix, library.rules()[ix.0 as usize].clone()))
            });
            rules.collect::<Option<_>>()
        };
        let with_involution = listed([
            (&[q(0)], &[]),
            (&[h, h], &[]),
            (&[x, x], &[]),
            (&[r(1, 0), r(0, 1)], &[r(1, 1)]),
            (&[x, r(1, 0)], &[r(-1, 0), x]),
            (&[x, h], &[h, q(2)]),
            (&[h, q(2), h], &[x]),
            (&[h, q(1), h], &[q(3), h, q(3)]),
            (&[h, q(3), h], &[q(1), h, q(1)]),
        ]);
        let with_root = || {
            listed([
                (&[q(0)], &[]),
                (&[h, h], &[x]),
                (&[x, x], &[]),
                (&[r(1, 0), r(0, 1)], &[r(1, 1)]),
                (&[x, r(1, 0)], &[r(-1, 0), x]),
                (&[x, h], &[h, x]),
                (&[h, q(2), h], &[q(2)]),
                (&[h, q(1), h], &[q(1), h, q(1)]),
                (&[h, q(3), h], &[q(3), h, q(3)]),
            ])
        };
        Some(Self {
            hadamard,
            shortenings: with_involution.or_else(with_root)?,
        })
    }

    /// With rules that leave no flip in a word with an `h`, so that equal words come out alike.
    pub(super) fn absorbing_flips(library: &Library) -> Option<Self> {
        let more = ["h_past_x", "h_rz_past_x", "z_past_rx"];
        let rules = SHORTENINGS
            .iter()
            .chain(&more)
            .map(|name| named(library, name));
        Some(Self {
            hadamard: library.gate_set().kind("h")?,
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
    pub(super) fn shorten(&self, circuit: &Circuit) -> Option<Vec<Step>> {
        let ops = circuit.gates.iter().map(|gate| gate.op.clone());
        let mut word: Word = ops.zip(0..).collect();
        let (mut steps, mut numbers) = (Vec::new(), word.len() as u32..);
        self.shorten_word(&mut word, &mut steps, &mut numbers);
        (word.len() < circuit.gates.len()).then_some(steps)
    }

    /// Shortens `word` by further `steps`, whose gates take the next `numbers`.
    pub(super) fn shorten_word(
        &self,
        word: &mut Word,
        steps: &mut Vec<Step>,
        numbers: &mut RangeFrom<u32>,
    ) {
        while let Some((at, (ix, rule), angles)) = (self.shortenings.iter()).find_map(|listed| {
            let mut places = word.windows(listed.1.left.len()).enumerate();
            places.find_map(|(at, gates)| Some((at, listed, bind(&listed.1.left, gates)?)))
        }) {
            steps.push(Step {
                rule: *ix,
                anchor: word[at].1,
            });
            let made = rule.right.iter().map(|pattern| pattern.gate(&angles).op);
            word.splice(at..at + rule.left.len(), made.zip(&mut *numbers));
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
