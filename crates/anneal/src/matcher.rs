//! A library, compiled for annealing.

use std::sync::Arc;

use regraft_rules::{AngleExpr, Library, MAX_VARIABLES, Pattern, Rule, RuleIx};
use rustc_hash::FxHashSet;

use crate::colour::Colours;
use crate::kinds::Kinds;
use crate::moves::Move;
use crate::pair_lemmas::Lemmas;
use crate::plan::Planner;
use crate::side::MAX_LEFT;
use crate::trace::Trace;
use crate::trie::{Growth, Leaf, Trie, TrieBuilder};

/// The rules of a library as moves in one trie. Build it once and share it between threads.
pub struct Matcher {
    pub(crate) library: Arc<Library>,
    pub(crate) colours: Colours,
    pub(crate) kinds: Kinds,
    pub(crate) lemmas: Option<Lemmas>,
    pub(crate) moves: Vec<Move>,
    pub(crate) trie: Trie,
}

/// What makes two moves the same: their left sides, the angles there, and their right sides.
type Signature = (Vec<Growth>, Vec<AngleExpr>, Vec<Pattern>);

impl Matcher {
    /// Compiles the rules that are of use to a walk, once each up to commutation.
    pub fn new(library: Arc<Library>) -> Self {
        let colours = Colours::new(&library);
        let kinds = Kinds::new(&library, &colours);
        let rise = |rule: &Rule| kinds.energy(&rule.right) - kinds.energy(&rule.left);
        let mut rules: Vec<_> = (library.moves().into_iter())
            .map(|index| (rise(&library.rules()[index.0 as usize]), index))
            .collect();
        // The moves that most tries look for get the first choice of nodes. Long ones can then
        // follow the short.
        rules.sort_by_key(|&(rise, index)| (rise, library.rules()[index.0 as usize].left.len()));
        let mut matcher = Self {
            lemmas: Lemmas::find(&library),
            library,
            colours,
            kinds,
            moves: Vec::new(),
            trie: Trie::default(),
        };
        let (mut draft, mut seen) = (TrieBuilder::default(), FxHashSet::default());
        for (rise, index) in rules {
            if let Some((compiled, signature)) = matcher.compile(index, &draft)
                && !seen.contains(&signature)
            {
                draft.insert(
                    &signature.0,
                    Leaf {
                        rise,
                        index: matcher.moves.len() as u32,
                    },
                );
                matcher.moves.push(compiled);
                seen.insert(signature);
            }
        }
        matcher.trie = Trie::new(&draft);
        matcher
    }

    /// The library that was compiled.
    pub fn library(&self) -> &Arc<Library> {
        &self.library
    }

    /// The rules that walks try. The others are commutations, or add nothing to these.
    pub fn rules_in_use(&self) -> impl Iterator<Item = RuleIx> {
        self.moves.iter().map(|compiled| compiled.rule)
    }

    fn compile(&self, index: RuleIx, draft: &TrieBuilder) -> Option<(Move, Signature)> {
        let rule = self.library.rule(index)?;
        let [left, right] = [&rule.left, &rule.right].map(|side| Trace::new(side, &self.colours));
        let untidy = self.is_untidy(&right) || (rule.left.len() > 2 && self.is_untidy(&left));
        if rule.left.len() > MAX_LEFT || untidy || self.has_bystander(&left, &right) {
            return None;
        }
        let (plan, growths) = Planner::plan(&left, |gate| self.kinds.traits(gate), draft)?;
        let compiled = Move::new(&self.library, &self.kinds, index, &left, &plan.order);
        let mut variables: Vec<usize> = (0..rule.variables()).collect();
        variables.sort_by_key(|&variable| compiled.binders[variable]);
        let rename = |gate: &Pattern| self.kinds.upright(renamed(gate, &plan.wires, &variables));
        let angles = plan
            .order
            .iter()
            .map(|&(gate, _)| rename(&rule.left[usize::from(gate)]).angle);
        Some((compiled, (growths, angles.collect(), right.sorted(rename))))
    }

    /// Whether a side has two gates that merge or cancel.
    fn is_untidy(&self, side: &Trace) -> bool {
        let spot = |gate: usize| {
            (
                side.gates[gate].kind,
                side.gates[gate].wires,
                side.runs[gate],
            )
        };
        let shrinks = |gate: &usize| {
            let facts = &self.kinds[side.gates[*gate].kind];
            facts.merge.or(facts.cancel).is_some()
        };
        (0..side.gates.len())
            .filter(shrinks)
            .any(|a| (0..a).any(|b| spot(a) == spot(b)))
    }

    /// Whether one gate can come first, or last, on both sides. A smaller rule then does the same.
    fn has_bystander(&self, left: &Trace, right: &Trace) -> bool {
        let same = |a: usize, b: usize| {
            self.kinds.upright(left.gates[a]) == self.kinds.upright(right.gates[b])
        };
        left.firsts(0).any(|a| right.firsts(0).any(|b| same(a, b)))
            || left.lasts().any(|a| right.lasts().any(|b| same(a, b)))
    }
}

/// `gate` with each wire and variable replaced by its place in the given lists.
fn renamed(gate: &Pattern, wires: &[u8], variables: &[usize]) -> Pattern {
    let mut coefficients = [0; MAX_VARIABLES];
    for (new, &old) in coefficients.iter_mut().zip(variables) {
        *new = gate.angle.coefficients[old];
    }
    let place = |wire| {
        wires
            .iter()
            .position(|&other| other == wire)
            .map_or(wire, |at| at as u8)
    };
    Pattern {
        kind: gate.kind,
        wires: gate.wires.map(place),
        angle: AngleExpr {
            coefficients,
            ..gate.angle
        },
    }
}
