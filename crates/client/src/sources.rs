//! The earlier results that a job may go on from, and the choice among them for each input.

mod unfinished;

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use regraft_carry::{Carried, Sketch};
use regraft_diff::root_id;
use regraft_owner::Original;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::unfinished::Mark;
pub(crate) use self::unfinished::Marks;
use crate::destination::Destination;
use crate::inputs::InputFile;
use crate::options::{LayoutChoice, Limit, Options};
use crate::resources::Resources;
use crate::session::Session;
use crate::source::{OUT_OF_TIME, Source};
use crate::start::Start;
use crate::uncarried::{Claim, is_copy, stem_of};

/// An input that shares less with each earlier one is new.
const LEAST_LIKENESS: f64 = 0.3;
/// So many proofs of equally like inputs are tried for an input with a new name.
const MOST_EQUALS: usize = 4;
/// Of so many files that the process may open, one can be spared for a proof.
const FILE_LIMIT_PER_PROOF: u64 = 8;

/// See the module.
pub(crate) struct Sources {
    resources: Arc<Resources>,
    /// The folder of `--from`, if it has proofs.
    folder: Option<PathBuf>,
    marks: Marks,
    proofs: Vec<Source>,
    /// The places of those of each circuit.
    by_stem: HashMap<String, Vec<usize>>,
    /// The places of those that an earlier run may have failed to carry, perhaps to another name.
    left_over: Vec<usize>,
    /// The places of those that have the name of an input, and so may give way to its result.
    current: Vec<usize>,
    /// Whether a proof of the same input in the output folder is a source.
    resumes: bool,
    /// Whether inputs are placed before they are compared.
    is_layout_free: bool,
    /// For so many circuits at once.
    turns: Semaphore,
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

/// The proofs in `folder`, in order of name.
fn list(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<std::io::Result<Vec<_>>>()?;
    paths.retain(|it| stem_of(it).is_some());
    paths.sort();
    Ok(paths)
}

/// The proofs that `mark` names.
fn list_marked(mark: &Mark) -> impl Iterator<Item = PathBuf> {
    let proofs = mark.folders().into_iter().flat_map(list).flatten();
    proofs.filter(|it| mark.has(it))
}

/// The `path` of a proof, by way of its folder's real path.
fn real_path(path: &Path) -> PathBuf {
    let real = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    real().unwrap_or_else(|| path.into())
}

/// Tells the proofs of this very input. Most folders have one library, so it is hashed once.
fn is_of(original: &Original) -> impl FnMut(&&Source) -> bool {
    let mut hashes = HashMap::new();
    move |source| {
        source.ids.is_some_and(|(library, input)| {
            let hash = || match library == original.checker.library().id() {
                true => original.root_id(),
                false => root_id(&original.circuit(), library),
            };
            input == *hashes.entry(library).or_insert_with(hash)
        })
    }
}

impl Sources {
    /// Lists the folder of `--from`, and warns if nothing can come of it.
    pub fn open(
        options: &Options,
        inputs: &[InputFile],
        marks: Marks,
        resources: Arc<Resources>,
    ) -> Self {
        let mut sources = Self {
            resources,
            folder: None,
            marks,
            proofs: Vec::new(),
            by_stem: HashMap::new(),
            left_over: Vec::new(),
            current: Vec::new(),
            resumes: !options.force && matches!(options.limit, Limit::Time(_)),
            is_layout_free: options.layout == LayoutChoice::Free,
            turns: Semaphore::new(options.threads),
        };
        if let Some(folder) = &options.from
            && let Err(cause) = sources.add(folder, inputs)
        {
            warn(folder, cause);
        }
        sources
    }

    fn add(&mut self, folder: &Path, inputs: &[InputFile]) -> anyhow::Result<()> {
        let (real, behind) = (folder.canonicalize()?, &self.marks.of_from);
        let elsewhere = list_marked(behind).filter(|it| it.parent() != Some(&real));
        let paths = list(folder)?.into_iter().chain(elsewhere);
        let mut proofs = Vec::from_iter(paths.filter_map(Source::at));
        ensure!(!proofs.is_empty(), "it holds no proofs");
        // Results will take the names of these.
        let out = self.resources.out.path().canonicalize()?;
        let is_in_out = |it: &&mut Source| real_path(&it.path).parent() == Some(&out);
        let replaceable = Vec::from_iter(proofs.iter_mut().filter(is_in_out));
        let most = allow_more_files(replaceable.len());
        replaceable
            .into_iter()
            .take(most)
            .for_each(Source::keep_open);
        let names: HashSet<_> = inputs
            .iter()
            .flat_map(|it| it.name.strip_suffix(".qasm"))
            .collect();
        for (place, source) in proofs.iter().enumerate() {
            (self.by_stem.entry(source.stem.clone()).or_default()).push(place);
            let is_current = source.path.parent() == Some(folder) && names.contains(&*source.stem);
            if is_copy(&source.path) || !is_current && behind.has(&real_path(&source.path)) {
                self.left_over.push(place);
            } else if is_current {
                self.current.push(place);
            }
        }
        (self.resources.uncarried).expect(inputs.len(), proofs.iter().map(|it| it.stamp));
        (self.folder, self.proofs) = (Some(folder.into()), proofs);
        Ok(())
    }

    /// Removes what is no longer needed of earlier runs, once the results are written.
    pub fn close(&self) {
        let (uncarried, out) = (&self.resources.uncarried, self.resources.out.path());
        uncarried.settle();
        if !self.marks.is_begun {
            return;
        }
        let (real_out, before) = (out.canonicalize().ok(), &self.marks.of_out);
        let mut left = HashSet::<PathBuf>::from_iter(list_marked(before));
        let mut owed = Vec::new();
        for source in &self.proofs {
            let path = real_path(&source.path);
            let was_marked = left.remove(&path);
            // The next run finds the folder's own proofs by itself, unless one waits for another name.
            let is_found = path.parent() == real_out.as_deref() && !was_marked;
            if uncarried.is_owed(source.stamp, &source.stem, is_found) && !source.is_bare() {
                owed.push(path);
            }
        }
        Marks::end(out, left.iter().chain(&owed).map(|it| &**it));
    }

    /// Whether there is any proof to look into for `target`.
    pub fn may_serve(&self, target: &Destination) -> bool {
        self.folder.is_some() || self.resumes && target.proof.exists()
    }

    fn named(&self, stem: &str) -> impl Iterator<Item = &Source> + use<'_> {
        let places = self.by_stem.get(stem).into_iter().flatten();
        places.map(|&place| &self.proofs[place])
    }

    /// Those of `proofs` whose input is most like that of `target`. Only carrying tells which of equals has most
    /// gain. The longest with its library is the likeliest, and will do beside one of its own name.
    fn likest<'a>(
        &self,
        proofs: impl Iterator<Item = &'a Source> + Clone,
        target: &Destination,
        is_wanted: impl Fn() -> bool,
    ) -> anyhow::Result<Vec<&'a Source>> {
        let original = &target.original;
        let promise = |source: &&Source| {
            let library = source.ids.map(|(library, _)| library);
            let has_library = library == Some(original.checker.library().id());
            Reverse((has_library, source.stamp.bytes))
        };
        let choose = |mut equals: Vec<&'a Source>| {
            let has_own = equals.iter().any(|it| it.stem == target.stem);
            equals.sort_by_key(promise);
            equals.truncate(if has_own { 1 } else { MOST_EQUALS });
            Ok(equals)
        };
        let same = Vec::from_iter(proofs.clone().filter(is_of(original)));
        if !same.is_empty() {
            return choose(same);
        }
        let sketch = std::cell::LazyCell::new(|| Sketch::of(&original.circuit()));
        // A far larger one could be alike only if nearly all of it were fences.
        let may_match = |gates| gates as f64 * LEAST_LIKENESS.powi(3) <= original.size as f64;
        let mut rated = Vec::new();
        for source in proofs {
            ensure!(is_wanted(), OUT_OF_TIME);
            if !source.is_bare()
                && let Some(earlier) = source.sketch(may_match, &self.resources.headroom)?
            {
                rated.push((earlier.likeness(&sketch), source));
            }
        }
        let most = rated.iter().map(|it| it.0).fold(LEAST_LIKENESS, f64::max);
        rated.retain(|&(likeness, _)| likeness >= most);
        choose(rated.into_iter().map(|it| it.1).collect())
    }

    /// The proofs of `--from` that are like the input of `target`, with the others of their names.
    fn alike(
        &self,
        target: &Destination,
        is_wanted: impl Fn() -> bool,
    ) -> anyhow::Result<Vec<&Source>> {
        let at = |&place: &usize| &self.proofs[place];
        let likest = [
            self.likest(self.left_over.iter().map(at), target, &is_wanted)?,
            self.likest(self.current.iter().map(at), target, &is_wanted)?,
            self.likest(self.proofs.iter(), target, &is_wanted)?,
        ];
        Ok(likest
            .into_iter()
            .flatten()
            .flat_map(|it| self.named(&it.stem))
            .collect())
    }

    /// The best start for `target`, or why that is its input. Work ends soon after it `is_wanted` no more.
    /// `None` if there is no `--from`, and no result to go on from either.
    fn carry(
        &self,
        target: &Destination,
        is_wanted: impl Fn() -> bool,
    ) -> anyhow::Result<Option<Start>> {
        let (original, uncarried) = (&target.original, &self.resources.uncarried);
        let own = self
            .resumes
            .then(|| Source::at(target.proof.clone()))
            .flatten();
        let own = own
            .iter()
            .filter(is_of(original))
            .filter(|it| !it.is_bare());
        let alike = self.alike(target, &is_wanted);
        // One of its name is tried however unlike it looks, since the result may replace it.
        let others = alike
            .iter()
            .flatten()
            .copied()
            .chain(self.named(&target.stem));
        let mut seen = HashSet::new();
        let sources = Vec::from_iter(own.chain(others).filter(|it| seen.insert(it.stamp)));
        (sources.iter()).for_each(|it| uncarried.claim(&target.stem, it.stamp, Claim::Unknown));
        if self.folder.is_some() && alike.is_ok() {
            uncarried.note_matched();
        }
        let outcomes = sources.into_iter().map(|source| {
            let (claim, carried) = source.carry_to(original, &self.resources.headroom, &is_wanted);
            uncarried.claim(&target.stem, source.stamp, claim);
            (carried, claim == Claim::Unknown, source)
        });
        let worth = |it: &Carried| (it.gain, it.is_complete);
        match outcomes.max_by_key(|(it, is_unknown, _)| (it.as_ref().ok().map(worth), *is_unknown))
        {
            Some((Ok(carried), _, source)) => {
                let (gain, of) = (carried.gain.two_qubit, carried.earlier_gain.two_qubit);
                tracing::debug!(to = ?target.proof, from = ?source.path, gain, of, carried.is_complete, "carried");
                Ok(Some(Start::new(carried, source.path.clone())))
            }
            Some((Err(cause), is_unknown, source))
                if is_unknown
                    || self.folder.is_none()
                    || source.outline().is_err()
                    || alike.as_ref().is_ok_and(|it| !it.is_empty()) =>
            {
                Err(cause)
            }
            None if self.folder.is_none() => Ok(None),
            _ => alike.and(Err(self.no_match(target))),
        }
    }

    fn no_match(&self, target: &Destination) -> anyhow::Error {
        let name = target.circuit.file_name().unwrap_or_default().display();
        match self.is_layout_free {
            true => anyhow!(
                "no proof there starts from a circuit like {name} as --layout free has now placed it, \
                 in the same library's gates; an earlier layout is not reused"
            ),
            false => anyhow!("no input like {name} was found there, in the same library's gates"),
        }
    }
}

impl Session {
    /// The best start for `target`, as far as that is known in a third of the time that is left. The wait
    /// for a turn counts and holds up no reading, so a whole batch has no more than that.
    pub async fn carry_to(self: &Arc<Self>, target: Arc<Destination>) -> Option<Start> {
        let sources = &self.sources;
        if !sources.may_serve(&target) {
            return None;
        }
        let name = target.circuit.file_name()?.to_owned();
        let (session, began) = (self.clone(), self.standing.elapsed());
        let left =
            (self.resources.deadline.time()).map_or(Duration::MAX, |it| it.saturating_sub(began));
        let carry = move || {
            let standing = &session.standing;
            let is_wanted =
                || standing.elapsed() - began < left / 3 && !standing.interrupted.load(Relaxed);
            session.sources.carry(&target, is_wanted)
        };
        let in_turn = async {
            let _turn = (timeout(left / 3, sources.turns.acquire()).await)
                .ok()
                .context(OUT_OF_TIME)?;
            spawn_blocking(carry).await?
        };
        // A file may stall, and what has been placed has yet to be checked.
        let start = tokio::select! {
            biased;
            () = self.standing.interruption() => Err(anyhow!("the job was interrupted")),
            start = timeout(left / 2, in_turn) => start.unwrap_or_else(|_| Err(anyhow!(OUT_OF_TIME))),
        };
        start.unwrap_or_else(|cause| {
            let folder = sources.folder.as_ref().unwrap_or(&self.options.out);
            warn(folder, format!("{} starts cold: {cause:#}", name.display()));
            None
        })
    }
}
