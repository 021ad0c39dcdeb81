//! A proof's block of lemmas: those that its steps name, and those that these rest on.

use std::io;
use std::sync::Arc;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_rules::{Library, LibraryId, MAX_RULES, RuleIx};

use super::ProofError;
use super::allowance::LEMMA_WORK;
use super::format::{Block, LEMMAS, ProofFile, pack};
use crate::checker::Checker;

const MISNUMBERED: DecodeError =
    DecodeError::Invalid("lemmas without one rising number each, after the listed rules");

pub(super) struct Lemmas {
    /// The library whose rules they follow from.
    pub listed: LibraryId,
    /// The number by which rewrites name each. The job's library may have had more lemmas.
    pub numbers: Vec<RuleIx>,
    /// An appendix to that library.
    pub text: String,
}

impl Lemmas {
    /// The block for a proof whose steps name the rules `used`, and the steps in it.
    pub fn pack(
        library: &Library,
        used: impl Iterator<Item = usize>,
    ) -> io::Result<(Vec<u8>, u64)> {
        let (text, numbers) = library.appendix_for(used.map(|rule| RuleIx(rule as u32)));
        let (mut head, mut last) = (library.listed_id().0.to_vec(), 0);
        for number in &numbers {
            put_varint(
                &mut head,
                (number.0 - std::mem::replace(&mut last, number.0)).into(),
            );
        }
        let block = pack(LEMMAS, numbers.len(), &[head, text.into_bytes()])?;
        Ok((block, steps_of(library, numbers)))
    }

    pub fn read(block: &Block<2>) -> Result<Self, DecodeError> {
        let [head, text] = block.unpack()?;
        let (mut head, mut last) = (Reader::new(&head), 0_u32);
        let listed = LibraryId(head.array()?);
        if block.count > MAX_RULES {
            return Err(MISNUMBERED);
        }
        let numbers = (0..block.count).map(|_| {
            last = last.checked_add(head.u32()?).ok_or(MISNUMBERED)?;
            Ok(RuleIx(last))
        });
        let numbers: Vec<_> = numbers.collect::<Result<_, _>>()?;
        head.finish()?;
        if !numbers.is_sorted_by(|one, next| one < next) {
            return Err(MISNUMBERED);
        }
        let text = String::from_utf8(text);
        Ok(Self {
            listed,
            numbers,
            text: text.map_err(|_| DecodeError::Invalid("lemmas that are not UTF-8"))?,
        })
    }

    /// The place in `library`, which has just these lemmas, of the rule that rewrites name so.
    pub fn renumber(&self, library: &Library, rule: RuleIx) -> Result<RuleIx, DecodeError> {
        match self.numbers.binary_search(&rule) {
            Ok(place) => Ok(RuleIx((library.listed_rules().len() + place) as u32)),
            Err(_) if library.lemma(rule).is_none() => Ok(rule),
            Err(_) => Err(DecodeError::Invalid(
                "a step by a lemma that the proof lacks",
            )),
        }
    }

    /// The listed rules of `library` with these lemmas, each proved true. No step is looked at.
    fn append_to(&self, library: &Library) -> Result<Library, ProofError> {
        let own = library.with_appendix(&self.text);
        let own = own.map_err(|error| ProofError::Lemmas(error.to_string()))?;
        let listed = own.listed_rules().len();
        let shadows_a_rule = self.numbers.iter().any(|rule| (rule.0 as usize) < listed);
        if shadows_a_rule || listed + self.numbers.len() != own.rules().len() {
            return Err(MISNUMBERED.into());
        }
        if own.has_search_settings() {
            return Err(DecodeError::Invalid("settings of the search among the lemmas").into());
        }
        Ok(own)
    }
}

/// How many steps these lemmas have.
pub(super) fn steps_of(library: &Library, lemmas: impl IntoIterator<Item = RuleIx>) -> u64 {
    let lemmas = lemmas.into_iter().filter_map(|rule| library.lemma(rule));
    lemmas.map(|lemma| lemma.premises().count() as u64).sum()
}

/// A checker with the listed rules of `library` and the lemmas of `file`, all of which hold. `None`
/// if that is just `library`.
pub(super) fn checker_for(
    library: &Arc<Library>,
    file: &ProofFile,
) -> Result<Option<Checker>, ProofError> {
    if file.listed() != library.listed_id() {
        return Err(ProofError::OtherLibrary);
    }
    let Some(lemmas) = &file.lemmas else {
        return Ok((library.id() != file.library).then(|| Checker::new(library.listed())));
    };
    let checker = Checker::within(Arc::new(lemmas.append_to(library)?), LEMMA_WORK);
    match checker.refused_lemma() {
        None => Ok(Some(checker)),
        Some((number, cause)) => Err(ProofError::Lemma {
            number,
            cause: cause.clone(),
        }),
    }
}
