//! Reading a file as 0.4.0 did, which [sealed](crate::verbatim::seals) less. Its diffs and proofs start from that
//! reading, and lead to a right result if they leave alone what is sealed today.

use regraft_circuit::SlicedCircuit;

use crate::basis::Basis;
use crate::era::Era;
use crate::error::Result;
use crate::read::slices::read_sliced_as_in;

/// At the start of a file, this comment has it read in [`Era::Fourth`] at the latest. No result has it.
pub(crate) const MARK: &str = "/* regraft_as_of_0_4_0 */";

/// The kept statements of a `text` that have a block, or are the edge of one, as this `era` finds them.
pub fn kept_blocks(text: &[u8], era: Era) -> Result<Vec<String>> {
    let read = read_sliced_as_in(text, &Basis::nam(), SlicedCircuit::MAX_LISTED_GATES, era)?;
    let mut kept = read.program.kept_statements();
    kept.retain(|it| it.contains(['{', '}']));
    Ok(kept)
}

/// The file `text`, changed so that it is read as 0.4.0 read it. `None` if it is so anyway.
pub fn with_shallow_seals(text: &[u8]) -> Option<Vec<u8>> {
    let has = |word: &[u8]| text.windows(word.len()).any(|it| it == word);
    (text.contains(&b'{') && (has(b"def") || has(b"box"))).then_some(())?;
    let [today, then] = [Era::Current, Era::Fourth].map(|it| kept_blocks(text, it).ok());
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    (today != then).then(|| [MARK.as_bytes(), text].concat())
}

/// The file that [`with_shallow_seals`] has made `text` of, if it has.
pub fn before_shallow_seals(text: &[u8]) -> Option<&[u8]> {
    text.strip_prefix(MARK.as_bytes())
}
