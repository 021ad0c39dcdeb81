//! What a circuit on a node takes from the earlier proofs that its client has offered.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use regraft_carry::Carried;
use regraft_check::{Outline, ids_of, proofs_in};
use regraft_job::stored::{Attachment, FileGroup, attachment};
use regraft_runtime::memory::resident_bytes;
use regraft_runtime::task::block_in_place;
use regraft_runtime::time::Instant;
use tokio::time::timeout;

use super::{Dossier, stored_library};
use crate::carrying::{Claim, OUT_OF_TIME, Weighed, cold_start, memory_bytes, weigh};
use crate::earlier::{Claims, EarlierProofs, alike, for_layout, none_is_like, to_try};
use crate::hosting::tenure::Tenure;
use crate::{Lowered, Original, Precedent, Recipe};

/// Control holds each circuit's claims. With more, its client takes it to have made none.
const MOST_CLAIMS: usize = 64;
/// The least time that an owner counts on for carrying, if it begins after the deadline.
const LATE_TIME: Duration = Duration::from_secs(30);

impl Dossier {
    fn stem(&self) -> &str {
        let name = &self.manifest.name;
        name.strip_suffix(".qasm").unwrap_or(name)
    }
}

impl Tenure {
    /// The time of which carrying takes its share. Earlier gain is worth more than the last of a job's time, and once
    /// that is over there is none to save.
    pub(super) fn time_to_carry(&self, dossier: &Dossier) -> Duration {
        match self.time_left() {
            Duration::ZERO => LATE_TIME.max(dossier.time()),
            left => left.max(dossier.time() / 2),
        }
    }

    async fn earlier_proofs(&self, dossier: &Dossier) -> anyhow::Result<Option<&EarlierProofs>> {
        let Some(list) = dossier.manifest.attachments.get(attachment::EARLIER) else {
            return Ok(None);
        };
        let read =
            async || anyhow::Ok(EarlierProofs::decode(&dossier.files.attached(list).await?)?);
        self.job.earlier.get_or_try_init(read).await.map(Some)
    }

    /// What the circuit's library follows: its first owner's choice, or else the proofs that are at hand in time.
    pub(super) async fn precedent(&self, dossier: &Dossier) -> Precedent<'_> {
        if let Some(library) = stored_library(&dossier.brief.circuit.rounds) {
            return Precedent::Library(library);
        }
        match timeout(
            self.time_to_carry(dossier) / 4,
            self.earlier_proofs(dossier),
        )
        .await
        {
            Ok(Ok(Some(list))) => Precedent::Proofs(&list.proofs),
            _ => Precedent::NONE,
        }
    }

    /// The earlier proof whose layout the `lowered` input may take.
    pub(super) async fn proof_for_layout(
        &self,
        dossier: &Dossier,
        (lowered, recipe): (&Lowered, &Recipe),
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let proofs = self
            .earlier_proofs(dossier)
            .await?
            .map_or(&[][..], |it| &it.proofs);
        let found = block_in_place(|| for_layout((lowered, recipe), dossier.stem(), proofs))?;
        match (found.map(|it| &it.proof)).or(dossier.manifest.attachments.get(attachment::RESUME)) {
            Some(file) => Ok(Some(dossier.files.inherited(file).await?)),
            None => Ok(None),
        }
    }

    /// The bytes of a proof `file`, if the node has the memory to place it on `original`.
    async fn fetch_proof(
        &self,
        files: &FileGroup,
        file: &Attachment,
        original: &Original,
    ) -> anyhow::Result<Vec<u8>> {
        let admit = |earlier_gates| {
            let needed = memory_bytes(original, earlier_gates, file.file.bytes);
            let spare = self
                .node
                .ceiling_bytes
                .saturating_sub(resident_bytes().unwrap_or(0));
            let (needed_mib, spare_mib) = (needed.div_ceil(1 << 20), spare >> 20);
            ensure!(
                needed <= spare,
                "it needs about {needed_mib} MiB of memory, and its owner's node can spare {spare_mib}"
            );
            Ok(())
        };
        admit(0)?;
        let bytes = files.inherited(file).await?;
        let outline = block_in_place(|| Outline::of(latest(&bytes)));
        admit(outline.ok().and_then(|it| it.input_gates).unwrap_or(0)).map(|()| bytes)
    }

    /// The best start from an earlier result, as far as that is known in a third of the time that is left.
    pub(super) async fn carry(
        &self,
        dossier: &Dossier,
        original: &Original,
    ) -> (Option<Carried>, Claims) {
        let (files, stem, left, began) = (
            &dossier.files,
            dossier.stem(),
            self.time_to_carry(dossier),
            Instant::now(),
        );
        let is_wanted = || began.elapsed() < left / 3 && !self.is_stopped.load(Relaxed);
        let place = async |bytes: Vec<u8>, stem: &str| {
            let place = || {
                weigh(
                    original,
                    (latest(&bytes), &format!("{stem}.proof")),
                    is_wanted,
                )
            };
            self.node.capacity.compute(usize::MAX, place).await
        };
        let (mut best, mut claims, mut source) =
            (None::<Weighed>, Claims::default(), "the earlier job");
        let attempt = async {
            if let Some(file) = dossier.manifest.attachments.get(attachment::RESUME)
                && let Ok(bytes) = self.fetch_proof(files, file, original).await
                && block_in_place(|| {
                    ids_of(latest(&bytes)).is_some_and(|it| original.is_input_of(it))
                })
            {
                best = Some(place(bytes, stem).await);
            }
            let Some(list) = self.earlier_proofs(dossier).await? else {
                claims.is_matched = true;
                return Ok(None);
            };
            source = &list.source;
            let alike = block_in_place(|| alike(original, stem, &list.proofs, is_wanted));
            let proofs = to_try(alike.as_deref().unwrap_or_default(), stem, &list.proofs);
            claims.by_hash = proofs
                .iter()
                .map(|it| (it.proof.file.hash, Claim::Unknown))
                .collect();
            claims.is_matched = alike.is_ok();
            for (proof, (_, claim)) in proofs.into_iter().zip(&mut claims.by_hash) {
                ensure!(is_wanted(), OUT_OF_TIME);
                let weighed = match self.fetch_proof(files, &proof.proof, original).await {
                    Ok(bytes) => place(bytes, &proof.stem).await,
                    Err(cause) => Weighed::none(
                        Claim::Unknown,
                        cause.context(format!("{}.proof", proof.stem)),
                    ),
                };
                *claim = weighed.claim;
                best = best.take().into_iter().chain([weighed]).reduce(Weighed::or);
            }
            alike.map(|it| Some(!it.is_empty()))
        };
        // It says whether any is alike, if any was offered.
        let tried = timeout(left / 2, attempt)
            .await
            .ok()
            .context(OUT_OF_TIME)
            .flatten();
        let start = match (
            best.and_then(|it| it.outcome(matches!(tried, Ok(Some(true))))),
            tried,
        ) {
            (Some(Ok(carried)), _) => Ok(Some(carried)),
            (_, Ok(None)) => Ok(None),
            (_, Err(cause)) | (Some(Err(cause)), _) => Err(cause),
            (None, _) => Err(none_is_like(original, stem)),
        };
        if let Err(cause) = &start
            && let Some(warning) = cold_start((original, stem), source, cause)
        {
            self.warn(warning);
        }
        if claims.by_hash.len() > MOST_CLAIMS {
            claims = Claims::default();
        }
        (start.ok().flatten(), claims)
    }
}

/// The latest proof in a `file`, which may be a bridge.
fn latest(file: &[u8]) -> &[u8] {
    proofs_in(file).next().unwrap_or_default()
}
