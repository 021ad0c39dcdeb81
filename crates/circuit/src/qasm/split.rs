//! The statements that reading takes apart, and that a result has whole again.
//!
//! ```text
//! written                   read as                                 since
//! c = measure q;            c[0] = measure q[0]; c[1] = ...         PennyLane takes no index there
//! reset q;                  reset q[0]; reset q[1];                 nor there
//! bit[2] c = "01";          bit[2] c; c = "01";                     PennyLane cannot index that `c`
//! gate g a { barrier a; }   barrier q; for each `g q;`              Braket ignores it only in a gate
//! ```

use std::collections::BTreeSet;

use super::frame::list;
use crate::codec::{DecodeError, Reader, put_bytes, put_varint};

/// See the module.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Split {
    /// The names of each register of qubits that is measured whole, and of the bits.
    pub measurements: BTreeSet<[String; 2]>,
    /// The names of those that are measured as in `measure q -> c;`, the only form that PyZX takes.
    pub arrows: BTreeSet<String>,
    /// The names of those that are reset whole.
    pub resets: BTreeSet<String>,
    /// The names of the bits that are declared with a value.
    pub initialised: BTreeSet<String>,
    /// The barriers that the file has only inside gates.
    pub inner_barriers: BTreeSet<String>,
}

impl Split {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let put = |out: &mut Vec<u8>, text: &String| put_bytes(out, text.as_bytes());
        put_varint(out, self.measurements.len() as u64);
        (self.measurements.iter().flatten()).for_each(|it| put(out, it));
        for texts in [
            &self.arrows,
            &self.resets,
            &self.initialised,
            &self.inner_barriers,
        ] {
            put_varint(out, texts.len() as u64);
            texts.iter().for_each(|it| put(out, it));
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            measurements: ordered(reader, |it| Ok([text(it)?, text(it)?]))?,
            arrows: ordered(reader, text)?,
            resets: ordered(reader, text)?,
            initialised: ordered(reader, text)?,
            inner_barriers: ordered(reader, text)?,
        })
    }
}

fn text(reader: &mut Reader) -> Result<String, DecodeError> {
    reader.text().map(str::to_owned)
}

fn ordered<T: Ord>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<BTreeSet<T>, DecodeError> {
    let items = list(reader, item)?;
    match items.is_sorted_by(|a, b| a < b) {
        true => Ok(BTreeSet::from_iter(items)),
        false => Err(DecodeError::Invalid("a set out of order")),
    }
}
