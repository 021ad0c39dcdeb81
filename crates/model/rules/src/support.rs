//! Gives a library the lemmas that the search needs, and says what it cannot support.
//!
//! `libraries/lemmas.rules` derives every need, and the moves of the built-in library, from a short
//! *basis*. So only the basis is searched for in a user's rules, and the other derivations are copied.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::LazyLock;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::lemma::Appendix;
use crate::needs::{NEEDS, SearchKinds};
use crate::normal::Sides;
use crate::{Derivation, Deriver, Lemma, Library, LibraryError, Pattern, Rule, RuleIx, text};

/// The most circuits that the search for one rule of the basis meets. Each takes a few microseconds.
const BASIS_BUDGET: usize = 40_000;
/// The same for a need whose derivation is not stored.
const NEED_BUDGET: usize = 2_000;
/// The same for a need whose stored derivation rests on a missing rule. It may be listed by itself.
const STRANDED_BUDGET: usize = 100;
/// The same for a whole library.
const TOTAL_BUDGET: usize = 300_000;

/// Walks do without a listed rule of up to so many gates a side, if they have the learned moves.
const ENUMERATED_GATES: usize = 6;

/// The gates that are lowered to one `cx`.
const LIKE_CX: [&str; 5] = ["cx", "cy", "cz", "ch", "ecr"];
/// Those that are lowered to one `rzz`, if the search has that.
const LIKE_RZZ: [&str; 3] = ["rzz", "rxx", "ryy"];

static STORED: LazyLock<Stored> = LazyLock::new(|| {
    let (listed, appendix) = Appendix::split(include_str!("../libraries/lemmas.rules"));
    let (header, basis) = text::parse(listed, None).expect("the basis is sound");
    let (appendix, lemmas) = Appendix::parse(&header, appendix).expect("the lemmas were written");
    let sides = basis
        .iter()
        .map(|rule| [rule.left.clone(), rule.right.clone()]);
    Stored {
        sides: sides.chain(lemmas).collect(),
        basis,
        appendix,
    }
});

/// The stored derivations.
struct Stored {
    basis: Vec<Rule>,
    /// Of the basis, and then of the lemmas.
    sides: Vec<Sides>,
    appendix: Appendix,
}

impl Stored {
    fn lemma(&self, place: usize) -> Option<&Lemma> {
        self.appendix
            .lemmas
            .get(place.checked_sub(self.basis.len())?)
    }

    fn moves(&self) -> &[RuleIx] {
        self.appendix.moves.as_deref().unwrap_or_default()
    }
}

/// A part of the search that a library cannot support.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageOff {
    /// Its name.
    pub stage: String,
    /// What it does.
    pub title: String,
    /// The rules that would turn it on. None does if the library's gates are the cause.
    pub lacks: Vec<String>,
}

impl fmt::Display for StageOff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}) ", self.title, self.stage)?;
        match &self.lacks[..] {
            [] => write!(f, "cannot work in the library's gates"),
            lacks => write!(f, "lacks `{}`", lacks.join("`, `")),
        }
    }
}

/// What one library's rules give of the stored ones and of the needs.
struct Support<'a> {
    deriver: Deriver<'a>,
    kinds: SearchKinds,
    /// The library's rule or lemma for each stored one.
    stored: Vec<Option<RuleIx>>,
    needs: Vec<Option<RuleIx>>,
    budget: usize,
}

impl<'a> Support<'a> {
    /// As far as the basis.
    fn of_basis(library: &'a Library) -> Self {
        let deriver = Deriver::new(library);
        let mut support = Self {
            kinds: SearchKinds::of(&deriver.header),
            deriver,
            stored: vec![None; STORED.sides.len()],
            needs: Vec::new(),
            budget: TOTAL_BUDGET,
        };
        // Cheap searches come first, since what they find may help the others.
        for budget in [BASIS_BUDGET / 20, BASIS_BUDGET] {
            for (place, rule) in STORED.basis.iter().enumerate() {
                support.stored[place] = support.derive_basis(rule, budget);
            }
        }
        support
    }

    fn new(library: &'a Library) -> Self {
        let mut support = Self::of_basis(library);
        for place in STORED.basis.len()..STORED.sides.len() {
            support.stored[place] = support.copy(place);
        }
        let stored: FxHashSet<_> = STORED.sides.iter().map(|[a, b]| (a, b)).collect();
        let derive = |need: &Rule| match stored.contains(&(&need.left, &need.right)) {
            true => support.derive(need, STRANDED_BUDGET),
            false => support.derive(need, NEED_BUDGET),
        };
        support.needs = NEEDS.rules().iter().map(derive).collect();
        support
    }

    /// A long rule of the basis follows from no small ones, so it is hardly searched for.
    fn derive_basis(&mut self, rule: &Rule, most: usize) -> Option<RuleIx> {
        let is_long = rule.left.len() > ENUMERATED_GATES;
        self.derive(rule, if is_long { most / 20 } else { most })
    }

    fn derive(&mut self, rule: &Rule, most: usize) -> Option<RuleIx> {
        let sides = self.kinds.translate([&rule.left, &rule.right])?;
        // Even with nothing left, a rule is found in another order of its gates.
        let granted = most.min(self.budget).max(1);
        let mut left = granted;
        let rule = self.deriver.derive(&sides, &mut left);
        self.budget = self.budget.saturating_sub(granted - left);
        rule
    }

    /// The stored lemma at `place`, if it is listed or its premises are there.
    fn copy(&mut self, place: usize) -> Option<RuleIx> {
        let [left, right] = &STORED.sides[place];
        let sides = self.kinds.translate([left, right])?;
        self.deriver.find(&sides).or_else(|| {
            let (lemma, [left, right]) = (STORED.lemma(place)?, sides);
            let own = |premise: RuleIx| self.stored[premise.0 as usize];
            lemma
                .premises()
                .try_for_each(|premise| own(premise).map(drop))?;
            let lemma = lemma.renumbered(|premise| own(premise).unwrap_or_default());
            let rule = self.deriver.header.admit(left, right).ok()?;
            Some(self.deriver.add_lemma(rule, lemma))
        })
    }

    fn learned_moves(&self) -> Vec<RuleIx> {
        let moves = STORED.moves().iter();
        moves
            .filter_map(|rule| self.stored[rule.0 as usize])
            .collect()
    }

    /// Whether the search should work in its own gates though some are only defined: they are enough
    /// for most moves, and no gate costs less than the `cx`, `rz` or `rzz` that it is lowered to. Angles
    /// too are brought into their range only by the spelling.
    fn should_lower_for_search(&self) -> bool {
        let header = &self.deriver.header;
        let gates = header
            .gate_set(true)
            .expect("the search's gates make a set");
        let kinds = header.kind("cx").zip(header.kind("rz"));
        let Some((cx, rz)) = kinds.filter(|_| self.kinds.are_complete()) else {
            return false;
        };
        let is_met = |&need: &usize| self.needs[need].is_some();
        let rzz = (header.kind("rzz")).filter(|_| NEEDS.of_stage("rzz").iter().all(is_met));
        let lowers_well = |kind| {
            let covers = |part| gates.cost(part).two_qubit <= gates.cost(kind).two_qubit;
            match gates.arity(kind) {
                1 => self.kinds.contains(kind) || covers(rz),
                _ if LIKE_RZZ.contains(&gates.name(kind)) => rzz.is_some_and(covers),
                _ => LIKE_CX.contains(&gates.name(kind)) && covers(cx),
            }
        };
        (gates.kinds()).any(|kind| !header.is_declared(kind) || gates.has_range(kind))
            && gates.kinds().all(lowers_well)
            && 2 * self.learned_moves().len() > STORED.moves().len()
    }

    /// What walks should try. Training has weighed the small rules on the search's own gates, and
    /// those that it left out only slow walks down.
    fn moves(&self, library: &Library, is_lowered_for_search: bool) -> Vec<RuleIx> {
        let (header, learned) = (&self.deriver.header, self.learned_moves());
        let is_usable = |gate: &Pattern| match is_lowered_for_search {
            true => self.kinds.contains(gate.kind) || self.kinds.is_rzz(gate.kind),
            false => header.is_declared(gate.kind),
        };
        let listed = library.listed_rules().len() as u32;
        let is_foreign = learned.iter().any(|rule| rule.0 >= listed);
        let has_all = is_foreign && 10 * learned.len() >= 9 * STORED.moves().len();
        let is_weighed = |rule: &Rule| {
            let is_plain =
                |gate: &Pattern| self.kinds.contains(gate.kind) && gate.angle.constant << 2 == 0;
            rule.left.len().max(rule.right.len()) <= ENUMERATED_GATES && rule.gates().all(is_plain)
        };
        let rule = |index: &RuleIx| &self.deriver.rules()[index.0 as usize];
        // A long rule of the basis is there only for lemmas.
        let basis = &self.stored[..STORED.basis.len()];
        let is_wanted = |index: &RuleIx| {
            let is_outdone = has_all && is_weighed(rule(index));
            let is_long = rule(index).left.len() > ENUMERATED_GATES;
            !(is_outdone || (is_long && basis.contains(&Some(*index))))
        };
        let moves = (0..listed).map(RuleIx).filter(is_wanted).chain(learned);
        let with_rzz = NEEDS.of_stage("rzz_moves").iter();
        moves
            .chain(with_rzz.filter_map(|&need| self.needs[need]))
            .filter(|index| rule(index).gates().all(is_usable))
            .collect()
    }

    fn finish(mut self, library: &Library, fusions: &str) -> Library {
        let is_lowered_for_search = self.should_lower_for_search();
        let fusions = self.deriver.add_fusions(fusions);
        let appendix = Appendix {
            lemmas: Vec::new(),
            fusions: fusions.len(),
            is_lowered_for_search,
            moves: Some(self.moves(library, is_lowered_for_search)),
        };
        let used = self.stored[..STORED.basis.len()].iter().chain(&self.needs);
        let unfoldings = self
            .deriver
            .header
            .unfoldings()
            .filter(|_| is_lowered_for_search);
        let unfoldings = unfoldings.filter_map(|rule| self.deriver.find(&[rule.left, rule.right]));
        self.deriver.finish(
            used.flatten().copied().chain(unfoldings).chain(fusions),
            appendix,
        )
    }
}

impl Library {
    /// The listed rules, with a lemma for each need of the search and each learned move that follows
    /// from them and is not among them, and with fusions. The result depends on nothing but those rules.
    pub fn with_lemmas(&self) -> Library {
        self.with_lemmas_and_fusions(include_str!("../libraries/fusions.txt"))
    }

    /// The same with other fusions, in the format of `libraries/fusions.txt`.
    pub fn with_lemmas_and_fusions(&self, fusions: &str) -> Library {
        Support::new(self).finish(self, fusions)
    }

    /// Whether inputs are lowered into gates that the library only defines, so that a result must be
    /// spelt in the declared ones.
    pub fn is_lowered_for_search(&self) -> bool {
        self.appendix.is_lowered_for_search
    }

    /// The parts of the search that this library's rules and lemmas do not support.
    pub fn stages_off(&self) -> Vec<StageOff> {
        (self.stages_off.get_or_init(|| self.find_stages_off())).clone()
    }

    fn find_stages_off(&self) -> Vec<StageOff> {
        let (kinds, by_sides) = (SearchKinds::of(&self.header), self.by_sides());
        let has = |[left, right]: [&[Pattern]; 2]| {
            let sides = kinds.translate([left, right]);
            sides.is_some_and(|[left, right]| by_sides.contains_key(&[&left[..], &right]))
        };
        // For each stored rule, the rules of the basis that it waits for.
        let mut lacking: Vec<BTreeSet<usize>> = Vec::new();
        for (place, [left, right]) in STORED.sides.iter().enumerate() {
            let premises = STORED.lemma(place).map(Lemma::premises);
            lacking.push(match premises {
                _ if has([left, right]) => BTreeSet::new(),
                Some(all) => all
                    .flat_map(|rule| &lacking[rule.0 as usize])
                    .copied()
                    .collect(),
                None => [place].into(),
            });
        }
        let gates = NEEDS.gate_set();
        let show = |rule: &Rule| rule.display(&gates).to_string();
        let off =
            |stage: &str, title: &str, basis: BTreeSet<usize>, others: Vec<String>| StageOff {
                stage: stage.into(),
                title: title.into(),
                lacks: (basis
                    .iter()
                    .map(|&place| show(&STORED.basis[place]))
                    .chain(others))
                .collect(),
            };
        let mut stages = Vec::new();
        for stage in (NEEDS.stages.iter()).filter(|it| NEEDS.concerns(it, &self.header)) {
            let unmet = stage
                .needs
                .iter()
                .filter(|&&need| self.met_needs()[need].is_none());
            let unmet: BTreeSet<usize> = unmet.copied().collect();
            let (mut basis, mut others) = (BTreeSet::new(), Vec::new());
            for need in unmet.iter().map(|&need| &NEEDS.rules()[need]) {
                let is_need = |[left, right]: &Sides| *left == need.left && *right == need.right;
                match STORED.sides.iter().position(is_need) {
                    Some(place) => basis.extend(&lacking[place]),
                    None if has([&need.left, &need.right]) => {}
                    None => others.push(show(need)),
                }
            }
            stages.extend((!unmet.is_empty()).then(|| off(stage.name, stage.title, basis, others)));
        }
        let moves = || STORED.moves().iter().map(|rule| &lacking[rule.0 as usize]);
        let lost = moves().filter(|basis| !basis.is_empty()).count();
        if lost > 0 {
            let title = format!(
                "{lost} of the {} learned moves of walks",
                STORED.moves().len()
            );
            stages.push(off(
                "moves",
                &title,
                moves().flatten().copied().collect(),
                Vec::new(),
            ));
        }
        stages
    }

    /// The edition that supports every stage which its gates allow, and how many rules it adds. None
    /// of those is found to follow from the others.
    pub fn completed(&self) -> Result<(Library, usize), LibraryError> {
        let mut header = self.header.clone();
        header.name_defined_gates(true);
        let kinds = SearchKinds::of(&header);
        let with = |added: &[Rule]| {
            Library::assemble(header.clone(), [self.listed_rules(), added].concat())
        };
        let translate = |rule: &Rule| {
            let [left, right] = kinds.translate([&rule.left, &rule.right])?;
            header.admit(left, right).ok()
        };
        // Each rule that is added may make later ones follow, and earlier ones too.
        let (mut support, mut added) = (Support::of_basis(self), Vec::new());
        for rule in &STORED.basis {
            support.budget = TOTAL_BUDGET;
            if support.derive_basis(rule, BASIS_BUDGET).is_none()
                && let Some(rule) = translate(rule)
            {
                (support.deriver).add(
                    [rule.left.clone(), rule.right.clone()],
                    Derivation::default(),
                );
                added.push(rule);
            }
        }
        let lacking = |library: &Library| {
            let support = Support::of_basis(library);
            let own = STORED.basis.iter().zip(support.stored);
            Vec::from_iter(
                own.filter(|(_, own)| own.is_none())
                    .filter_map(|(rule, _)| translate(rule)),
            )
        };
        for place in (0..added.len()).rev().skip(1) {
            let fewer = [&added[..place], &added[place + 1..]].concat();
            if lacking(&with(&fewer)?).is_empty() {
                added = fewer;
            }
        }
        // The needs that name other gates have no stored derivation, and so no basis.
        let stages = NEEDS.stages.iter();
        let stages = stages.filter(|it| !NEEDS.is_general(it) && NEEDS.concerns(it, &header));
        let needs = Vec::from_iter(stages.flat_map(|it| it.needs.iter().copied()));
        let first_unmet = |library: &Library| {
            let support = LazyCell::new(|| Support::new(library));
            let mut unmet = needs.iter().filter(|&&need| support.needs[need].is_none());
            unmet.find_map(|&need| translate(&NEEDS.rules()[need]))
        };
        // A load searches in another order, and must find the rest.
        let next = |it: &Library| lacking(it).into_iter().next().or_else(|| first_unmet(it));
        while let Some(rule) = next(&with(&added)?) {
            added.push(rule);
        }
        Ok((with(&added)?, added.len()))
    }
}
