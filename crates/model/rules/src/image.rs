//! A library's *image*: all that a search works out from its rules, as bytes that load in milliseconds.
//!
//! Loading proves only the gates' definitions. A checker [proves each rule](Library::confirms) when a step
//! first names it, so no image can make a wrong result pass. `verify` checks no proof by an image.
//!
//! ```text
//! "regraft-image" VERSION
//! the two IDs; the `gate` and `define` lines; each distinct gate of a rule, as text
//! the rules, as numbers of those gates; the lemmas' steps; moves and fusions
//! the stages that are off; the compressed text; the walks' matcher
//! ```

use itertools::Itertools;
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use rustc_hash::FxHashMap;

use crate::header::check_shape;
use crate::lemma::Appendix;
use crate::rule::display_side;
use crate::text::{self, parse_pattern};
use crate::{Lemma, Library, LibraryId, MAX_GATES, MAX_RULES, Pattern, Phase, Rule, RuleIx, Step};

const MAGIC: &[u8] = b"regraft-image";
const VERSION: u8 = 1;

type Decoded<T> = Result<T, DecodeError>;

fn put_list<T>(out: &mut Vec<u8>, items: &[T], mut put: impl FnMut(&mut Vec<u8>, &T)) {
    put_varint(out, items.len() as u64);
    items.iter().for_each(|item| put(out, item));
}

fn list<'a, T>(
    reader: &mut Reader<'a>,
    most: usize,
    mut item: impl FnMut(&mut Reader<'a>) -> Decoded<T>,
) -> Decoded<Vec<T>> {
    let count = reader.count(most)?;
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        items.push(item(reader)?);
    }
    Ok(items)
}

fn invalid<E>(what: &'static str) -> impl Fn(E) -> DecodeError {
    move |_| DecodeError::Invalid(what)
}

/// Reads the number of one of so many `items`.
#[inline]
fn place(reader: &mut Reader, items: usize) -> Decoded<usize> {
    match reader.varint()? {
        place if place < items as u64 => Ok(place as usize),
        _ => Err(DecodeError::Invalid("a number past the last")),
    }
}

fn put_phase(out: &mut Vec<u8>, phase: &Phase) {
    // Its low bits are mostly zero.
    put_varint(out, phase.constant.reverse_bits());
    let last = phase.coefficients.iter().rposition(|&times| times != 0);
    let used = &phase.coefficients[..last.map_or(0, |last| last + 1)];
    put_list(out, used, |out, &times| put_signed(out, times.into()));
}

fn phase(reader: &mut Reader) -> Decoded<Phase> {
    let mut phase = Phase {
        constant: reader.varint()?.reverse_bits(),
        ..Phase::default()
    };
    let used = reader.count(phase.coefficients.len())?;
    for times in &mut phase.coefficients[..used] {
        *times = reader.signed()?.try_into().map_err(invalid("a phase"))?;
    }
    Ok(phase)
}

fn rule(reader: &mut Reader, gates: &[Pattern]) -> Decoded<Rule> {
    let mut side = || list(reader, MAX_GATES, |it| Ok(gates[place(it, gates.len())?]));
    let (left, right) = (side()?, side()?);
    Ok(Rule {
        wires: check_shape(&left, &right).map_err(invalid("a rule"))?,
        left,
        right,
        phase: phase(reader)?,
    })
}

fn put_appendix(out: &mut Vec<u8>, appendix: &Appendix, moves: &[RuleIx]) {
    put_list(out, &appendix.lemmas, |out, lemma| {
        for steps in &lemma.steps {
            put_list(out, steps, |out, step| {
                put_varint(out, step.rule.0.into());
                put_varint(out, step.anchor.into());
            });
        }
        out.push(lemma.is_definition.into());
    });
    put_varint(out, appendix.fusions as u64);
    out.push(appendix.is_lowered_for_search.into());
    put_list(out, moves, |out, rule| put_varint(out, rule.0.into()));
}

/// Reads the appendix of so many `rules` and lemmas.
fn appendix(reader: &mut Reader, rules: usize) -> Decoded<Appendix> {
    let rule = |reader: &mut Reader| Ok(RuleIx(place(reader, rules)? as u32));
    let step = |reader: &mut Reader| {
        let (rule, anchor) = (rule(reader)?, reader.u32()?);
        Ok(Step { rule, anchor })
    };
    let lemmas = list(reader, rules, |reader| {
        let mut side = || list(reader, usize::MAX, step);
        Ok(Lemma {
            steps: [side()?, side()?],
            is_definition: reader.byte()? != 0,
        })
    })?;
    Ok(Appendix {
        fusions: place(reader, lemmas.len() + 1)?,
        is_lowered_for_search: reader.byte()? != 0,
        moves: Some(list(reader, rules, rule)?),
        lemmas,
    })
}

impl Library {
    /// The image of a library [with lemmas](Library::with_lemmas), whose steps must hold. It also keeps
    /// the walks' [`matcher_image`](Library::matcher_image).
    pub fn image(&self, matcher_image: &[u8]) -> Vec<u8> {
        let mut image = [MAGIC, &[VERSION], &self.id().0, &self.listed_id().0].concat();
        let out = &mut image;
        put_bytes(out, self.header.text(self.gate_set(), &[]).as_bytes());
        let (mut gates, mut numbers) = (Vec::new(), FxHashMap::default());
        let mut rules = Vec::new();
        put_list(&mut rules, self.rules(), |out, rule| {
            for side in [&rule.left, &rule.right] {
                put_list(out, side, |out, &gate| {
                    let number = numbers.entry(gate).or_insert_with(|| {
                        gates.push([gate]);
                        gates.len() as u64 - 1
                    });
                    put_varint(out, *number);
                });
            }
            put_phase(out, &rule.phase);
        });
        let mut lines = gates.iter().map(|gate| display_side(gate, self.gate_set()));
        put_bytes(out, lines.join("\n").as_bytes());
        out.extend(rules);
        put_appendix(out, &self.appendix, &self.moves());
        let stages_off = serde_json::to_vec(&self.stages_off()).expect("they are plain text");
        for part in [&stages_off[..], self.compressed_text(), matcher_image] {
            put_bytes(out, part);
        }
        image
    }

    /// Reads an [image](Library::image).
    pub fn from_image(image: &[u8]) -> Decoded<Library> {
        let reader = &mut Reader::new(image);
        if reader.take(MAGIC.len())? != MAGIC || reader.byte()? != VERSION {
            return Err(DecodeError::Invalid("another format"));
        }
        let ids = [reader.array()?, reader.array()?].map(LibraryId);
        let (mut header, _) = text::parse(reader.text()?, None).map_err(invalid("a header"))?;
        header.name_defined_gates(true);
        let gates = reader.text()?.lines().map(|it| parse_pattern(&header, it));
        let gates: Vec<_> = gates.try_collect().map_err(invalid("a gate"))?;
        let rules = list(reader, 2 * MAX_RULES, |reader| rule(reader, &gates))?;
        let appendix = appendix(reader, rules.len())?;
        let library = Library::of(header, rules, appendix, Some(ids));
        let mut library = library.map_err(invalid("a gate set"))?;
        let stages_off = serde_json::from_slice::<Vec<_>>(reader.bytes()?);
        library.stages_off = stages_off.map_err(invalid("a stage"))?.into();
        library.compressed_text = reader.bytes()?.to_vec().into();
        library.matcher_image = reader.bytes()?.into();
        library.unproved = library.rules().len();
        reader.finish().map(|()| library)
    }

    /// How many of the first rules and lemmas come from an image, and so have not been proved here.
    pub fn unproved(&self) -> usize {
        self.unproved
    }

    /// Whether the rule or lemma at `index` is true, with its phase. One from an image is proved now.
    pub fn confirms(&self, index: RuleIx) -> bool {
        let proved = |rule: &Rule| self.header.admit(rule.left.clone(), rule.right.clone());
        self.rule(index).is_some_and(|rule| {
            index.0 as usize >= self.unproved || proved(rule).is_ok_and(|it| it == *rule)
        })
    }

    /// The walks' compiled matcher, in its own encoding. It is empty unless the library is from an image.
    pub fn matcher_image(&self) -> &[u8] {
        &self.matcher_image
    }
}
