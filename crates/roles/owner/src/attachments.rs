//! What is stored beside every result, whoever saves it.

use regraft_job::stored::attachment;
use regraft_store::Wire;

use crate::earlier::{Fingerprint, Gain};
use crate::{Figures, Original};

/// The contents of attachments, after their names.
pub type Attached = Vec<(&'static str, Vec<u8>)>;

/// Those of a result of `original` that has these `figures`. It takes as long as a pass over the gates.
pub fn attachments_of(original: &Original, figures: &Figures) -> anyhow::Result<Attached> {
    let mut all = vec![(attachment::FINGERPRINT, Fingerprint::of(original).encode())];
    if !original.is_huge() {
        let size = original.size as u64;
        all.push((attachment::SIZE, size.to_le_bytes().into()));
    }
    if figures.gain > regraft_circuit::Cost::ZERO {
        all.push((attachment::GAIN, Gain(figures.gain).to_bytes()));
    }
    if original.baseline.is_routed() {
        let chosen = original.chosen_layout()?;
        all.extend(chosen.map(|it| (attachment::LAYOUT, it.to_bytes())));
    }
    Ok(all)
}
