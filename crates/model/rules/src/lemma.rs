//! Lemmas, and the appendix that lists them after a library's rules. `docs/proof-format.md` gives its text.

use std::fmt::Write;

use itertools::Itertools;
use regraft_circuit::GateSet;

use crate::header::Header;
use crate::normal::Sides;
use crate::text::{parse_sides, quoted};
use crate::{Library, LibraryError, MAX_RULES, Rule, RuleIx, Step};

const FIRST_LINE: &str = "lemmas 1";
const LOWERED_FOR_SEARCH: &str = "inputs h x rz cx";

/// The most steps on one side of a lemma.
const MAX_STEPS: usize = 1 << 12;
/// The most terms that proving one appendix true may work on. The stored lemmas take under 2²¹.
const MAX_WORK: u64 = 1 << 28;

/// How a rule that is not listed follows from earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lemma {
    /// Steps from its left side and from its right side, which end in the same circuit.
    pub steps: [Vec<Step>; 2],
    /// Whether it only repeats a `define` line of the library. It then has no steps.
    pub is_definition: bool,
}

impl Lemma {
    /// The rules and lemmas that its steps name.
    pub fn premises(&self) -> impl Iterator<Item = RuleIx> {
        self.steps.iter().flatten().map(|step| step.rule)
    }

    /// The same steps, with each rule renumbered.
    pub(crate) fn renumbered(&self, number: impl Fn(RuleIx) -> RuleIx) -> Self {
        let mut lemma = self.clone();
        let steps = lemma.steps.iter_mut().flatten();
        steps.for_each(|step| step.rule = number(step.rule));
        lemma
    }
}

/// What a library holds beside the rules of its lemmas.
#[derive(Clone, Default)]
pub(crate) struct Appendix {
    pub lemmas: Vec<Lemma>,
    /// Whether inputs are lowered into the search's gates, of which some are only defined.
    pub is_lowered_for_search: bool,
    /// What walks try, unless that is the listed rules.
    pub moves: Option<Vec<RuleIx>>,
    /// How many of the last lemmas are fusions.
    pub fusions: usize,
}

impl Appendix {
    /// A library's text before its appendix, and the appendix.
    pub fn split(text: &str) -> (&str, &str) {
        text.split_at(text.find("\nlemmas ").map_or(text.len(), |at| at + 1))
    }

    /// Reads an appendix, and the sides of its lemmas. Nothing is proved.
    pub fn parse(header: &Header, text: &str) -> Result<(Self, Vec<Sides>), String> {
        let mut lines = text.lines();
        if lines.next() != Some(FIRST_LINE) {
            return Err(format!("only `{FIRST_LINE}` can be read"));
        }
        let (mut appendix, mut all_sides) = (Self::default(), Vec::new());
        for line in lines {
            if all_sides.len() == MAX_RULES {
                return Err(format!("there are more than {MAX_RULES}"));
            }
            let malformed = || format!("{} is malformed", quoted(line));
            if line == LOWERED_FOR_SEARCH {
                appendix.is_lowered_for_search = true;
            } else if let Some(count) = line.strip_prefix("fusions ") {
                appendix.fusions = count.parse().map_err(|_| malformed())?;
            } else if let Some(runs) = line.strip_prefix("moves") {
                appendix.moves = Some(parse_runs(runs).ok_or_else(malformed)?);
            } else {
                let (sides, steps) = split_lemma(line).ok_or_else(malformed)?;
                all_sides.push(parse_sides(header, sides)?);
                appendix.lemmas.push(Lemma {
                    steps,
                    is_definition: false,
                });
            }
        }
        appendix.fusions = appendix.fusions.min(appendix.lemmas.len());
        Ok((appendix, all_sides))
    }

    /// `rules` are those of the lemmas.
    pub fn write(&self, rules: &[Rule], gates: &GateSet, out: &mut String) {
        let mut lines = vec![FIRST_LINE.to_owned()];
        lines.extend((self.is_lowered_for_search).then(|| LOWERED_FOR_SEARCH.into()));
        lines.extend((self.fusions > 0).then(|| format!("fusions {}", self.fusions)));
        if let Some(moves) = &self.moves {
            let runs = moves.chunk_by(|one, next| one.0 + 1 == next.0);
            let runs = runs.map(|run| format!(" {}+{}", run[0].0, run.len()));
            lines.push(format!("moves{}", runs.format("")));
        }
        lines.iter().for_each(|line| out.extend([line, "\n"]));
        for (rule, lemma) in rules.iter().zip(&self.lemmas) {
            let [left, right] = lemma.steps.each_ref().map(|steps| {
                (steps.iter()).format_with("", |step, f| {
                    f(&format_args!(" {}@{}", step.rule.0, step.anchor))
                })
            });
            writeln!(out, "{} by{left} |{right}", rule.display(gates))
                .expect("a string takes any text");
        }
    }
}

/// Reads `LEFT -> RIGHT by RULE@ANCHOR ... | RULE@ANCHOR ...`, but for the gates.
fn split_lemma(line: &str) -> Option<([&str; 2], [Vec<Step>; 2])> {
    let (rule, steps) = line.split_once(" by")?;
    let step = |word: &str| {
        let (rule, anchor) = word.split_once('@')?;
        Some(Step {
            rule: RuleIx(rule.parse().ok()?),
            anchor: anchor.parse().ok()?,
        })
    };
    let side = |text: &str| {
        let steps: Option<Vec<_>> = text.split_ascii_whitespace().map(step).collect();
        steps.filter(|steps| steps.len() <= MAX_STEPS)
    };
    let (left, right) = steps.split_once('|')?;
    Some((rule.split_once("->")?.into(), [side(left)?, side(right)?]))
}

/// Reads rising runs of rules, each as `FIRST+COUNT`.
fn parse_runs(text: &str) -> Option<Vec<RuleIx>> {
    let (mut rules, mut end) = (Vec::new(), 0);
    for run in text.split_ascii_whitespace() {
        let (first, count) = run.split_once('+')?;
        let first = first.parse().ok().filter(|&first: &u32| first >= end)?;
        end = first.checked_add(count.parse().ok()?)?;
        (end as usize <= 2 * MAX_RULES).then(|| rules.extend((first..end).map(RuleIx)))?;
    }
    Some(rules)
}

/// The lemmas that some rules rest on, and what the rules' numbers become without the others.
pub(crate) struct Kept {
    listed: u32,
    /// In order.
    pub lemmas: Vec<RuleIx>,
}

impl Kept {
    /// `lemmas` follow so many `listed` rules, and each names only earlier ones.
    pub fn new(listed: usize, lemmas: &[Lemma], used: impl IntoIterator<Item = RuleIx>) -> Self {
        let mut is_used = vec![false; listed + lemmas.len()];
        let mark = |is_used: &mut [bool], rule: RuleIx| {
            is_used.get_mut(rule.0 as usize).map(|flag| *flag = true)
        };
        used.into_iter()
            .for_each(|rule| _ = mark(&mut is_used, rule));
        for (place, lemma) in lemmas.iter().enumerate().rev() {
            if is_used[listed + place] {
                (lemma.premises()).for_each(|rule| _ = mark(&mut is_used, rule));
            }
        }
        let kept = (listed..is_used.len()).filter(|&rule| is_used[rule]);
        Self {
            listed: listed as u32,
            lemmas: kept.map(|rule| RuleIx(rule as u32)).collect(),
        }
    }

    pub fn number(&self, rule: RuleIx) -> RuleIx {
        let place = self.lemmas.binary_search(&rule);
        place.map_or(rule, |place| RuleIx(self.listed + place as u32))
    }

    /// The kept ones of `lemmas`, renumbered, and their rules out of all the `rules`.
    pub fn select(&self, rules: &[Rule], lemmas: &[Lemma]) -> (Vec<Rule>, Vec<Lemma>) {
        let select = |rule: &RuleIx| {
            let lemma = &lemmas[(rule.0 - self.listed) as usize];
            let lemma = lemma.renumbered(|premise| self.number(premise));
            (rules[rule.0 as usize].clone(), lemma)
        };
        self.lemmas.iter().map(select).unzip()
    }
}

impl Library {
    /// The listed rules, with the lemmas of `text` in the place of any that this library has. Each
    /// lemma is proved true, as a rule is. Its steps are not looked at.
    pub fn with_appendix(&self, text: &str) -> Result<Library, LibraryError> {
        let refuse = |cause| LibraryError::Invalid(format!("among the lemmas, {cause}"));
        let mut header = self.header.clone();
        header.name_defined_gates(true);
        let (mut appendix, sides) = Appendix::parse(&header, text).map_err(refuse)?;
        let (unfoldings, mut rules) = (header.unfoldings().collect_vec(), Vec::new());
        let mut work = 0;
        for (sides, lemma) in sides.into_iter().zip(&mut appendix.lemmas) {
            let number = self.listed_rules().len() + rules.len();
            let rule = header.admit_counting(sides, &mut work);
            let rule = rule.map_err(|cause| refuse(format!("number {number} {cause}")))?;
            if work > MAX_WORK {
                let cause = format!("those up to number {number} are too intricate to check");
                return Err(refuse(cause));
            }
            lemma.is_definition = lemma.premises().next().is_none() && unfoldings.contains(&rule);
            rules.push(rule);
        }
        let count = self.listed_rules().len() + rules.len();
        if (appendix.moves.iter().flatten()).any(|rule| rule.0 as usize >= count) {
            return Err(refuse("a move is past the last".into()));
        }
        self.extend(rules, appendix)
    }

    /// Whether the appendix names moves or fusions, which have no place in a proof.
    pub fn has_search_settings(&self) -> bool {
        self.appendix.moves.is_some() || self.appendix.fusions > 0
    }

    /// An appendix with only the lemmas that `used` rest on, and the numbers that those have here.
    pub fn appendix_for(&self, used: impl IntoIterator<Item = RuleIx>) -> (String, Vec<RuleIx>) {
        let kept = Kept::new(self.listed_rules().len(), &self.appendix.lemmas, used);
        let (rules, lemmas) = kept.select(self.rules(), &self.appendix.lemmas);
        let appendix = Appendix {
            lemmas,
            is_lowered_for_search: self.appendix.is_lowered_for_search,
            ..Appendix::default()
        };
        let mut text = String::new();
        appendix.write(&rules, self.gate_set(), &mut text);
        (text, kept.lemmas)
    }
}
