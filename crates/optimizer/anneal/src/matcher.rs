//! A library, compiled for annealing.

use std::sync::Arc;

use regraft_rules::{AngleExpr, Library, MAX_VARIABLES, Pattern, RuleIx};
use rustc_hash::FxHashSet;

use crate::colour::Colours;
use crate::kinds::{Energy, Kinds};
use crate::moves::Move;
use crate::pair_lemmas::Lemmas;
use crate::plan::Planner;
use crate::side::MAX_LEFT;
use crate::trace::Trace;
use crate::trie::{Growth, Leaf, Trie, TrieBuilder};

/// A matcher whose image unpacks to more is planned anew.
const MAX_IMAGE_BYTES: u64 = 64 << 20;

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
        let mut matcher = Self {
            lemmas: Lemmas::find(&library),
            library,
            colours,
            kinds,
            moves: Vec::new(),
            trie: Trie::default(),
        };
        (matcher.moves, matcher.trie) = matcher.load().unwrap_or_else(|| matcher.plan());
        matcher
    }

    fn rise(&self, index: RuleIx) -> Energy {
        let rule = &self.library.rules()[index.0 as usize];
        self.kinds.energy(&rule.right) - self.kinds.energy(&rule.left)
    }

    fn plan(&self) -> (Vec<Move>, Trie) {
        let (mut moves, rules) = (self.library.moves(), self.library.rules());
        // The moves that most tries look for get the first choice of nodes. Long ones can then
        // follow the short.
        moves.sort_by_cached_key(|&index| (self.rise(index), rules[index.0 as usize].left.len()));
        let (mut draft, mut seen) = (TrieBuilder::default(), FxHashSet::default());
        let mut kept = Vec::new();
        for index in moves {
            if let Some((compiled, signature)) = self.compile(index, &draft)
                && !seen.contains(&signature)
            {
                let (rise, index) = (self.rise(index), kept.len() as u32);
                draft.insert(&signature.0, Leaf { rise, index });
                kept.push(compiled);
                seen.insert(signature);
            }
        }
        (kept, Trie::new(&draft))
    }

    /// Its moves and trie, for the library's [image](Library::image).
    pub fn image(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(&(&self.moves, &self.trie)).expect("they are plain data");
        zstd::bulk::compress(&bytes, zstd::DEFAULT_COMPRESSION_LEVEL).expect("the level is valid")
    }

    /// Reads those, if the library has them. They are not checked: wrong ones could only give steps that
    /// the checker refuses.
    fn load(&self) -> Option<(Vec<Move>, Trie)> {
        let image = self.library.matcher_image();
        let size = zstd::zstd_safe::get_frame_content_size(image).ok()??;
        let bytes = zstd::bulk::decompress(image, size.min(MAX_IMAGE_BYTES) as usize).ok()?;
        let (mut moves, trie): (Vec<Move>, Trie) = postcard::from_bytes(&bytes).ok()?;
        for compiled in &mut moves {
            compiled.right = self.library.rule(compiled.rule)?.right.clone();
        }
        Some((moves, trie))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_gives_the_planned_matcher_and_one_that_is_cut_short_is_planned_anew() {
        let planned = Matcher::new(Library::builtin());
        let rights = |it: &Matcher| Vec::from_iter(it.moves.iter().map(|it| it.right.clone()));
        let whole = planned.image();
        for given in [&whole[..], &whole[..whole.len() / 2]] {
            let image = Library::builtin().image(given);
            let matcher = Matcher::new(Library::from_image(&image).unwrap().into());
            assert_eq!(matcher.load().is_some(), given == whole);
            assert!(matcher.image() == whole && rights(&matcher) == rights(&planned));
        }
    }
}
