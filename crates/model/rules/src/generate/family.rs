//! Enumerates the circuits of one family and groups equal ones.

use rustc_hash::{FxHashMap, FxHashSet};

use super::fingerprint::{Probe, ROOT_BITS};
use crate::header::Header;
use crate::order::Order;
use crate::text::{parse_pattern, quoted};
use crate::{MAX_GATES, MAX_WIRES, Pattern};

/// The most circuits of one length that a family may try.
const MAX_CIRCUITS: usize = 25_000_000;

/// Circuits that are probably equal, shortest first.
pub(super) type Class = Vec<Vec<Pattern>>;

/// All circuits up to some width and length over some gates, with each variable used once at most.
pub(super) struct Family<'a> {
    header: &'a Header,
    order: &'a Order,
    wires: u8,
    length: usize,
    /// Whether every shortest circuit of a class is grown, and not only its first.
    is_exhaustive: bool,
    /// Each allowed gate, on each choice of wires.
    letters: Vec<Pattern>,
}

impl<'a> Family<'a> {
    /// Reads the likes of `3 wires 6 gates of h, cx, rz(a)`.
    pub fn parse(header: &'a Header, order: &'a Order, text: &str) -> Result<Self, String> {
        let usage = || {
            format!(
                "expected `enumerate [all] W wires N gates of GATE, GATE...`, \
                 with W from 1 to {MAX_WIRES} and N up to {MAX_GATES}"
            )
        };
        let rest = text.strip_prefix("all ");
        let (is_exhaustive, text) = (rest.is_some(), rest.unwrap_or(text));
        let (size, gates) = text.split_once(" of ").ok_or_else(usage)?;
        let [wires, "wires", length, "gates"] = size.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return Err(usage());
        };
        let within = |text: &str, limit| text.parse().ok().filter(|n| (1..=limit).contains(n));
        let wires = within(wires, MAX_WIRES).ok_or_else(usage)? as u8;
        let length = within(length, MAX_GATES).ok_or_else(usage)?;
        let mut letters = Vec::new();
        for gate in gates.split(',') {
            letters.extend(parse_letter(header, gate.trim())?.placements(wires));
        }
        letters.retain(|&letter| order.upright(letter) == letter);
        Ok(Self {
            header,
            order,
            wires,
            length,
            is_exhaustive,
            letters,
        })
    }

    /// Grows circuits gate by gate. A circuit is kept only if all its parts are as short as can be.
    pub fn classes(&self) -> Result<Vec<Class>, String> {
        let mut classes: Vec<Class> = vec![vec![Vec::new()]];
        let mut by_fingerprint = FxHashMap::from_iter([(Probe::new(self.wires).fingerprint(), 0)]);
        let mut grown = 0;
        let members = if self.is_exhaustive { usize::MAX } else { 1 };
        for length in 0..self.length {
            let newest = &classes[std::mem::replace(&mut grown, classes.len())..];
            let stems: Vec<_> = newest
                .iter()
                .flat_map(|class| class.iter().take(members))
                .filter(|stem| stem.len() == length)
                .cloned()
                .collect();
            if stems.len() * self.letters.len() > MAX_CIRCUITS {
                return Err(format!(
                    "this family can have {length} gates at most: one more passes the limit of {MAX_CIRCUITS} circuits"
                ));
            }
            let shortest: FxHashSet<&[Pattern]> = stems.iter().map(Vec::as_slice).collect();
            for stem in &stems {
                for (circuit, probe) in self.extensions(stem, &shortest) {
                    let class = *by_fingerprint
                        .entry(probe.fingerprint())
                        .or_insert(classes.len());
                    classes.resize(classes.len().max(class + 1), Vec::new());
                    classes[class].push(circuit);
                }
            }
        }
        Ok(classes)
    }

    /// Each circuit in least order that is `stem` and one more gate, and that is among `shortest`
    /// without any one first or last gate.
    fn extensions(
        &self,
        stem: &[Pattern],
        shortest: &FxHashSet<&[Pattern]>,
    ) -> impl Iterator<Item = (Vec<Pattern>, Probe)> {
        let mut probe = Probe::new(self.wires);
        stem.iter().for_each(|gate| probe.apply(self.header, gate));
        let letters = self
            .letters
            .iter()
            .filter(|letter| self.may_follow(stem, letter));
        letters.filter_map(move |letter| {
            let circuit = [stem, &[*letter]].concat();
            let is_tight = self.order.least(circuit.clone()) == circuit
                && self
                    .trimmed(&circuit)
                    .all(|part| shortest.contains(&part[..]));
            is_tight.then(|| {
                let mut probe = probe.clone();
                probe.apply(self.header, letter);
                (circuit, probe)
            })
        })
    }

    /// `circuit` without each gate that can come first or last in it.
    fn trimmed(&self, circuit: &[Pattern]) -> impl Iterator<Item = Vec<Pattern>> {
        let ends = self.order.firsts(circuit).chain(self.order.lasts(circuit));
        ends.map(|(at, _)| {
            self.order
                .least([&circuit[..at], &circuit[at + 1..]].concat())
        })
    }

    /// A variable is not used twice, and a rotation does not follow one that it would merge with.
    fn may_follow(&self, stem: &[Pattern], letter: &Pattern) -> bool {
        let shares_variable = |gate: &Pattern| {
            let mut pairs = gate
                .angle
                .coefficients
                .iter()
                .zip(letter.angle.coefficients);
            pairs.any(|(&theirs, mine)| theirs != 0 && mine != 0)
        };
        let merges = self.header.meaning(letter.kind).has_angle()
            && self.order.merges_with(stem, letter).is_some();
        !merges && !stem.iter().any(shares_variable)
    }
}

/// Reads a gate without its wires.
fn parse_letter(header: &Header, text: &str) -> Result<Pattern, String> {
    let name = text.split('(').next().unwrap_or(text).trim();
    let on_two = header
        .kind(name)
        .is_some_and(|kind| header.meaning(kind).arity == 2);
    let letter = parse_pattern(
        header,
        &format!("{text} {}", if on_two { "0 1" } else { "0" }),
    )?;
    if letter.angle.constant << ROOT_BITS != 0 {
        return Err(format!(
            "{} is finer than the limit of pi/2^{}",
            quoted(text),
            ROOT_BITS - 1
        ));
    }
    Ok(letter)
}
