//! The listed rules for wires whose value is known, which `--zero` adds to any library.
//!
//! ```text
//! zero 0; cx 0 1 -> nothing
//! zero 0; x 0 -> x 0; one 0
//! ```
//!
//! A mark says that a wire is 0, or 1, at that point. The two sides need be equal only where the marks on the left
//! hold. Proofs name these rules by their numbers, so the list may only grow at its end.

use std::sync::LazyLock;

use regraft_circuit::list_items;

use crate::header::Header;
use crate::sound::{leads_to, phase_from};
use crate::text::parse_pattern;
use crate::{Library, Pattern, Rule};

/// The list, as `docs/proof-format.md` has it.
pub const ZERO_RULES: &str = include_str!("../libraries/zeros.rules");

/// The gates that the list is written in, by kind.
const GATES: [&str; 5] = ["h", "x", "rz", "cx", "rzz"];

static PROVED: LazyLock<Vec<ZeroRule>> =
    LazyLock::new(|| parse(ZERO_RULES).expect("the listed rules for zeros are true"));

/// The value of one of a rule's wires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The wire.
    pub wire: u8,
    /// Whether it is 1, and not 0.
    pub is_one: bool,
}

/// A rule that holds where some wires have known values. Its right side has no more gates than its left.
#[derive(Clone, Debug)]
pub struct ZeroRule {
    /// What must be known before the left side.
    pub known: Vec<Mark>,
    /// The gates of both sides, and the phase between them on such states.
    pub rule: Rule,
    /// What is known after so many gates of the right side.
    pub then: Option<(usize, Mark)>,
}

impl Library {
    /// The rules for zeros by their numbers, in its gates. One with a gate that its circuits cannot hold is `None`.
    pub fn zero_rules(&self) -> Vec<Option<ZeroRule>> {
        let kinds = GATES.map(|name| self.gate_set().kind(name).filter(|&it| self.may_hold(it)));
        let translate = |mut own: ZeroRule| {
            for gate in own.rule.left.iter_mut().chain(&mut own.rule.right) {
                gate.kind = kinds[usize::from(gate.kind.0)]?;
            }
            Some(own)
        };
        PROVED.iter().cloned().map(translate).collect()
    }
}

/// The gates of a side, and each of its marks with the number of gates before it.
type Side = (Vec<Pattern>, Vec<(usize, Mark)>);

/// Reads a list, and proves each rule.
fn parse(text: &str) -> Result<Vec<ZeroRule>, String> {
    let (mut header, mut blocks, mut rules) = (Header::default(), Vec::new(), Vec::new());
    (GATES.iter()).try_for_each(|name| header.declare(name, 0))?;
    for (line, _) in list_items(text) {
        let side = |text| parse_side(&header, &blocks, text);
        if let Some((name, body)) = (line.strip_prefix("block ")).and_then(|it| it.split_once('='))
        {
            blocks.push((name.trim(), side(body)?.0));
        } else {
            let (left, right) = line.split_once("->").ok_or("a rule has `->`")?;
            let rule = prove(&header, [side(left)?, side(right)?]);
            rules.push(rule.ok_or_else(|| format!("`{line}` does not hold"))?);
        }
    }
    Ok(rules)
}

fn parse_side(
    header: &Header,
    blocks: &[(&str, Vec<Pattern>)],
    text: &str,
) -> Result<Side, String> {
    let (mut gates, mut marks) = Side::default();
    for item in text.split(';').map(str::trim).filter(|&it| it != "nothing") {
        let (name, rest) = item.split_once(' ').unwrap_or((item, ""));
        let wires = Vec::from_iter(rest.split(' ').filter_map(|it| it.parse::<u8>().ok()));
        if let ("zero" | "one", &[wire]) = (name, &wires[..]) {
            let is_one = name == "one";
            marks.push((gates.len(), Mark { wire, is_one }));
        } else if let Some((_, body)) = blocks.iter().find(|it| it.0 == name) {
            let rename = |wire| *wires.get(usize::from(wire)).unwrap_or(&Pattern::NO_WIRE);
            gates.extend(body.iter().map(|gate| Pattern {
                wires: gate.wires.map(rename),
                ..*gate
            }));
        } else {
            gates.push(parse_pattern(header, item)?);
        }
    }
    Ok((gates, marks))
}

/// Both sides are unitary, so it is enough that they agree on each basis state that has the known values.
fn prove(header: &Header, [(left, before), (right, after)]: [Side; 2]) -> Option<ZeroRule> {
    let wires = crate::header::check_shape(&left, &right).ok()?;
    let is_placed = before.iter().all(|it| it.0 == 0 && it.1.wire < wires);
    (is_placed && after.len() <= 1 && right.len() <= left.len()).then_some(())?;
    let known = Vec::from_iter(before.iter().map(|it| it.1));
    let has = |basis: usize, it: &Mark| (basis >> it.wire & 1 == 1) == it.is_one;
    let states = Vec::from_iter((0..1 << wires).filter(|&at| known.iter().all(|it| has(at, it))));
    let meanings = &header.meanings[..];
    let phase = phase_from(&states, (&left, meanings), (&right, meanings)).ok()?;
    let then = after.first().copied();
    if let Some((gates, mark)) = then {
        leads_to(&states, (&right[..gates], meanings), |it| has(it, &mark)).then_some(())?;
    }
    let rule = Rule {
        wires,
        left,
        right,
        phase,
    };
    Some(ZeroRule { known, rule, then })
}

#[cfg(test)]
mod tests {
    use regraft_circuit::NonClifford;

    use super::*;

    #[test]
    fn a_false_rule_or_a_false_mark_is_refused() {
        for rule in [
            "one 0; cx 0 1 -> nothing",
            "zero 1; cx 0 1 -> nothing",
            "zero 0; h 0 -> nothing",
            "zero 0; x 0 -> x 0; zero 0",
            "zero 0; h 0 -> h 0; zero 0",
            "zero 0; cx 0 1 -> zero 1",
            "zero 1; cx 0 1; rz(a) 1; cx 0 1 -> nothing",
        ] {
            assert!(
                parse(rule).unwrap_err().ends_with("does not hold"),
                "{rule}"
            );
        }
    }

    /// The most of these `gates` on a path from the wire `start` to each wire, if there is one.
    fn longest_paths(gates: &[[u32; 2]], start: usize) -> [Option<u32>; 3] {
        let mut lengths = [None; 3];
        lengths[start] = Some(0);
        for [a, b] in gates.iter().map(|it| it.map(|wire| wire as usize)) {
            let length = lengths[a].max(lengths[b]).map(|it| it + 1);
            (lengths[a], lengths[b]) = (length, length);
        }
        lengths
    }

    /// So a step keeps a circuit on its pairs, in their directions, and within its depth.
    #[test]
    fn no_rule_adds_a_pair_a_direction_a_layer_or_a_t_gate() {
        let library = Library::named("rz-rx-rzz").unwrap().with_lemmas();
        let rules = library.zero_rules();
        assert_eq!(rules.len(), 41);
        for own in rules.into_iter().map(Option::unwrap) {
            let sides = (own.rule).instance(&[regraft_circuit::Angle::from_turns(1 << 61)]);
            let [left, right] = sides.each_ref().map(|it| {
                Vec::from_iter(
                    it.gates
                        .iter()
                        .filter(|it| it.arity() == 2)
                        .map(|it| it.wires),
                )
            });
            for start in 0..3 {
                let [old, new] = [&left, &right].map(|it| longest_paths(it, start));
                assert!(new.iter().zip(old).all(|(&new, old)| new <= old), "{own:?}");
            }
            assert!(right.iter().all(|it| left.contains(it)), "{own:?}");
            let [before, after] = sides.map(|it| NonClifford::of(&it, library.gate_set()));
            assert!(!after.exceeds(before), "{own:?}");
        }
    }
}
