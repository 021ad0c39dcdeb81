//! Saves files in a few MiB of memory, whatever their size.

use std::io::{self, Read};
use std::mem::take;

use regraft_circuit::Cost;
use regraft_control::Stored;
use regraft_node::Error;
use regraft_runtime::task::{JoinSet, spawn, spawn_blocking};
use regraft_store::planted::Bug;
use regraft_store::{BATCH_WEIGHT, Batch, BlobId, Record, Wire};

use super::format::{File, InputManifest, PIECE_BYTES, ResultManifest};
use super::group::FileGroup;
use super::notes::{Note, SavedResult};

/// A replica pushes back at 8 MiB that are not saved yet.
const BATCHES_UNDER_WAY: usize = 3;
/// A shorter file is packed sooner than another thread could begin.
const SHORT_BYTES: u64 = 16 << 10;

/// Files on their way into one group. Small ones share a batch, and so a single round trip.
///
/// Nothing counts as saved until [`Writer::save`] returns. An [`Error`] comes from the store, and any other
/// error from reading.
pub struct Writer {
    group: FileGroup,
    blobs: Batch,
    notes: Vec<Note>,
    under_way: JoinSet<Result<(), Error>>,
}

/// A file that has been packed so far.
#[derive(Default)]
struct Packing {
    hasher: blake3::Hasher,
    pieces: Vec<BlobId>,
}

impl Packing {
    fn pack(&mut self, piece: &[u8]) -> io::Result<Vec<u8>> {
        let blob = File::pack(piece)?;
        self.hasher.update(piece);
        self.pieces.push(BlobId::of(&blob));
        Ok(blob)
    }

    fn finish(self) -> File {
        File {
            bytes: self.hasher.count(),
            hash: self.hasher.finalize().into(),
            pieces: self.pieces,
        }
    }
}

impl Writer {
    pub(super) fn new(group: FileGroup) -> Self {
        Self {
            group,
            blobs: Batch::default(),
            notes: Vec::new(),
            under_way: JoinSet::new(),
        }
    }

    /// Adds the file that `reader` gives. It is read on threads that may block.
    pub async fn add_from(&mut self, reader: impl Read + Send + 'static) -> anyhow::Result<File> {
        let mut state = Box::new((reader, Packing::default(), Vec::new()));
        loop {
            let next = move || {
                let (reader, packing, piece) = &mut *state;
                piece.clear();
                reader.take(PIECE_BYTES as u64).read_to_end(piece)?;
                let blob = (!piece.is_empty()).then(|| packing.pack(piece));
                io::Result::Ok((blob.transpose()?, state))
            };
            let blob;
            (blob, state) = spawn_blocking(next).await??;
            if let Some(blob) = blob {
                self.push(blob).await?;
            }
            if state.2.len() < PIECE_BYTES {
                return Ok(state.1.finish());
            }
        }
    }

    /// Adds a `file` that this process has just written. A short one takes no thread, of which hundreds of results
    /// would start dozens.
    pub async fn add_written(&mut self, mut file: std::fs::File) -> anyhow::Result<File> {
        if file.metadata()?.len() >= SHORT_BYTES {
            return self.add_from(file).await;
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        self.add(&bytes).await
    }

    /// Adds a file that is in memory.
    pub async fn add(&mut self, bytes: &[u8]) -> anyhow::Result<File> {
        let mut packing = Box::<Packing>::default();
        for piece in bytes.chunks(PIECE_BYTES) {
            self.push(packing.pack(piece)?).await?;
            tokio::task::yield_now().await;
        }
        Ok(packing.finish())
    }

    /// Adds the manifest and the note of the input at `place`.
    pub fn input(&mut self, place: u32, manifest: &InputManifest) -> Stored {
        let files = self.manifest(manifest.encode());
        self.note(Note::Input(place, files));
        files
    }

    /// Adds the manifest and the note of a result for `place`. See [`SavedResult`].
    pub fn result(
        &mut self,
        place: u32,
        manifest: &ResultManifest,
        cost: Cost,
        is_last: bool,
    ) -> Stored {
        let files = self.manifest(manifest.encode());
        let result = SavedResult {
            cost,
            is_last,
            files,
        };
        self.note(Note::Result(place, result));
        files
    }

    /// Adds a note. It is saved after all blobs.
    pub fn note(&mut self, note: Note) {
        self.notes.push(note);
    }

    /// Waits until all is saved.
    pub async fn save(mut self) -> anyhow::Result<()> {
        self.wait_for_all_but(0).await?;
        // A replica saves a batch's records in their order.
        let notes = self.notes.iter().map(|it| Record::Note(it.to_bytes()));
        self.blobs.records.extend(notes);
        self.send();
        if Bug::FinishBeforeSave.is_planted() && matches!(self.notes[..], [Note::Result(..)]) {
            spawn(async move { self.wait_for_all_but(0).await });
            return Ok(());
        }
        self.wait_for_all_but(0).await
    }

    fn manifest(&mut self, blob: Vec<u8>) -> Stored {
        let (group, manifest) = (self.group.id(), BlobId::of(&blob));
        self.blobs.records.push(Record::Blob(blob));
        Stored { group, manifest }
    }

    async fn push(&mut self, mut blob: Vec<u8>) -> anyhow::Result<()> {
        blob.shrink_to_fit();
        self.blobs.records.push(Record::Blob(blob));
        if self.blobs.weight() >= BATCH_WEIGHT / 2 {
            self.wait_for_all_but(BATCHES_UNDER_WAY - 1).await?;
            self.send();
        }
        Ok(())
    }

    fn send(&mut self) {
        let (FileGroup { client, spec }, batch) = (self.group.clone(), take(&mut self.blobs));
        (self.under_way).spawn(async move { client.save(&spec, batch).await.map(drop) });
    }

    async fn wait_for_all_but(&mut self, batches: usize) -> anyhow::Result<()> {
        while self.under_way.len() > batches {
            self.under_way.join_next().await.expect("there is one")??;
        }
        Ok(())
    }
}
