//! Reading a file as 0.4.0 did, which [sealed](crate::verbatim::seals) less. Its diffs and proofs start from that
//! reading, and lead to a right result if they leave alone what is sealed today. It also lowered a call
//! that has a huge angle, which is right unless a sum with that angle reaches the result.

use regraft_circuit::{HugeAngles, SlicedCircuit};

use crate::basis::Basis;
use crate::era::Era;
use crate::error::Result;
use crate::frame::Frame;
use crate::read::slices::read_sliced_as_in;
use crate::template::Template;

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
    (today != then).then(|| as_of_0_4_0(text))
}

/// The file `text`, changed so that it is read as 0.4.0 read it, or as an earlier era did.
pub fn as_of_0_4_0(text: &[u8]) -> Vec<u8> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    [MARK.as_bytes(), text].concat()
}

/// The file that [`with_shallow_seals`] has made `text` of, if it has.
pub fn before_shallow_seals(text: &[u8]) -> Option<&[u8]> {
    text.strip_prefix(MARK.as_bytes())
}

/// What has become of a file's calls that have a huge angle.
#[derive(Debug, Clone, Default)]
pub(crate) struct HugeCalls {
    are_kept: bool,
    are_lowered: bool,
    sums: HugeAngles,
}

impl HugeCalls {
    /// Notes those in the call that `template` holds.
    pub fn note(&mut self, template: &Template) {
        match (template.has_a_huge_call, template.opens_huge_calls) {
            (false, _) => {}
            (true, false) => self.are_kept = true,
            (true, true) => {
                self.are_lowered = true;
                (self.sums).add_sums(&template.gates, &template.huge_arguments);
            }
        }
    }
}

impl Frame {
    /// Whether it keeps a call for its huge angle, which it would not [as of 0.4.0](as_of_0_4_0).
    pub fn keeps_a_huge_call(&self) -> bool {
        self.huge_calls.0.are_kept
    }

    /// Whether it has lowered such a call.
    pub fn has_lowered_a_huge_call(&self) -> bool {
        self.huge_calls.0.are_lowered
    }

    /// The angles that its file does not have, and that lowering has made by adding to a huge one.
    pub fn huge_sums(&self) -> &HugeAngles {
        &self.huge_calls.0.sums
    }
}
