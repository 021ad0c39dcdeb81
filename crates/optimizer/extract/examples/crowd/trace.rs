//! The calls that an extractor got, as a file for the same build to read back.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use regraft_circuit::codec::Reader;
use regraft_diff::{Diff, Placed, Rewrite, RewriteId};
use serde::{Deserialize, Serialize};

/// One call. `D` is a diff, with or without its rewrite.
#[derive(Serialize, Deserialize)]
pub enum Call<D> {
    Offer(Vec<D>),
    Select,
    /// The worker gives back the tile that it has, if any, and asks for one of this size.
    Lease {
        worker: usize,
        gates: usize,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Trace {
    /// Each rewrite's encoding.
    rewrites: BTreeMap<RewriteId, Vec<u8>>,
    pub calls: Vec<Call<Diff>>,
}

impl Trace {
    pub fn offer(&mut self, diffs: &[Placed]) {
        for Placed { rewrite, .. } in diffs {
            self.rewrites.entry(rewrite.id()).or_insert_with(|| {
                let mut bytes = Vec::new();
                rewrite.encode(&mut bytes);
                bytes
            });
        }
        let diffs = diffs.iter().map(|placed| placed.diff.clone());
        self.calls.push(Call::Offer(diffs.collect()));
    }

    pub fn write(&self, file: &Path) -> anyhow::Result<()> {
        Ok(std::fs::write(file, postcard::to_stdvec(self)?)?)
    }

    pub fn read(file: &Path) -> anyhow::Result<Vec<Call<Placed>>> {
        let trace: Trace = postcard::from_bytes(&std::fs::read(file)?)?;
        let mut rewrites = BTreeMap::new();
        for (id, bytes) in trace.rewrites {
            rewrites.insert(id, Arc::new(Rewrite::decode(&mut Reader::new(&bytes))?));
        }
        let place = |diff: Diff| Placed {
            id: diff.id(),
            rewrite: Arc::clone(&rewrites[&diff.rewrite]),
            diff,
        };
        let calls = trace.calls.into_iter().map(|call| match call {
            Call::Offer(diffs) => Call::Offer(diffs.into_iter().map(place).collect()),
            Call::Select => Call::Select,
            Call::Lease { worker, gates } => Call::Lease { worker, gates },
        });
        Ok(calls.collect())
    }
}
