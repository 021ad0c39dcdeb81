//! Derives equalities from a library's rules by bounded search, and adds them as lemmas.
//!
//! The search rewrites both sides until they meet. It takes circuits that differ by the library's
//! own swaps for one, and reads each rule in both directions. Only the path that it finds is spelt
//! out in steps.

mod commutation;
mod index;
mod search;
mod steps;

use std::sync::OnceLock;

use rustc_hash::FxHashMap;

use self::commutation::Commutation;
use self::index::Index;
use crate::header::{Header, check_shape};
use crate::lemma::{Appendix, Kept};
use crate::normal::{Sides, rebind_variables};
use crate::{Lemma, Library, Pattern, Rule, RuleIx, Step};

/// A rule, read from left to right or back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reading {
    rule: RuleIx,
    is_reversed: bool,
}

/// Steps from each side of an equality to one circuit, as readings and their anchors.
#[derive(Debug, Default)]
pub struct Derivation([Vec<(Reading, u32)>; 2]);

/// A library that grows by lemmas.
pub struct Deriver<'a> {
    library: &'a Library,
    /// With kinds for the defined gates.
    pub(crate) header: Header,
    /// The listed rules, and then the lemmas.
    rules: Vec<Rule>,
    lemmas: Vec<Lemma>,
    by_sides: FxHashMap<Sides, RuleIx>,
    /// The reverses that bind their variables only once those are changed.
    rebound: FxHashMap<RuleIx, Sides>,
    commutation: Commutation,
    /// Made for the first search.
    index: OnceLock<Index>,
}

impl<'a> Deriver<'a> {
    /// Starts from the listed rules of `library`, and its definitions.
    pub fn new(library: &'a Library) -> Self {
        let mut header = library.header.clone();
        header.name_defined_gates(true);
        let unfoldings: Vec<Rule> = header.unfoldings().collect();
        let mut deriver = Self {
            library,
            commutation: Commutation::new(&header),
            header,
            rules: Vec::new(),
            lemmas: Vec::new(),
            by_sides: FxHashMap::default(),
            rebound: FxHashMap::default(),
            index: OnceLock::new(),
        };
        for rule in library.listed_rules() {
            deriver.push(rule.clone());
        }
        for rule in unfoldings {
            let lemma = Lemma {
                is_definition: true,
                ..Lemma::default()
            };
            deriver.add_lemma(rule, lemma);
        }
        deriver
    }

    /// The rule or lemma with just these gates, in this order and on these wires.
    pub fn find(&self, sides: &Sides) -> Option<RuleIx> {
        self.by_sides.get(sides).copied()
    }

    /// The listed rules, and then the lemmas so far.
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// Looks for a derivation among at most `budget` circuits, and takes those met off the budget.
    pub fn search(&self, sides: &Sides, budget: &mut usize) -> Option<Derivation> {
        let index = self.index.get_or_init(|| {
            let mut index = Index::default();
            (0..self.rules.len()).for_each(|rule| self.file(&mut index, RuleIx(rule as u32)));
            index
        });
        let paths = search::meet(self, index, sides, budget)?;
        Some(steps::spell(self, sides, &paths))
    }

    /// Adds the lemma that [`Deriver::search`] has derived. `None` if it has not the form of a rule.
    pub fn add(&mut self, [left, right]: Sides, derivation: Derivation) -> Option<RuleIx> {
        let rule = self.header.admit(left, right).ok()?;
        let steps = derivation.0.map(|steps| {
            let step = |(reading, anchor)| Step {
                rule: self.forwards(reading),
                anchor,
            };
            steps.into_iter().map(step).collect()
        });
        let lemma = Lemma {
            steps,
            is_definition: false,
        };
        // It may be the reverse that has just been added for its own derivation.
        let known = self.find(&[rule.left.clone(), rule.right.clone()]);
        Some(known.unwrap_or_else(|| self.add_lemma(rule, lemma)))
    }

    /// The rule or lemma with these sides, which is derived if need be.
    pub fn derive(&mut self, sides: &Sides, budget: &mut usize) -> Option<RuleIx> {
        self.find(sides).or_else(|| {
            let derivation = self.search(sides, budget)?;
            self.add(sides.clone(), derivation)
        })
    }

    /// Takes over the lemmas that the library has. No other may have been added.
    pub fn adopt_lemmas(&mut self) {
        let rules = self.library.rules()[self.rules.len()..].iter();
        for (rule, lemma) in rules.zip(&self.library.appendix.lemmas) {
            self.add_lemma(rule.clone(), lemma.clone());
        }
    }

    /// The library with these `moves`, and the lemmas that they and `used` rest on.
    pub fn library_with(
        &self,
        used: impl IntoIterator<Item = RuleIx>,
        moves: Vec<RuleIx>,
    ) -> Library {
        let appendix = Appendix {
            moves: Some(moves),
            ..Appendix::default()
        };
        self.finish(used, appendix)
    }

    /// The same, with the moves and settings of `appendix`.
    pub(crate) fn finish(
        &self,
        used: impl IntoIterator<Item = RuleIx>,
        mut appendix: Appendix,
    ) -> Library {
        let moves = appendix.moves.iter().flatten().copied();
        let listed = self.library.listed_rules().len();
        let kept = Kept::new(listed, &self.lemmas, used.into_iter().chain(moves));
        if let Some(moves) = &mut appendix.moves {
            moves.iter_mut().for_each(|rule| *rule = kept.number(*rule));
            moves.sort_unstable();
            moves.dedup();
        }
        let rules;
        (rules, appendix.lemmas) = kept.select(&self.rules, &self.lemmas);
        let library = self.library.extend(rules, appendix);
        library.expect("the gates have made a set before")
    }

    /// Takes the steps on trust.
    pub(crate) fn add_lemma(&mut self, rule: Rule, lemma: Lemma) -> RuleIx {
        self.lemmas.push(lemma);
        self.push(rule)
    }

    fn push(&mut self, rule: Rule) -> RuleIx {
        let number = RuleIx(self.rules.len() as u32);
        let sides = [rule.left.clone(), rule.right.clone()];
        self.by_sides.entry(sides).or_insert(number);
        self.commutation.learn(number, &rule);
        let is_bare = |gate: &Pattern| {
            gate.angle.as_constant().is_some() || gate.angle.as_variable().is_some()
        };
        if !rule.right.iter().all(is_bare) {
            let reverse = rebind_variables([rule.right.clone(), rule.left.clone()]);
            self.rebound.extend(reverse.map(|sides| (number, sides)));
        }
        self.rules.push(rule);
        if let Some(mut index) = self.index.take() {
            self.file(&mut index, number);
            self.index = index.into();
        }
        number
    }

    /// Lets the search use a rule, in each direction in which it can be matched.
    fn file(&self, index: &mut Index, number: RuleIx) {
        if self.commutation.knows(&self.rules[number.0 as usize]) {
            return;
        }
        for is_reversed in [false, true] {
            let reading = Reading {
                rule: number,
                is_reversed,
            };
            let [left, right] = self.sides(reading);
            if !is_reversed || check_shape(left, right).is_ok() {
                index.insert(left, reading, |other| self.sides(other) == [left, right]);
            }
        }
    }

    fn sides(&self, reading: Reading) -> [&[Pattern]; 2] {
        let Rule { left, right, .. } = &self.rules[reading.rule.0 as usize];
        match reading.is_reversed {
            false => [left, right],
            true => (self.rebound.get(&reading.rule)).map_or([right, left], |[a, b]| [a, b]),
        }
    }

    /// A rule that says `reading` from left to right. A reverse takes one step from its right side.
    fn forwards(&mut self, reading: Reading) -> RuleIx {
        let [left, right] = self.sides(reading).map(<[_]>::to_vec);
        self.find(&[left.clone(), right.clone()])
            .unwrap_or_else(|| {
                let rule = self.header.admit(left, right);
                let step = Step {
                    rule: reading.rule,
                    anchor: 0,
                };
                let lemma = Lemma {
                    steps: [Vec::new(), vec![step]],
                    is_definition: false,
                };
                self.add_lemma(
                    rule.expect("only rules with a reverse are read back"),
                    lemma,
                )
            })
    }
}
