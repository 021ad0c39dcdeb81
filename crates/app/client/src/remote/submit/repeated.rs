//! An input that its job has already, from another submission under the same ID.
//!
//! It is the same input if its text and its options are. Its group, its path and the earlier proofs that came with it
//! may all differ.

use anyhow::{Context, ensure};
use regraft_control::Input;
use regraft_job::stored::{FileGroup, InputManifest, attachment};
use regraft_runtime::task::spawn_blocking;
use tokio::sync::SemaphorePermit;

use super::stalls::{Timed, Waiting};
use super::{MAX_TEXT_BYTES, Upload};
use crate::remote::control::answer;

impl Upload {
    /// Fails unless the file at `place` is the `first` input there. It saves nothing, since a reader without control
    /// could not tell a second input from the first.
    pub(super) async fn compare_file(
        &self,
        place: usize,
        first: Input,
        turn: SemaphorePermit<'_>,
    ) -> anyhow::Result<()> {
        let (group, manifest) = self.read_manifest(first).await?;
        let (input, waiting) = (self.inputs[place].clone(), Waiting::default());
        let timer = waiting.clone();
        let hash = move || {
            let file = timer.during(|| input.open());
            let file = file.map(|it| Timed(std::io::Read::take(it, MAX_TEXT_BYTES), timer));
            let hash = file.and_then(|it| Ok(blake3::Hasher::new().update_reader(it)?.finalize()));
            hash.with_context(|| format!("cannot read {}", input.path.display()))
        };
        let mut turn = Some(turn);
        let hash = waiting.with_turns(&mut turn, &self.stalled, spawn_blocking(hash));
        self.compare(place, hash.await??.into(), &manifest)?;
        self.texts[place].get_or_init(|| manifest.text.hash);
        self.saved[place].get_or_init(|| (group, first));
        Ok(())
    }

    /// The same for an input that has been saved as `own`, while another submission was quicker.
    pub(super) async fn compare_saved(
        &self,
        place: usize,
        (group, own): (&FileGroup, Input),
    ) -> anyhow::Result<()> {
        let asked = self.client.control().circuit(self.circuit(place));
        let first = answer(&self.client, asked).await?.circuit.input;
        let (_, first) = (self.read_manifest(first.context("its job has lost it")?)).await?;
        let own = group.input(own.files.manifest).await?;
        self.compare(place, own.text.hash, &first)
    }

    async fn read_manifest(&self, input: Input) -> anyhow::Result<(FileGroup, InputManifest)> {
        let read = async {
            let group = FileGroup::locate(&self.client, input.files.group).await?;
            anyhow::Ok((group.input(input.files.manifest).await?, group))
        };
        let (manifest, group) =
            (read.await).context("it could not be compared with what its job has")?;
        Ok((group, manifest))
    }

    /// What `--from` names. A folder has one name, however it was spelt.
    pub(super) fn origin(&self) -> Option<Vec<u8>> {
        let from = self.batch.from.as_ref()?;
        let real = crate::sources::is_folder(from).then(|| from.canonicalize().ok());
        let path = real.flatten().unwrap_or_else(|| from.clone());
        Some(path.into_os_string().into_encoded_bytes())
    }

    fn compare(&self, place: usize, hash: [u8; 32], first: &InputManifest) -> anyhow::Result<()> {
        let recipe = self.recipe(place);
        let library =
            (recipe.attached_library()).map(|it| *blake3::hash(it.compressed_text()).as_bytes());
        let first_library = first.attachments.get(attachment::LIBRARY);
        let origin = self.origin().map(|it| *blake3::hash(&it).as_bytes());
        let first_origin = first.attachments.get(attachment::FROM);
        ensure!(
            first.text.hash == hash
                && first_origin.map(|it| it.file.hash) == origin
                && first.recipe == recipe.to_bytes()
                && first_library.map(|it| it.file.hash) == library,
            "job {} has another input of that name, or other options",
            self.id
        );
        Ok(())
    }
}
