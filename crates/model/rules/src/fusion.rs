//! Fusions: lemmas for two steps that proofs often take one after the other.
//!
//! `libraries/fusions.txt` lists them. Each line has a number, from zero. It is either a rule, or
//! `FIRST SECOND SHARED...`: the numbers of two earlier lines and, for each gate of the second's left
//! side, its place in the first's right side, or `-`.

use std::fmt;

use itertools::Itertools;
use regraft_circuit::list_items;

use crate::header::Header;
use crate::needs::SearchKinds;
use crate::normal::{Sides, rebind_variables};
use crate::{
    AngleExpr, Deriver, Lemma, Library, MAX_VARIABLES, MAX_WIRES, Pattern, Rule, RuleIx, Step,
    sample, text,
};

/// The most gates on a side of a fusion.
pub const MAX_FUSED_GATES: usize = 20;

/// Two steps, of which the second consumes gates that the first makes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Fusion {
    /// Their rules.
    pub rules: [RuleIx; 2],
    /// For each gate of the second's left side, its place in the first's right side, if it has one.
    pub shared: Vec<Option<u8>>,
}

impl Fusion {
    /// Whether one rule can say what the two do.
    pub fn is_possible(&self, library: &Library) -> bool {
        self.compose(&library.header, library.rules()).is_some()
    }

    /// The line of `fusions.txt`, if the two rules have these `lines`.
    pub fn line(&self, lines: [usize; 2]) -> impl fmt::Display {
        let place = |place: &Option<u8>| place.map_or("-".into(), |place| place.to_string());
        format!(
            "{} {} {}",
            lines[0],
            lines[1],
            self.shared.iter().map(place).join(" ")
        )
    }

    fn compose(&self, header: &Header, rules: &[Rule]) -> Option<(Rule, Lemma)> {
        let [first, second] = self.rules.map(|rule| &rules[rule.0 as usize]);
        let mut joint = Joint::new(header, first, second, &self.shared)?;
        joint.unify()?;
        let ([left, right], anchors) = joint.sides()?;
        (left.len().max(right.len()) <= MAX_FUSED_GATES).then_some(())?;
        let [left, right] = rebind_variables([left, right])?;
        let step = |at: usize| Step {
            rule: self.rules[at],
            anchor: anchors[at],
        };
        let lemma = Lemma {
            steps: [vec![step(0), step(1)], Vec::new()],
            is_definition: false,
        };
        Some((header.admit(left, right).ok()?, lemma))
    }
}

/// Two rules on common wires, with variables of their own.
struct Joint<'a> {
    first: Sides,
    second: Sides,
    shared: &'a [Option<u8>],
    /// Angles that must be zero for the second to match.
    conditions: Vec<AngleExpr>,
}

impl<'a> Joint<'a> {
    fn new(header: &Header, first: &Rule, second: &Rule, shared: &'a [Option<u8>]) -> Option<Self> {
        (shared.len() == second.left.len()).then_some(())?;
        let pairs = || {
            let places = second.left.iter().zip(shared);
            places
                .filter_map(|(gate, place)| Some((gate, first.right.get(usize::from((*place)?))?)))
        };
        // A wire or a variable of the second is the first's if a shared gate says so, and else new.
        let (mut wires, mut values) = ([None; MAX_WIRES], [None; MAX_VARIABLES]);
        for (own, made) in pairs() {
            for (&wire, theirs) in own.wires().iter().zip(made.wires) {
                (*wires[usize::from(wire)].get_or_insert(theirs) == theirs).then_some(())?;
            }
            if let Some(variable) = own.angle.as_variable() {
                values[variable].get_or_insert(made.angle);
            }
        }
        wires.iter().flatten().all_unique().then_some(())?;
        let (mut new_wires, mut new_variables) = (
            first.wires..MAX_WIRES as u8,
            first.variables()..MAX_VARIABLES,
        );
        for wire in wires[..second.wires.into()]
            .iter_mut()
            .filter(|wire| wire.is_none())
        {
            *wire = Some(new_wires.next()?);
        }
        for value in values[..second.variables()]
            .iter_mut()
            .filter(|value| value.is_none())
        {
            *value = Some(AngleExpr::variable(new_variables.next()?));
        }
        let values = values.map(Option::unwrap_or_default);
        let place = |gate: &Pattern| {
            Some(Pattern {
                kind: gate.kind,
                wires: (gate.wires).map(|wire| {
                    wires
                        .get(usize::from(wire))
                        .map_or(wire, |it| it.unwrap_or(0))
                }),
                angle: gate.angle.substituted(&values)?,
            })
        };
        let conditions = pairs().filter(|(own, _)| header.meaning(own.kind).has_angle());
        let conditions =
            conditions.map(|(own, made)| own.angle.substituted(&values)?.plus(-1, &made.angle));
        let [left, right] =
            [&second.left, &second.right].map(|side| side.iter().map(place).collect::<Option<_>>());
        Some(Self {
            first: [first.left.clone(), first.right.clone()],
            second: [left?, right?],
            shared,
            conditions: conditions.collect::<Option<_>>()?,
        })
    }

    /// Meets each condition by solving it for a variable.
    fn unify(&mut self) -> Option<()> {
        while let Some(condition) = self.conditions.pop() {
            if condition == AngleExpr::ZERO {
                continue;
            }
            let variable =
                (condition.coefficients.iter()).rposition(|times| matches!(times, 1 | -1))?;
            let mut values: [_; MAX_VARIABLES] = std::array::from_fn(AngleExpr::variable);
            values[variable] =
                values[variable].plus(-condition.coefficients[variable], &condition)?;
            let gates = self.first.iter_mut().chain(&mut self.second).flatten();
            for angle in gates
                .map(|gate| &mut gate.angle)
                .chain(&mut self.conditions)
            {
                *angle = angle.substituted(&values)?;
            }
        }
        Some(())
    }

    /// What stands there before both steps and after them, and the anchors of the steps.
    fn sides(&self) -> Option<(Sides, [u32; 2])> {
        let [(old, made), (matched, new)] =
            [&self.first, &self.second].map(|[left, right]| (left, right));
        let is_on = |gate: &Pattern, other: &Pattern| {
            gate.wires().iter().any(|wire| other.wires().contains(wire))
        };
        // What leads up to a shared gate comes before the other rule's gates, and the rest after.
        let split = |gates: &[Pattern], is_shared: &dyn Fn(usize) -> bool| {
            let mut is_early = vec![false; gates.len()];
            for at in (0..gates.len()).rev() {
                let leads_on = |later: usize| {
                    (is_shared(later) || is_early[later]) && is_on(&gates[at], &gates[later])
                };
                is_early[at] = !is_shared(at) && (at + 1..gates.len()).any(leads_on);
            }
            let own = (0..gates.len()).filter(|&at| !is_shared(at));
            let follows = |at: usize| {
                (0..at).any(|before| is_shared(before) && is_on(&gates[before], &gates[at]))
            };
            let (early, late): (Vec<usize>, _) = own.partition(|&at| is_early[at]);
            // A gate between two shared ones would close a cycle.
            (!early.iter().any(|&at| follows(at))).then_some((early, late))
        };
        let around =
            |gates: &[Pattern], (early, late): &(Vec<usize>, Vec<usize>), middle: &[Pattern]| {
                let part = |places: &[usize]| Vec::from_iter(places.iter().map(|&at| gates[at]));
                [&part(early)[..], middle, &part(late)].concat()
            };
        let outside = split(matched, &|at| self.shared[at].is_some())?;
        let surviving = split(made, &|at| self.shared.contains(&Some(at as u8)))?;
        let left = around(matched, &outside, old);
        let place = |places: &[usize]| places.iter().position(|&at| at == 0);
        let anchor = match self.shared.first()? {
            Some(place) => left.len() + usize::from(*place),
            None => place(&outside.0)
                .or_else(|| Some(outside.0.len() + old.len() + place(&outside.1)?))?,
        };
        let anchors = [outside.0.len(), anchor].map(|anchor| anchor as u32);
        Some(([left, around(made, &surviving, new)], anchors))
    }
}

impl Deriver<'_> {
    /// Adds the fusions of `text` whose rules are there, and returns them.
    pub(crate) fn add_fusions(&mut self, text: &str) -> Vec<RuleIx> {
        let (header, _) = text::parse(sample::HEADER, None).expect("the gates are standard");
        let kinds = SearchKinds::of(&self.header);
        let (mut lines, mut added) = (Vec::<Option<RuleIx>>::new(), Vec::new());
        for (line, _) in list_items(text) {
            let mut read = || {
                if let Some(sides) = line.split_once("->") {
                    let [left, right] = text::parse_sides(&header, sides.into()).ok()?;
                    return self.find(&kinds.translate([&left, &right])?);
                }
                let mut words = line.split_ascii_whitespace();
                let mut rule = || *lines.get(words.next()?.parse::<usize>().ok()?)?;
                let fusion = Fusion {
                    rules: [rule()?, rule()?],
                    shared: words.map(|word| word.parse().ok()).collect(),
                };
                let (rule, lemma) = fusion.compose(&self.header, self.rules())?;
                added.push(self.add_lemma(rule, lemma));
                added.last().copied()
            };
            let rule = read();
            lines.push(rule);
        }
        added
    }
}
