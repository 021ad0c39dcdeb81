//! From a circuit's stored files to what its search starts from.

mod carrying;
mod outgrown;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::anyhow;
use regraft_check::proofs_in;
use regraft_control::{Brief, Round};
use regraft_diff::Rewrite;
use regraft_job::learned;
use regraft_job::stored::{File, FileGroup, InputManifest, SavedResult, attachment};
use regraft_layout::Overgrown;
use regraft_qasm::{Basis, read_input_within};
use regraft_rules::{Library, LibraryId};
use regraft_runtime::memory::resident_bytes;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::block_in_place;
use regraft_runtime::time::Instant;
use regraft_store::{BlobId, Wire};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub(super) use self::outgrown::Outgrown;
use super::crashes::Marks;
use super::tenure::{NodeFault, Tenure};
use crate::blocking::work_on;
use crate::earlier::{Claims, EarlierProofs};
use crate::{
    ChosenLayout, Following, JobLibraries, LayoutChoice, Limit, Lowered, Original, Placing, Recipe,
    Room, Start, lower_after,
};

/// The least that an owner takes for each gate, by the time that it writes.
const BYTES_PER_GATE: u64 = 180;
/// So many circuits of a job hold a copy of its rewrites. Under `auto` those may all have one library, so
/// each node adds one for each other.
const REWRITE_HOLDERS: u32 = 8;

/// What the circuits of one job share on a node.
#[derive(Default)]
pub(super) struct JobCache {
    pub libraries: JobLibraries,
    /// By the hash of their text.
    attached: tokio::sync::Mutex<BTreeMap<[u8; 32], Arc<Library>>>,
    /// What `--from` stands for. It has an entry for each circuit, so each must not read it anew.
    earlier: tokio::sync::OnceCell<EarlierProofs>,
    /// Searches for a layout take turns. Each lasts as long as its job's time allows, so no other job waits for them.
    placers: OnceLock<Semaphore>,
}

/// What a first round tells the owner's successors. It is stored, so a new format gets a new variant.
#[derive(Serialize, Deserialize)]
pub(super) enum Handover {
    V1 {
        /// The ID of its library's listed rules.
        library: [u8; 16],
        /// Its [`ChosenLayout`], if it has been placed.
        layout: Option<File>,
        /// The two-qubit gain that was carried.
        carried: i64,
        /// Whether the layout was carried too.
        has_carried_layout: bool,
        warnings: Vec<String>,
        /// For the client, which hears of every round.
        claims: Claims,
    },
}

impl Wire for Handover {}

impl Handover {
    fn in_note(note: &[u8]) -> Result<Self, regraft_circuit::codec::DecodeError> {
        Self::from_bytes(Round::owners_part(note))
    }
}

/// The layout that the owners of a circuit with these `rounds` have saved in its `files`, if they have.
pub async fn stored_layout(
    files: &FileGroup,
    rounds: &[Round],
) -> anyhow::Result<Option<ChosenLayout>> {
    let first = rounds.first().map(|it| Handover::in_note(&it.note));
    let Some(Handover::V1 {
        layout: Some(file), ..
    }) = first.transpose()?
    else {
        return Ok(None);
    };
    Ok(Some(ChosenLayout::from_bytes(&files.read(&file).await?)?))
}

/// The library, without lemmas, that the owners of a circuit with these `rounds` have given it.
pub fn stored_library(rounds: &[Round]) -> Option<LibraryId> {
    let Handover::V1 { library, .. } = Handover::in_note(&rounds.first()?.note).ok()?;
    Some(LibraryId(library))
}

impl Following {
    /// Takes note of what was carried into a circuit with these `rounds`, which is no gain of its search.
    pub fn note_handover(&self, rounds: &[Round]) {
        let first = rounds
            .first()
            .and_then(|it| Handover::in_note(&it.note).ok());
        if let Some(Handover::V1 {
            carried,
            has_carried_layout,
            ..
        }) = first
        {
            let mut account = self.account.lock();
            (account.carried, account.has_carried_layout) = (carried, has_carried_layout);
        }
    }
}

impl Claims {
    /// Those in the `note` of a circuit's first round.
    pub fn in_note(note: &[u8]) -> Option<Self> {
        let Handover::V1 { claims, .. } = Handover::in_note(note).ok()?;
        Some(claims)
    }
}

/// What control and the store hold of one circuit.
pub(super) struct Dossier {
    pub brief: Brief,
    pub files: FileGroup,
    pub manifest: InputManifest,
    pub manifest_id: BlobId,
    pub marks: Marks,
    /// The cheapest result that earlier owners have saved.
    pub inherited: Option<SavedResult>,
}

impl Dossier {
    pub fn time(&self) -> Duration {
        Duration::from_millis(self.brief.submission.time_ms)
    }

    /// What its first owner has left, if that has committed a round.
    pub fn handover(&self) -> anyhow::Result<Option<Handover>> {
        let first = self.brief.circuit.rounds.first();
        Ok(first.map(|it| Handover::in_note(&it.note)).transpose()?)
    }
}

impl Tenure {
    pub(super) async fn recipe(
        &self,
        Dossier {
            files, manifest, ..
        }: &Dossier,
    ) -> anyhow::Result<Recipe> {
        let Some(attached) = manifest.attachments.get(attachment::LIBRARY) else {
            return work_on(manifest.recipe.len(), || {
                Recipe::from_bytes(&manifest.recipe, None)
            });
        };
        let known = self
            .job
            .attached
            .lock()
            .await
            .get(&attached.file.hash)
            .cloned();
        if known.is_some() {
            return Recipe::from_bytes(&manifest.recipe, known);
        }
        let text = self.insist(|| files.attached(attached)).await?;
        let mut all = self.job.attached.lock().await;
        let library = match all.get(&attached.file.hash) {
            Some(library) => library.clone(),
            None => block_in_place(|| self.load_library(&text))?,
        };
        all.insert(attached.file.hash, library.clone());
        Recipe::from_bytes(&manifest.recipe, Some(library))
    }

    fn load_library(&self, text: &[u8]) -> anyhow::Result<Arc<Library>> {
        let bytes = self.node.libraries.bytes_to_load(text);
        if bytes > self.spare_bytes() {
            let cause = anyhow!("its rule library needs about {} MiB", bytes >> 20);
            return Err(cause.context(NodeFault::Memory));
        }
        let checker = self.node.libraries.checker(text);
        Ok(checker.map_err(anyhow::Error::msg)?.library().clone())
    }

    /// Lowers the text, in the memory that control has set aside for it or in half of what the node has
    /// left. A short file may have many gates. A huge circuit needs only the room of the largest that is not.
    pub(super) async fn lower(
        &self,
        dossier: &Dossier,
        recipe: &Recipe,
    ) -> anyhow::Result<Lowered> {
        let text = self
            .insist(|| {
                dossier
                    .files
                    .spool(&dossier.manifest.text, &self.node.folder)
            })
            .await?;
        let precedent = self.precedent(dossier).await;
        let core = Mutex::new(Some(self.node.capacity.core().await));
        let spare_bytes = self.spare_bytes();
        let own_bytes = dossier.brief.circuit.input.map_or(0, |it| it.owner_bytes);
        let most_gates = (own_bytes.max(spare_bytes / 2) / BYTES_PER_GATE) as usize;
        let read = |text: &[u8], gates: &Basis| {
            let whole = read_input_within(text, gates, most_gates.min(recipe.max_whole()))?;
            if whole.is_none() && most_gates >= recipe.max_whole() {
                // Other owners have deadlines.
                core.lock().take();
                return recipe.read(text, gates);
            }
            whole.map(|(it, gates)| (it.into_sliced(), gates)).ok_or_else(|| {
                let node = &self.node.profile.name;
                anyhow!("it would not fit in memory: it lowers to more than the {most_gates} gates that {node} has room for").context(NodeFault::Memory)
            })
        };
        let lower = || {
            let lowered = lower_after(&precedent, text, (recipe, &self.job.libraries), read)?;
            let is_first = dossier.brief.circuit.rounds.is_empty();
            let warning = lowered.warning(&dossier.manifest.path, recipe);
            warning
                .filter(|_| is_first)
                .into_iter()
                .for_each(|it| self.warn(it));
            Ok(lowered)
        };
        dossier.marks.around(|| block_in_place(lower)).await
    }

    fn spare_bytes(&self) -> u64 {
        (self.node.ceiling_bytes).saturating_sub(resident_bytes().unwrap_or(0))
    }

    /// Gives the circuit the layout that its first round has, or else finds one.
    pub(super) async fn place(
        &self,
        dossier: &Dossier,
        recipe: &Recipe,
        mut lowered: Lowered,
    ) -> anyhow::Result<Original> {
        let Dossier {
            brief,
            files,
            manifest,
            marks,
            ..
        } = dossier;
        match dossier.handover()? {
            Some(Handover::V1 {
                layout: Some(file), ..
            }) => {
                let chosen = ChosenLayout::from_bytes(&self.insist(|| files.read(&file)).await?)?;
                let place = || block_in_place(|| lowered.place_as(recipe, Some(chosen)));
                marks.around(place).await
            }
            None if recipe.layout == LayoutChoice::Free => {
                let earlier = self.proof_for_layout(dossier, (&lowered, recipe));
                let earlier = timeout(self.time_to_carry(dossier) / 4, earlier)
                    .await
                    .ok()
                    .and_then(Result::ok)
                    .flatten();
                lowered.earlier = earlier.and_then(|it| Some(proofs_in(&it).next()?.to_vec()));
                lowered.time_to_carry = Some(self.time_to_carry(dossier));
                let placers = (self.job.placers).get_or_init(|| Semaphore::new(self.node.cores));
                let _turn = placers.acquire().await;
                let (id, outgrown) = (self.fence.circuit, &self.node.outgrown);
                if let Some(cause) = outgrown.cause(id, self.spare_bytes()) {
                    return Err(anyhow!(cause).context(NodeFault::Memory));
                }
                let last_spare = AtomicU64::new(0);
                let spare_bytes = || {
                    last_spare.store(self.spare_bytes(), Relaxed);
                    // The rest is for its search, and for the replicas on this node.
                    last_spare.load(Relaxed) / 2
                };
                let place = || {
                    lowered.place(
                        recipe,
                        &Placing {
                            name: &manifest.path,
                            limit: Limit::Time(Duration::from_millis(
                                self.due_ms().saturating_sub(brief.submitted_ms),
                            )),
                            elapsed: Duration::from_millis(
                                self.now_ms().saturating_sub(brief.submitted_ms),
                            ),
                            cores: (brief.threads as f64 / f64::from(brief.job_circuits))
                                .min(self.node.cores as f64),
                            room: Room {
                                spare_bytes: &spare_bytes,
                                sharers: self.node.cores,
                            },
                            stop: &self.is_stopped,
                            warn: &|it| self.warn(it),
                        },
                    )
                };
                let placed = marks.around(|| block_in_place(place)).await;
                placed.map_err(|cause| match cause.is::<Overgrown>() {
                    true => {
                        outgrown.note(id, last_spare.load(Relaxed), format!("{cause:#}"));
                        cause.context(NodeFault::Memory)
                    }
                    false => cause,
                })
            }
            _ => work_on(lowered.input.size, || lowered.place_as(recipe, None)),
        }
    }

    /// The start of a circuit that has had no round. Its layout is saved by then.
    pub(super) async fn first_start(
        &self,
        dossier: &Dossier,
        recipe: &Recipe,
        original: &Original,
    ) -> anyhow::Result<Start> {
        let (carried, claims) = self.carry(dossier, original).await;
        let mut layout = None;
        if let Some(chosen) = original.chosen_layout()?.map(|it| it.to_bytes()) {
            let save = || dossier.files.save(&chosen);
            layout = Some(self.insist(save).await?);
        }
        let rewrites = timeout(
            self.time_left() / 4,
            self.rewrites(dossier, recipe, original),
        )
        .await;
        let rewrites = rewrites
            .map_err(Into::into)
            .flatten()
            .unwrap_or_else(|cause| {
                self.warn(format!(
                    "the rewrites to start from cannot be read: {cause:#}"
                ));
                Vec::new()
            });
        let (gain, warnings) = (
            carried.as_ref().map_or(0, |it| it.gain.two_qubit),
            self.warnings(),
        );
        let note = Handover::V1 {
            library: original.checker.library().listed_id().0,
            layout,
            carried: gain,
            has_carried_layout: original.has_carried_layout(),
            warnings,
            claims,
        }
        .to_bytes();
        let note = match std::ptr::eq(original, original.given()) {
            true => note,
            false => Round::note_with_given(block_in_place(|| original.two_qubit_given())?, &note),
        };
        Ok(Start::New {
            carried: carried.map(Box::new),
            rewrites,
            note,
        })
    }

    /// The job's rewrites, if this circuit is to hold them. Workers check them.
    async fn rewrites(
        &self,
        dossier: &Dossier,
        recipe: &Recipe,
        original: &Original,
    ) -> anyhow::Result<Vec<Arc<Rewrite>>> {
        let library = original.checker.library();
        let is_first = self
            .job
            .libraries
            .get(library)
            .submitted
            .fetch_add(1, Relaxed)
            == 0;
        let is_unusual = recipe.rules.for_circuit(&Default::default()).id() != library.id();
        let holds = self.fence.circuit.place < REWRITE_HOLDERS || is_first && is_unusual;
        let Some(file) = dossier
            .manifest
            .attachments
            .get(attachment::REWRITES)
            .filter(|_| holds)
        else {
            return Ok(Vec::new());
        };
        let until = Instant::now() + self.time_left() / 8;
        let bytes = dossier.files.attached(file).await?;
        Ok(block_in_place(|| {
            learned::usable_in(&bytes, &original.checker, || Instant::now() < until)
        }))
    }
}
