//! Reads the text of a library. `docs/rules.md` describes the format.

use regraft_circuit::list_items;

use crate::expr::{PI, VARIABLE_NAMES};
use crate::header::Header;
use crate::normal::Sides;
use crate::{AngleExpr, LibraryError, MAX_GATES, MAX_RULES, MAX_WIRES, Pattern, Rule};

/// The first line of a library, less its version.
pub(crate) const MAGIC: &str = "regraft-rules";

/// The version of the format that is read and written.
pub(crate) const VERSION: &str = "1";

/// The highest cost that a gate may declare.
const MAX_COST: u32 = 1_000;

/// The most characters of a bad line that an error repeats.
const MAX_QUOTED: usize = 400;

/// The lines that only a recipe has.
#[derive(Default)]
pub(crate) struct Directives<'a> {
    /// The number and the rest of each `enumerate` line.
    pub families: Vec<(usize, &'a str)>,
    /// The rules of the `append` lines.
    pub appended: Vec<Rule>,
}

/// Reads and checks a library's header and rules, or with `directives` a recipe's.
pub(crate) fn parse<'a>(
    text: &'a str,
    mut directives: Option<&mut Directives<'a>>,
) -> Result<(Header, Vec<Rule>), LibraryError> {
    let mut lines = list_items(text).map(|(line, number)| (number, line.trim()));
    let at = |line| move |cause| LibraryError::Line { line, cause };
    let (number, first) = lines.next().unwrap_or((1, ""));
    check_version(first).map_err(at(number))?;
    let (mut header, mut rules) = (Header::default(), Vec::new());
    for (number, line) in lines {
        match line.split_once(char::is_whitespace) {
            Some(("gate", rest)) => parse_gate(&mut header, rest),
            Some(("define", rest)) => parse_definition(&mut header, rest),
            Some((word @ ("enumerate" | "append"), rest)) => match directives.as_mut() {
                Some(all) if word == "append" => parse_rule(&mut header, rest, &mut all.appended),
                Some(all) => {
                    all.families.push((number, rest));
                    Ok(())
                }
                None => Err("this is a recipe; `regraft rules generate` makes its library".into()),
            },
            _ => parse_rule(&mut header, line, &mut rules),
        }
        .map_err(at(number))?;
    }
    Ok((header, rules))
}

pub(crate) fn quoted(text: &str) -> String {
    let shown: String = text.trim().chars().take(MAX_QUOTED).collect();
    format!("`{}`", shown.escape_debug())
}

fn check_version(line: &str) -> Result<(), String> {
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        [MAGIC, VERSION] => Ok(()),
        [MAGIC, other] => Err(format!(
            "the format's version is {}; only {VERSION} can be read",
            quoted(other)
        )),
        _ if line.starts_with('[') => {
            Err("this looks like JSON; `regraft rules import` converts Quartz's libraries".into())
        }
        _ => Err(format!("a rule library starts with `{MAGIC} {VERSION}`")),
    }
}

fn parse_gate(header: &mut Header, rest: &str) -> Result<(), String> {
    let (name, cost, has_range) = match rest.split_whitespace().collect::<Vec<_>>()[..] {
        [name, "cost", cost] => (name, cost, false),
        [name @ ("rzz" | "rxx"), "cost", cost, "within", "pi/2"] => (name, cost, true),
        [_, "cost", _, "within", ..] => {
            return Err("the only range is `within pi/2`, for `rzz` or `rxx`".into());
        }
        _ => return Err("expected `gate NAME cost NUMBER`".into()),
    };
    let cost = cost.parse().ok().filter(|&cost| cost <= MAX_COST);
    header.declare(
        name,
        cost.ok_or(format!("a cost is a whole number from 0 to {MAX_COST}"))?,
    )?;
    (header.ranged).extend(header.kind(name).filter(|_| has_range));
    Ok(())
}

fn parse_definition(header: &mut Header, rest: &str) -> Result<(), String> {
    let (name, body) = rest
        .split_once('=')
        .ok_or("expected `define NAME = GATES`")?;
    header.define(name.trim(), parse_side(header, body)?)
}

fn parse_rule(header: &mut Header, line: &str, rules: &mut Vec<Rule>) -> Result<(), String> {
    let (left, right) = line.split_once("->").ok_or_else(|| {
        format!(
            "expected `gate`, `define` or a rule with `->` or `<->`, not {}",
            quoted(line)
        )
    })?;
    let both_ways = left.ends_with('<');
    let sides = [left.strip_suffix('<').unwrap_or(left), right];
    let [left, right] = parse_sides(header, sides).or_else(|_| {
        header.name_defined_gates(true);
        parse_sides(header, sides)
    })?;
    let reverse = both_ways.then(|| (right.clone(), left.clone(), ", read from right to left,"));
    for (left, right, direction) in [(left, right, "")].into_iter().chain(reverse) {
        if rules.len() == MAX_RULES {
            return Err(format!(
                "the library has more than the limit of {MAX_RULES} rules"
            ));
        }
        let name = |cause| format!("rule {} {}{direction} {cause}", rules.len(), quoted(line));
        let rule = header.admit(left, right).map_err(name)?;
        rules.push(rule);
    }
    Ok(())
}

pub(crate) fn parse_sides(header: &Header, [left, right]: [&str; 2]) -> Result<Sides, String> {
    Ok([parse_side(header, left)?, parse_side(header, right)?])
}

/// Reads `nothing`, or gates with `;` between them.
fn parse_side(header: &Header, text: &str) -> Result<Vec<Pattern>, String> {
    if text.trim() == "nothing" {
        return Ok(Vec::new());
    }
    // One gate too many is enough for the check of the rule's shape to refuse it.
    text.split(';')
        .take(MAX_GATES + 1)
        .map(|gate| parse_pattern(header, gate.trim()))
        .collect()
}

pub(crate) fn parse_pattern(header: &Header, text: &str) -> Result<Pattern, String> {
    if text.is_empty() {
        return Err("a gate is missing; an empty side is written `nothing`".into());
    }
    let (name, rest) = text.split_at(text.find(['(', ' ', '\t']).unwrap_or(text.len()));
    let kind = header
        .kind(name)
        .ok_or_else(|| format!("gate {} is not declared", quoted(name)))?;
    let meaning = header.meaning(kind);
    let bracket = rest
        .trim_start()
        .strip_prefix('(')
        .and_then(|inside| inside.split_once(')'));
    let (angle, wires) = match (bracket, meaning.has_angle()) {
        (Some((angle, wires)), true) => (parse_angle(angle)?, wires),
        (None, false) => (AngleExpr::ZERO, rest),
        (None, true) => return Err(format!("{} needs an angle in brackets", quoted(text))),
        (Some(_), false) => return Err(format!("{} takes no angle", quoted(text))),
    };
    let wires = parse_wires(wires, meaning.arity).ok_or_else(|| {
        let wanted = ["one wire number", "two different wire numbers"][meaning.arity - 1];
        format!("{} needs {wanted} below {MAX_WIRES}", quoted(text))
    })?;
    Ok(Pattern { kind, wires, angle })
}

fn parse_wires(text: &str, arity: usize) -> Option<[u8; 2]> {
    let mut words = text.split_ascii_whitespace();
    let mut wires = [Pattern::NO_WIRE; 2];
    for wire in &mut wires[..arity] {
        *wire = words
            .next()?
            .parse()
            .ok()
            .filter(|&wire| usize::from(wire) < MAX_WIRES)?;
    }
    (words.next().is_none() && wires[0] != wires[1]).then_some(wires)
}

/// Reads a sum of terms such as `a`, `-2*b` and `3*pi/4`.
fn parse_angle(text: &str) -> Result<AngleExpr, String> {
    let read = || {
        let (mut sum, mut rest) = (AngleExpr::ZERO, text.trim());
        loop {
            let sign = if rest.starts_with('-') { -1 } else { 1 };
            rest = rest.strip_prefix(['+', '-']).unwrap_or(rest);
            let (term, later) = rest.split_at(rest.find(['+', '-']).unwrap_or(rest.len()));
            sum = sum.plus(1, &parse_term(sign, term.trim())?)?;
            if later.is_empty() {
                return Some(sum);
            }
            rest = later;
        }
    };
    read().ok_or_else(|| {
        format!(
            "{} is not a rule's angle: that is a sum of terms such as a, 2*b and 3*pi/4, \
             with variables a to h (127 times at most) and a power of two up to 2^63 under pi",
            quoted(text)
        )
    })
}

fn parse_term(sign: i8, text: &str) -> Option<AngleExpr> {
    if text == "0" {
        return Some(AngleExpr::ZERO);
    }
    let (times, rest) = text.split_once('*').unwrap_or(("1", text));
    let (times, rest): (u64, _) = (times.trim().parse().ok()?, rest.trim());
    if let Some(variable) = VARIABLE_NAMES
        .iter()
        .position(|&name| rest.chars().eq([name]))
    {
        let times = i128::from(sign) * i128::from(times);
        return AngleExpr::ZERO.plus(times.try_into().ok()?, &AngleExpr::variable(variable));
    }
    let divisor: u64 = match rest.strip_prefix("pi")?.trim() {
        "" => 1,
        fraction => {
            let divisor = fraction.strip_prefix('/')?.trim();
            match divisor.strip_prefix("2^") {
                Some(power) => 1u64.checked_shl(power.parse().ok()?)?,
                None => divisor.parse().ok()?,
            }
        }
    };
    divisor.is_power_of_two().then(|| {
        AngleExpr::from_turns((PI / divisor).wrapping_mul(times).wrapping_mul(sign as u64))
    })
}
