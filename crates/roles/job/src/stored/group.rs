//! Reads a group of files. One replica is enough for that.

use std::io::{Seek, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use regraft_circuit::FileBytes;
use regraft_control::{JobKey, NewGroup, Purpose};
use regraft_diff::content_hash;
use regraft_node::{Client, Error, GroupSpec};
use regraft_runtime::task::spawn_blocking;
use regraft_store::{BlobId, GroupId, Wire};
use tokio::time::sleep;

use super::format::{Attachment, File, InputManifest, PIECE_BYTES, ResultManifest};
use super::notes::Note;
use super::writer::Writer;

const PIECES_UNDER_WAY: usize = 4;
/// How long a majority has to give its notes, before those of fewer replicas will do.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(1);

/// A group of files, and the way to it.
#[derive(Clone)]
pub struct FileGroup {
    pub(super) client: Client,
    pub(super) spec: GroupSpec,
}

impl FileGroup {
    /// The group of `spec`.
    pub fn new(client: &Client, spec: GroupSpec) -> Self {
        let client = client.clone();
        Self { client, spec }
    }

    /// Founds one for about so many `bytes` of `job`. Its ID follows from its `name`, so doing that twice makes one group.
    pub async fn found(
        client: &Client,
        job: JobKey,
        name: String,
        bytes: u64,
    ) -> Result<Self, Error> {
        let seed = format!("{} {} {name}", job.epoch.0, job.number);
        let new = NewGroup {
            id: GroupId(content_hash(b'F', seed.as_bytes())),
            job,
            name,
            purpose: Purpose::Files,
            bytes,
        };
        Ok(Self::new(client, client.found(new).await?))
    }

    /// Asks control where the group `id` is.
    pub async fn locate(client: &Client, id: GroupId) -> Result<Self, Error> {
        Ok(Self::new(client, client.locate(id).await?))
    }

    /// Its ID.
    pub fn id(&self) -> GroupId {
        self.spec.id
    }

    /// Its seats, as they were when it was found.
    pub fn spec(&self) -> &GroupSpec {
        &self.spec
    }

    /// The same, whose requests have so much `patience`.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self::new(&self.client.with_patience(patience), self.spec.clone())
    }

    /// Its nodes that this process cannot reach.
    pub fn absent(&self) -> Vec<regraft_node::NodeName> {
        self.client.absent(&self.spec)
    }

    /// For saving files in it.
    pub fn writer(&self) -> Writer {
        Writer::new(self.clone())
    }

    /// Saves one file.
    pub async fn save(&self, bytes: &[u8]) -> anyhow::Result<File> {
        let mut writer = self.writer();
        let file = writer.add(bytes).await?;
        writer.save().await.map(|()| file)
    }

    /// Saves one note.
    pub async fn save_note(&self, note: &Note) -> Result<(), Error> {
        self.client.save_note(&self.spec, note.to_bytes()).await
    }

    /// Its notes that this release can read: all that are saved, or without a majority those that the
    /// replicas in reach have.
    pub async fn notes(&self) -> Result<Vec<Note>, Error> {
        let of_any = async {
            sleep(MAJORITY_PATIENCE.min(self.client.patience() / 3)).await;
            self.client.held_notes(&self.spec).await
        };
        let notes = tokio::select! {
            biased;
            notes = self.client.notes(&self.spec) => notes?,
            Ok(notes) = of_any => notes,
        };
        Ok(readable(notes))
    }

    /// The same, but only if a majority answers with so much `patience`.
    pub async fn saved_notes(&self, patience: Duration) -> Result<Vec<Note>, Error> {
        self.client
            .with_patience(patience)
            .notes(&self.spec)
            .await
            .map(readable)
    }

    /// [All](Client::whole_notes) that are saved, on seats that control has named.
    pub async fn whole_notes(&self) -> Result<Vec<Note>, Error> {
        self.client.whole_notes(&self.spec).await.map(readable)
    }

    /// The same [without control](Client::unanimous_notes).
    pub async fn unanimous_notes(&self) -> Result<Vec<Note>, Error> {
        self.client.unanimous_notes(&self.spec).await.map(readable)
    }

    async fn blob(&self, id: BlobId) -> Result<Vec<u8>, Error> {
        self.client.blobs(&self.spec, &[id]).await
    }

    /// The manifest of an input.
    pub async fn input(&self, manifest: BlobId) -> anyhow::Result<InputManifest> {
        InputManifest::decode(&self.blob(manifest).await?).context(UNREADABLE)
    }

    /// The manifest of a result.
    pub async fn result(&self, manifest: BlobId) -> anyhow::Result<ResultManifest> {
        ResultManifest::decode(&self.blob(manifest).await?).context(UNREADABLE)
    }

    /// The content of `file`, up to a MiB at a time.
    pub fn pieces(&self, file: &File) -> impl Stream<Item = anyhow::Result<Vec<u8>>> + use<> {
        let group = self.clone();
        let piece = move |id| {
            let group = group.clone();
            async move { File::unpack(&group.blob(id).await?).context(UNREADABLE) }
        };
        (stream::iter(file.pieces.clone()).map(piece)).buffered(PIECES_UNDER_WAY)
    }

    /// The content of `file`.
    pub async fn read(&self, file: &File) -> anyhow::Result<Vec<u8>> {
        let (mut bytes, mut pieces) = (Vec::new(), self.pieces(file));
        let length = (file.bytes as usize).min(file.pieces.len() * PIECE_BYTES);
        (bytes.try_reserve_exact(length)).context("it would not fit in memory")?;
        while let Some(piece) = pieces.try_next().await? {
            bytes.extend_from_slice(&piece);
        }
        ensure!(bytes.len() as u64 == file.bytes, UNREADABLE);
        Ok(bytes)
    }

    /// The same in little memory: a long one waits in a file of `folder` that has no name.
    pub async fn spool(&self, file: &File, folder: &Path) -> anyhow::Result<FileBytes> {
        if file.bytes < FileBytes::MIN_MAPPED_BYTES {
            return Ok(self.read(file).await?.into());
        }
        std::fs::create_dir_all(folder)?;
        let (mut copy, mut pieces) = (tempfile::tempfile_in(folder)?, self.pieces(file));
        while let Some(piece) = pieces.try_next().await? {
            copy = spawn_blocking(move || copy.write_all(&piece).map(|()| copy)).await??;
        }
        ensure!(copy.stream_position()? == file.bytes, UNREADABLE);
        copy.rewind()?;
        Ok(FileBytes::of(copy)?)
    }

    /// The content of an attachment to one of its manifests.
    pub async fn attached(&self, attachment: &Attachment) -> anyhow::Result<Vec<u8>> {
        match attachment.elsewhere {
            Some(id) => {
                Self::locate(&self.client, id)
                    .await?
                    .read(&attachment.file)
                    .await
            }
            None => self.read(&attachment.file).await,
        }
    }

    /// The same for a node, even if it lies in an earlier job that has been deleted since.
    pub async fn inherited(&self, attachment: &Attachment) -> anyhow::Result<Vec<u8>> {
        let (client, file) = (&self.client, &attachment.file);
        let is_hidden =
            |it: &anyhow::Error| matches!(it.downcast_ref(), Some(Error::Deleted | Error::Hidden));
        let id = match (self.attached(attachment).await, attachment.elsewhere) {
            (Err(cause), Some(id)) if is_hidden(&cause) => id,
            (read, _) => return read,
        };
        let seating = client.control().seats(&[id]).await?.remove(0);
        let spec = client.learn(&seating.context("its job has been deleted, and is kept no more")?);
        let mut bytes = Vec::new();
        (bytes.try_reserve_exact(file.bytes as usize)).context("it would not fit in memory")?;
        for &piece in &file.pieces {
            bytes.extend(File::unpack(&client.kept_blob(&spec, piece).await?).context(UNREADABLE)?);
        }
        ensure!(bytes.len() as u64 == file.bytes, UNREADABLE);
        Ok(bytes)
    }
}

fn readable(notes: Vec<Vec<u8>>) -> Vec<Note> {
    notes.iter().flat_map(|it| Note::from_bytes(it)).collect()
}

const UNREADABLE: &str = "its stored files are damaged, or are of a later release";
