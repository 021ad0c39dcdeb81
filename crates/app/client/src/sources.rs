//! The earlier results that a run with an output folder may go on from, and what is left of them at its end.

mod listing;
mod unfinished;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use regraft_carry::Carried;
use regraft_owner::carrying::{Claim, OUT_OF_TIME, Weighed, cold_start};
use regraft_owner::earlier::{alike, for_layout, none_is_like, to_try};
use regraft_owner::{Limit, Lowered, Recipe};
use regraft_runtime::collections::HashSet;
use regraft_runtime::task::spawn_blocking;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub(crate) use self::listing::{is_folder, proofs_in_folder};
pub(crate) use self::unfinished::Marks;
use self::unfinished::{Entry, Mark};
use crate::destination::Destination;
use crate::inputs::InputFile;
use crate::options::Options;
use crate::resources::Resources;
use crate::source::Source;
use crate::standing::Standing;
use crate::uncarried::Uncarried;

/// Of so many files that the process may open, one can be spared for a proof.
const FILE_LIMIT_PER_PROOF: u64 = 8;

/// The proofs of `--from`, and the output folder's own.
pub(crate) struct Sources {
    resources: Arc<Resources>,
    /// The folder of `--from`, if it has proofs.
    folder: Option<PathBuf>,
    marks: Marks,
    pub proofs: Arc<[Source]>,
    /// What a mark would call each of those.
    entries: Vec<Entry>,
    unlisted: listing::Unlisted,
    /// Whether a proof of the same input in the output folder is a source.
    pub resumes: bool,
    /// For so many circuits at once.
    pub turns: Semaphore,
}

/// Raises the limit of open files by `count`, as far as it may be. Returns how many proofs may be kept open.
fn allow_more_files(count: usize) -> usize {
    let mut limit = getrlimit(Resource::Nofile);
    let Some(before) = limit.current else {
        return count;
    };
    let more = (count as u64).min(limit.maximum.unwrap_or(u64::MAX) - before);
    limit.current = Some(before + more);
    let granted = setrlimit(Resource::Nofile, limit).map_or(0, |()| more);
    (granted + before / FILE_LIMIT_PER_PROOF) as usize
}

pub(crate) fn warn(path: &Path, cause: impl std::fmt::Display) {
    tracing::warn!("nothing is carried from {}: {cause}", path.display());
}

impl Sources {
    /// Lists the folder of `--from`, and warns if nothing can come of it.
    pub fn open(
        options: &Options,
        inputs: &[InputFile],
        marks: Marks,
        resources: Arc<Resources>,
    ) -> Self {
        let stems = Vec::from_iter(inputs.iter().map(InputFile::stem));
        Self {
            resumes: !options.force && matches!(options.limit, Limit::Time(_)),
            turns: Semaphore::new(options.threads),
            ..Self::for_stems(options.from.as_deref(), &stems, marks, resources)
        }
    }

    /// The same for the inputs with these `stems`, in a run that carries nothing itself.
    pub fn for_stems(
        from: Option<&Path>,
        stems: &[&str],
        marks: Marks,
        resources: Arc<Resources>,
    ) -> Self {
        let folder = from.filter(|_| marks.is_begun);
        let (headroom, mut unlisted) = (&resources.headroom, listing::Unlisted::new());
        let list = |folder: &Path| {
            let listed = listing::of((folder, &marks.of_from), stems, headroom, &mut unlisted);
            listed.inspect_err(|cause| warn(folder, cause)).ok()
        };
        let (mut proofs, entries): (Vec<_>, Vec<_>) =
            folder.and_then(list).into_iter().flatten().unzip();
        // Results will take the names of these.
        let (out, uncarried) = (
            resources.out.path().canonicalize().ok(),
            &resources.uncarried,
        );
        let in_out = proofs
            .iter_mut()
            .zip(&entries)
            .filter(|(_, it)| Some(&it.folder) == out.as_ref());
        let replaceable = Vec::from_iter(in_out.map(|it| it.0));
        replaceable
            .iter()
            .for_each(|it| uncarried.look_beside(&it.stem));
        let most = allow_more_files(replaceable.len());
        replaceable
            .into_iter()
            .take(most)
            .for_each(Source::keep_open);
        uncarried.expect(stems.iter().copied(), proofs.iter().map(|it| it.stamp));
        Self {
            folder: folder.filter(|_| !proofs.is_empty()).map(Into::into),
            resources,
            marks,
            proofs: proofs.into(),
            entries,
            unlisted,
            resumes: false,
            turns: Semaphore::new(1),
        }
    }

    pub fn uncarried(&self) -> &Uncarried {
        &self.resources.uncarried
    }

    /// Removes what is no longer needed of earlier runs, once the results are written.
    pub fn close(&self) {
        let Resources {
            uncarried,
            out,
            headroom,
            ..
        } = &*self.resources;
        uncarried.settle();
        if !self.marks.is_begun {
            return;
        }
        let real_out = out.path().canonicalize().ok();
        let mut unlisted = self.unlisted.clone();
        let marked = listing::marked(&self.marks.of_out, headroom, &mut unlisted);
        let marked = BTreeSet::from_iter(marked.into_iter().map(|it| it.1));
        let mut left = &marked - &self.entries.iter().cloned().collect();
        let begun = self.marks.begun.0.iter();
        left.extend(begun.filter(|it| unlisted.contains(&it.folder)).cloned());
        for (source, entry) in self.proofs.iter().zip(&self.entries) {
            // The next run finds the folder's own proofs by itself, unless one waits for another name.
            let is_found = Some(&entry.folder) == real_out.as_ref() && !marked.contains(entry);
            if uncarried.is_owed(source.stamp, &source.stem, is_found) && !source.is_bare() {
                left.insert(entry.clone());
            }
        }
        Mark(left).write(out.path());
    }

    /// Notes that the input `stem` goes on from no proof, since it is huge.
    pub fn forgo(&self, stem: &str) {
        let uncarried = &self.resources.uncarried;
        for source in self.proofs.iter().filter(|it| it.stem == stem) {
            uncarried.claim(stem, source.stamp, source.claim_unplaced());
        }
        uncarried.note_matched(stem);
    }

    /// The proof that the output folder has for the input `stem`, if that may be a source.
    fn own(&self, stem: &str) -> Option<Source> {
        let path = self.resources.out.path().join(format!("{stem}.proof"));
        Source::at(&path, stem, &self.resources.headroom).filter(|it| self.resumes && !it.is_bare())
    }

    /// The earlier proof whose layout the lowered `input` may take, if that is free. It fails if that cannot be found out.
    pub fn proof_for_layout(
        &self,
        stem: &str,
        input: (&Lowered, &Recipe),
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let own = self.own(stem);
        let source = for_layout(input, stem, &self.proofs)?.or(own.as_ref());
        source.map(|it| it.with_proof(<[u8]>::to_vec)).transpose()
    }

    /// Whether there is any proof to look into for `target`.
    pub fn may_serve(&self, target: &Destination) -> bool {
        self.folder.is_some() || self.resumes && target.proof.exists()
    }

    /// The best start for `target`, or why that is its input. Work ends soon after it `is_wanted` no more.
    /// `None` if there is no `--from`, and no result to go on from either.
    pub fn carry(
        &self,
        target: &Destination,
        is_wanted: impl Fn() -> bool,
    ) -> anyhow::Result<Option<Carried>> {
        let (original, stem, uncarried) =
            (&*target.original, &*target.stem, &self.resources.uncarried);
        let own = self
            .own(stem)
            .filter(|it| it.ids.is_some_and(|it| original.is_input_of(it)));
        let alike = alike(original, stem, &self.proofs, &is_wanted);
        let others = to_try(alike.as_deref().unwrap_or_default(), stem, &self.proofs);
        let mut seen = HashSet::default();
        let sources = Vec::from_iter(own.iter().chain(others).filter(|it| seen.insert(it.stamp)));
        (sources.iter()).for_each(|it| uncarried.claim(stem, it.stamp, Claim::Unknown));
        if alike.is_ok() {
            uncarried.note_matched(stem);
        }
        let weigh = |source: &Source| {
            let weighed = source.carry_to(original, &is_wanted);
            uncarried.claim(stem, source.stamp, weighed.claim);
            weighed
        };
        let best = sources.into_iter().map(weigh).reduce(Weighed::or);
        let is_any_alike = self.folder.is_none() || alike.as_ref().is_ok_and(|it| !it.is_empty());
        match best.and_then(|it| it.outcome(is_any_alike)) {
            None if self.folder.is_some() => alike.and(Err(none_is_like(original, stem))),
            outcome => outcome.transpose(),
        }
    }

    /// The best start for `target`, as far as that is known in a third of the time that is left. The wait
    /// for a turn counts and holds up no reading, so a whole batch has no more than that.
    pub async fn carry_to(
        self: &Arc<Self>,
        target: Arc<Destination>,
        standing: &Arc<Standing>,
    ) -> Option<Carried> {
        if !self.may_serve(&target) {
            return None;
        }
        let (stem, original) = (target.stem.clone(), target.original.clone());
        let (this, job, began) = (self.clone(), standing.clone(), standing.elapsed());
        let left =
            (self.resources.deadline.time()).map_or(Duration::MAX, |it| it.saturating_sub(began));
        let carry = move || {
            this.carry(&target, || {
                job.elapsed() - began < left / 3 && !job.is_interrupted()
            })
        };
        let in_turn = async {
            let _turn = timeout(left / 3, self.turns.acquire())
                .await
                .ok()
                .context(OUT_OF_TIME)?;
            spawn_blocking(carry).await?
        };
        // A file may stall, and what has been placed has yet to be checked.
        let start = tokio::select! {
            biased;
            () = standing.interruption() => Err(anyhow!("the job was interrupted")),
            start = timeout(left / 2, in_turn) => start.unwrap_or_else(|_| Err(anyhow!(OUT_OF_TIME))),
        };
        let folder = self.folder.as_deref().unwrap_or(self.resources.out.path());
        if let Err(cause) = &start
            && let Some(warning) = cold_start((&original, &stem), folder.display(), cause)
        {
            tracing::warn!("{warning}");
        }
        start.ok().flatten()
    }
}
