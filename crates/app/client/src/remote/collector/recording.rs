//! Saves what a client has made in an owner's place, as an owner saves a copy. See [`Shown`].

use std::fs::File;

use anyhow::{Context, ensure};
use regraft_circuit::Cost;
use regraft_files::Staged;
use regraft_job::stored::{Attachments, CircuitNotes, FileGroup, Notes, ResultManifest};
use regraft_owner::Attached;
use regraft_report::Part;
use regraft_store::BlobId;

use super::{Collector, Downloaded};
use crate::deadline::GRACE;
use crate::remote::shown::Shown;

/// A result that this client has made, and that nobody has been shown.
pub(in crate::remote) struct Draft<'a> {
    pub files: Downloaded<'a>,
    pub record: Record,
}

/// What is saved beside the circuit and the proof of such a result.
pub(in crate::remote) struct Record {
    /// Its cost as written.
    pub cost: Cost,
    /// The hash of the text that it was checked against, if it has gained on that.
    gained_on: Option<[u8; 32]>,
    report: Vec<u8>,
    attachments: Attached,
}

/// Where the results of one circuit are stored.
#[derive(Clone, Copy)]
pub(in crate::remote) struct Shelf<'a> {
    pub group: &'a FileGroup,
    pub place: u32,
    /// The manifest of its input.
    pub input: BlobId,
    /// The hash of that input's text.
    pub text: [u8; 32],
}

impl Record {
    pub(super) fn new(text: [u8; 32], part: &Part, cost: Cost, attachments: Attached) -> Self {
        Self {
            cost,
            gained_on: (part.circuit.proof.diffs > 0).then_some(text),
            report: part.to_json(),
            attachments,
        }
    }

    /// That of a bare input, which is never saved.
    pub(super) fn without_gain(cost: Cost) -> Self {
        Self {
            cost,
            gained_on: None,
            report: Vec::new(),
            attachments: Vec::new(),
        }
    }

    /// Whether it has gain beyond what is `shown`.
    pub fn is_needed(&self, shown: Shown) -> bool {
        self.gained_on.is_some() && shown.is_beaten_by(self.cost)
    }
}

impl Draft<'_> {
    /// Its circuit and its proof.
    pub fn pair(&self) -> [&Staged; 2] {
        let (circuit, proof) = self.files.staged.as_ref().expect("it was made here");
        [circuit, proof]
    }

    /// The hash of the stored text of its input.
    pub fn text(&self) -> [u8; 32] {
        self.files.input.text.hash
    }

    pub fn part(&mut self) -> &mut Part {
        &mut self.files.part
    }
}

/// What to say of the result `name`, which is written though it is not on record for this `cause`.
pub(in crate::remote) fn unrecorded(name: &str, cause: &anyhow::Error) -> String {
    format!("{name}: the cluster has no copy of this result, so keep it: {cause:#}")
}

impl Collector {
    /// Saves a circuit and its proof with their `record`, and returns what the notes say after that.
    pub(in crate::remote) async fn record(
        &self,
        Shelf {
            group,
            place,
            input,
            text,
        }: Shelf<'_>,
        [circuit, proof]: [&Staged; 2],
        record: &Record,
    ) -> anyhow::Result<CircuitNotes> {
        // An owner may make it the final result.
        ensure!(
            record.gained_on == Some(text),
            "its input has changed since it was sent"
        );
        // The others keep what they are sent, but no confirmation is to be expected.
        let group = &match 2 * group.absent().len() >= group.spec().replicas.len() {
            true => group.with_patience(GRACE.min(self.client.patience())),
            false => group.clone(),
        };
        let open = |file: &Staged| anyhow::Ok(File::open(file.part().context("it is empty")?)?);
        let (mut writer, mut attachments) = (group.writer(), Attachments::new());
        for (name, bytes) in &record.attachments {
            attachments.insert((*name).into(), writer.add(bytes).await?.into());
        }
        let manifest = ResultManifest {
            input,
            circuit: self.step(writer.add_from(open(circuit)?)).await?,
            proof: self.step(writer.add_from(open(proof)?)).await?,
            report: writer.add(&record.report).await?,
            attachments,
        };
        writer.result(place, &manifest, record.cost, false);
        self.step(writer.save()).await?;
        let notes = self.step(group.saved_notes(self.client.patience())).await?;
        let own = Notes::from_iter(notes).circuits.remove(&place);
        Ok(own.unwrap_or_default())
    }
}
