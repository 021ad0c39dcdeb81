//! Offers earlier proofs to a job's owners, which choose among them. One that the cluster holds already is
//! only named, and not sent.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use regraft_check::proofs_in;
use regraft_control::{JobKey, Stored};
use regraft_job::stored::{Attachment, FileGroup, Writer, attachment};
use regraft_node::Client;
use regraft_owner::earlier::{EarlierProof, EarlierProofs, Fingerprint};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use serde::Deserialize;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::control::{find, summaries};
use super::groups::{self, Memo};
use super::survey::files_of;
use crate::deadline::GRACE;
use crate::inputs::result_name;
use crate::memory::Room;
use crate::seal;
use crate::sources::{OUT_OF_TIME, proof_paths, warn};

/// Finding and sending proofs gets one part in so many of the job's time.
const PARTS_OF_TIME: u32 = 3;
/// The memory for proofs that are read at once, and how many times its size one takes while it is.
const READING_BYTES: u64 = 128 << 20;
const MEMORY_PER_PROOF: u64 = 4;
/// A longer one is that of a huge circuit, and no owner could hold it.
const MAX_PROOF_BYTES: u64 = 400 << 20;
/// A smaller proof is sent sooner than it is looked for.
const SMALL_PROOF_BYTES: u64 = 1 << 20;
const MANIFESTS_AT_ONCE: usize = 64;

type ByHash = HashMap<[u8; 32], EarlierProof>;

/// See the module.
pub(super) struct Earlier {
    client: Client,
    job: JobKey,
    /// The output folder, if a result of the very same input there is to be the start.
    pub resumes: Option<PathBuf>,
    /// What the cluster holds of the job that filled that folder.
    held: OnceCell<ByHash>,
}

impl Earlier {
    pub fn new(client: &Client, job: JobKey) -> Self {
        Self {
            client: client.clone(),
            job,
            resumes: None,
            held: OnceCell::new(),
        }
    }

    /// The proof that the output folder has for the result `name`. It is added to `writer` if need be.
    pub async fn to_resume(
        &self,
        name: &str,
        writer: &mut Writer,
    ) -> anyhow::Result<Option<Attachment>> {
        let Some(folder) = &self.resumes else {
            return Ok(None);
        };
        let path = folder.join(name).with_extension("proof");
        let Some(Ok(file)) = path.is_file().then(|| File::open(&path)) else {
            return Ok(None);
        };
        if file.metadata()?.len() > SMALL_PROOF_BYTES
            && let Ok(hash) = spawn_blocking(move || seal::hash(&path)).await?
            && let Some(held) = self
                .held
                .get_or_init(|| self.held_of(folder))
                .await
                .get(hash.as_bytes())
        {
            return Ok(Some(held.proof.clone()));
        }
        Ok(Some(writer.add_from(file).await?.into()))
    }

    /// The encoded list of the proofs that `--from` stands for. It warns of all that cannot be had.
    pub async fn list(&self, batch: &super::Batch) -> Option<Vec<u8>> {
        let (from, proofs) = (batch.from.as_deref()?, Mutex::default());
        let gather = async {
            match from
                .to_str()
                .filter(|it| !from.exists() && !it.contains('/'))
            {
                Some("latest") => {
                    self.of_job(&self.latest(&batch.terms.name).await?, &proofs)
                        .await
                }
                Some(id) => self.of_job(id, &proofs).await.context("it is no folder"),
                None => self.of_folder(from, &proofs).await,
            }
        };
        let gathered = timeout(batch.time / PARTS_OF_TIME, gather).await;
        if let Err(cause) = gathered.ok().context(OUT_OF_TIME).flatten() {
            warn(from, format!("{cause:#}"));
        }
        let (source, mut proofs) = (from.display().to_string(), proofs.into_inner());
        proofs.sort_by(|a: &EarlierProof, b| a.name.cmp(&b.name));
        (!proofs.is_empty()).then(|| EarlierProofs { source, proofs }.encode())
    }

    /// The job of this `name` that has finished last, and has a result.
    async fn latest(&self, name: &Option<String>) -> anyhow::Result<String> {
        let jobs = summaries(&self.client).await?.into_iter();
        let namesakes =
            jobs.filter(|it| it.submission.name == *name && it.failed + it.imported < it.circuits);
        let finished = namesakes.filter_map(|it| Some((it.finished_ms?, it.submission.id)));
        Ok(finished
            .max()
            .context("no job of this --name has finished")?
            .1)
    }

    async fn of_job(&self, id: &str, proofs: &Mutex<Vec<EarlierProof>>) -> anyhow::Result<()> {
        let (_, job) = find(&self.client, id).await?;
        let results = job
            .circuits
            .into_iter()
            .filter_map(|it| Some((files_of(&it.ending?)?, it.name)));
        let results = Vec::from_iter(results);
        ensure!(
            !results.is_empty(),
            "job {id} has no final results; fetch it, and give the folder"
        );
        let read = |(files, name): (Stored, String)| async move {
            let group = FileGroup::locate(&self.client, files.group).await?;
            let result = group.result(files.manifest).await?;
            let fingerprint = result.attachments.get(attachment::FINGERPRINT);
            let fingerprint = group
                .attached(fingerprint.context("it has no fingerprint")?)
                .await?;
            let proof = Attachment {
                elsewhere: Some(files.group),
                file: result.proof,
            };
            let fingerprint = Fingerprint::decode(&fingerprint)?;
            proofs.lock().push(EarlierProof {
                name,
                fingerprint,
                proof,
            });
            anyhow::Ok(())
        };
        let reads = stream::iter(results)
            .map(read)
            .buffer_unordered(MANIFESTS_AT_ONCE);
        let outcomes: Vec<_> = reads.collect().await;
        anyhow::Result::from_iter(outcomes).context("some of its results cannot be read")
    }

    /// The proofs that the cluster still has of the job whose report is in `folder`.
    async fn held_of(&self, folder: &Path) -> ByHash {
        #[derive(Deserialize)]
        struct Named {
            job: String,
        }
        let (report, proofs) = (folder.join("report.json"), Mutex::default());
        let gather = async {
            ensure!(report.is_file());
            let Named { job } =
                serde_json::from_slice(&spawn_blocking(|| std::fs::read(report)).await??)?;
            self.of_job(&job, &proofs).await
        };
        let _the_others_are_sent = timeout(GRACE, gather).await;
        let by_hash = |it: EarlierProof| (it.proof.file.hash, it);
        proofs.into_inner().into_iter().map(by_hash).collect()
    }

    async fn of_folder(
        &self,
        folder: &Path,
        proofs: &Mutex<Vec<EarlierProof>>,
    ) -> anyhow::Result<()> {
        let (paths, held) = (proof_paths(folder)?, self.held_of(folder).await);
        let sizes = Vec::from_iter(
            paths
                .iter()
                .map(|it| it.metadata().map_or(0, |it| it.len())),
        );
        let (runs, groups) = (groups::runs(sizes.iter().copied()), Memo::default());
        let room = Room::new(READING_BYTES);
        let offer = async |place: usize| {
            ensure!(
                sizes[place] <= MAX_PROOF_BYTES,
                "it is too long to be carried"
            );
            let _turn = room.take(MEMORY_PER_PROOF * sizes[place]).await;
            let name = result_name(paths[place].strip_prefix(folder)?);
            let path = paths[place].clone();
            if !held.is_empty()
                && let Some(held) =
                    held.get(spawn_blocking(move || seal::hash(&path)).await??.as_bytes())
            {
                return Ok(EarlierProof {
                    name,
                    ..held.clone()
                });
            }
            let path = paths[place].clone();
            let read = move || {
                let bytes = regraft_files::read(&path)?;
                let fingerprint =
                    Fingerprint::of_proof(proofs_in(&bytes).next().unwrap_or_default())?;
                anyhow::Ok((bytes, fingerprint))
            };
            let ((bytes, fingerprint), run) =
                (spawn_blocking(read).await??, groups::run_of(&runs, place));
            let all_bytes = sizes[runs[run].clone()].iter().sum();
            let found =
                FileGroup::found(&self.client, self.job, format!("proofs {run}"), all_bytes);
            let group = groups.get(run, found).await?;
            let mut writer = group.writer();
            let (file, elsewhere) = (writer.add(&bytes).await?, Some(group.id()));
            writer.save().await?;
            anyhow::Ok(EarlierProof {
                name,
                fingerprint,
                proof: Attachment { elsewhere, file },
            })
        };
        let keep = async |place: usize| match offer(place).await {
            Ok(proof) => proofs.lock().push(proof),
            Err(cause) => warn(&paths[place], format!("{cause:#}")),
        };
        join_all((0..paths.len()).map(keep)).await;
        Ok(())
    }
}
