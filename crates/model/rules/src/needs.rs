//! What the search needs of a library: named equalities, by the stage that uses them.

use std::sync::{LazyLock, OnceLock};

use itertools::Itertools;
use regraft_circuit::{Kind, list_items};
use regraft_qasm::Basis;
use rustc_hash::FxHashMap;

use crate::header::{Header, SEARCH_GATES};
use crate::normal::Sides;
use crate::{Library, Pattern, Rule, RuleIx, text};

/// The gates that only the needs of some libraries name. Their kinds follow those of [`SEARCH_GATES`].
const SPELLING_GATES: [&str; 6] = ["rzz", "sx", "cz", "ecr", "rx", "rxx"];

pub(crate) static NEEDS: LazyLock<Needs> = LazyLock::new(|| {
    let files = [
        ("needs.txt", include_str!("../libraries/needs.txt")),
        (
            "native-needs.txt",
            include_str!("../libraries/native-needs.txt"),
        ),
        (
            "grid-needs.txt",
            include_str!("../libraries/grid-needs.txt"),
        ),
    ];
    Needs::parse(files).unwrap_or_else(|cause| panic!("{cause}"))
});

#[derive(Default)]
pub(crate) struct Needs {
    /// Over [`SEARCH_GATES`] and [`SPELLING_GATES`], in that order.
    sides: Vec<Sides>,
    header: Header,
    rules: OnceLock<Vec<Rule>>,
    places: FxHashMap<&'static str, usize>,
    pub stages: Vec<Stage>,
    /// The places of the rules that shorten a spelling, each of which helps by itself.
    pub spelling: Vec<usize>,
    /// The same for its second pass.
    pub rx_spelling: Vec<usize>,
}

pub(crate) struct Stage {
    pub name: &'static str,
    pub title: &'static str,
    /// Places among the rules, with those of the stages that this one comes after.
    pub needs: Vec<usize>,
}

impl Needs {
    /// Each need, proved. A library that has its lemmas can do without.
    pub fn rules(&self) -> &[Rule] {
        let prove = |[left, right]: Sides| self.header.admit(left, right).expect("a need is true");
        (self.rules).get_or_init(|| self.sides.iter().cloned().map(prove).collect())
    }

    fn parse(files: [(&str, &'static str); 3]) -> Result<Self, String> {
        let mut needs = Self::default();
        for name in SEARCH_GATES.iter().chain(&SPELLING_GATES) {
            needs.header.declare(name, 0)?;
        }
        for (file, text) in files {
            for (line, number) in list_items(text) {
                let read = needs.read(line.trim());
                read.map_err(|cause| format!("{file}, line {number}: {cause}"))?;
            }
        }
        [needs.spelling, needs.rx_spelling] = ["spelling", "rx_spelling"].map(|name| {
            let parts = needs.stages.extract_if(.., |stage| stage.name == name);
            parts.flat_map(|stage| stage.needs).collect()
        });
        Ok(needs)
    }

    /// The gates that the needs name.
    pub fn gate_set(&self) -> Basis {
        self.header.gate_set(false).expect("they are standard")
    }

    /// The places of the needs of the stage with this name.
    pub fn of_stage(&self, name: &str) -> &[usize] {
        let stage = self.stages.iter().find(|stage| stage.name == name);
        &stage.expect("it is a stage").needs
    }

    /// Whether `stage` is of use with the gates of `header`.
    pub fn concerns(&self, stage: &Stage, header: &Header) -> bool {
        match stage.name.strip_suffix("_range") {
            Some(gate) => (header.kind(gate)).is_some_and(|it| header.ranged.contains(&it)),
            None => self.is_general(stage) || header.kind("rzz").is_some(),
        }
    }

    /// Whether the needs of `stage` name only [`SEARCH_GATES`].
    pub fn is_general(&self, stage: &Stage) -> bool {
        let sides = stage.needs.iter().flat_map(|&need| &self.sides[need]);
        (sides.flatten()).all(|gate| usize::from(gate.kind.0) < SEARCH_GATES.len())
    }

    fn read(&mut self, line: &'static str) -> Result<(), String> {
        let (name, rest) = line.split_once(": ").ok_or("expected a name and a colon")?;
        if let Some(heading) = name.strip_prefix("stage ") {
            let (name, earlier) = heading.split_once(" after ").unwrap_or((heading, ""));
            let (title, mut needs) = (rest, Vec::new());
            for earlier in earlier.split_whitespace() {
                let stage = self.stages.iter().find(|stage| stage.name == earlier);
                needs.extend(&stage.ok_or("an unknown stage")?.needs);
            }
            self.stages.push(Stage { name, title, needs });
            return Ok(());
        }
        if rest != "same" {
            let sides = rest.split_once("->").ok_or("expected a rule")?;
            let sides = text::parse_sides(&self.header, sides.into())?;
            if self.places.insert(name, self.sides.len()).is_some() {
                return Err("the name is taken".into());
            }
            self.sides.push(sides);
        }
        let place = *self.places.get(name).ok_or("an unknown name")?;
        let stage = self.stages.last_mut().ok_or("expected a stage")?;
        stage.needs.push(place);
        Ok(())
    }
}

/// The needs of the stages that have only the gates of [`crate::sample::HEADER`].
pub fn needed_rules() -> impl Iterator<Item = &'static Rule> {
    let stages = NEEDS.stages.iter().filter(|it| NEEDS.is_general(it));
    let places = stages.flat_map(|stage| &stage.needs);
    places.sorted().dedup().map(|&place| &NEEDS.rules()[place])
}

/// The kinds that one library has for [`SEARCH_GATES`] and [`SPELLING_GATES`].
#[derive(Clone, Copy)]
pub(crate) struct SearchKinds {
    search: [Option<Kind>; 4],
    spelling: [Option<Kind>; SPELLING_GATES.len()],
}

impl SearchKinds {
    pub fn of(header: &Header) -> Self {
        Self {
            search: SEARCH_GATES.map(|name| header.kind(name)),
            spelling: SPELLING_GATES.map(|name| header.kind(name)),
        }
    }

    pub fn are_complete(self) -> bool {
        !self.search.contains(&None)
    }

    /// Whether the search works in this kind.
    pub fn contains(self, kind: Kind) -> bool {
        self.search.contains(&Some(kind))
    }

    /// Whether it is `rzz`, which a graph may hold beside those.
    pub fn is_rzz(self, kind: Kind) -> bool {
        self.spelling[0] == Some(kind)
    }

    /// Two sides of a need in the library's kinds, if it has those.
    pub fn translate(self, [left, right]: [&[Pattern]; 2]) -> Option<Sides> {
        let side = |gates: &[Pattern]| -> Option<Vec<Pattern>> {
            let translate = |gate: &Pattern| {
                let mut kinds = self.search.into_iter().chain(self.spelling);
                let kind = kinds.nth(gate.kind.0.into())??;
                Some(Pattern { kind, ..*gate })
            };
            gates.iter().map(translate).collect()
        };
        Some([side(left)?, side(right)?])
    }
}

impl Library {
    /// The name of every need, in no order.
    pub fn need_names() -> impl Iterator<Item = &'static str> {
        NEEDS.places.keys().copied()
    }

    /// The rule or lemma for the need with this name in `libraries/needs.txt`. It has just the gates
    /// that are written there, in that order and on those wires.
    ///
    /// # Panics
    ///
    /// If no need has that name.
    pub fn need(&self, name: &str) -> Option<RuleIx> {
        let place = NEEDS.places.get(name);
        self.met_needs()[*place.unwrap_or_else(|| panic!("no need is called `{name}`"))]
    }

    /// Whether every need of the stage with this name in `libraries/needs.txt` is met.
    pub fn has_stage(&self, name: &str) -> bool {
        let stage = NEEDS.stages.iter().find(|stage| stage.name == name);
        stage.is_some_and(|stage| {
            stage
                .needs
                .iter()
                .all(|&need| self.met_needs()[need].is_some())
        })
    }

    /// The same for several, if all are there.
    pub fn needs<const N: usize>(&self, names: [&str; N]) -> Option<[RuleIx; N]> {
        let rules = names.map(|name| self.need(name));
        (!rules.contains(&None)).then(|| rules.map(Option::unwrap_or_default))
    }

    /// Every kind, starting with those that the stages of the search work in.
    pub fn kinds_by_use(&self) -> impl Iterator<Item = Kind> {
        let search = SearchKinds::of(&self.header);
        let is_searched = |kind| search.contains(kind) && self.may_hold(kind);
        (self.gate_set().kinds()).sorted_by_key(|&kind| (!is_searched(kind), !search.is_rzz(kind)))
    }

    /// The rule or lemma for each need.
    pub(crate) fn met_needs(&self) -> &[Option<RuleIx>] {
        self.needs.get_or_init(|| {
            let kinds = SearchKinds::of(&self.header);
            let translate = |[left, right]: &Sides| {
                let sides = kinds.translate([left, right])?;
                let is_usable = sides.iter().flatten().all(|it| self.may_hold(it.kind));
                is_usable.then_some(sides)
            };
            // Hashing every gate of every rule would take most of a run's start.
            let outline = |left: &[Pattern], right: &[Pattern]| {
                (left.len(), right.len(), left.last().copied())
            };
            let needs = NEEDS.sides.iter().map(translate).enumerate();
            let mut alike = FxHashMap::<_, Vec<_>>::default();
            for (place, sides) in needs.filter_map(|(place, sides)| Some((place, sides?))) {
                (alike.entry(outline(&sides[0], &sides[1])).or_default()).push((place, sides));
            }
            let mut met = vec![None; NEEDS.sides.len()];
            for (rule, index) in self.unfused_rules().iter().zip(0..) {
                let needs = alike.get(&outline(&rule.left, &rule.right));
                for (place, [left, right]) in needs.into_iter().flatten() {
                    if rule.left == *left && rule.right == *right {
                        met[*place].get_or_insert(RuleIx(index));
                    }
                }
            }
            met
        })
    }

    /// The first rule or lemma with each pair of sides.
    pub(crate) fn by_sides(&self) -> FxHashMap<[&[Pattern]; 2], RuleIx> {
        let rules = self.unfused_rules().iter().enumerate().rev();
        let entries = rules.map(|(at, rule)| ([&rule.left[..], &rule.right], RuleIx(at as u32)));
        entries.collect()
    }
}
