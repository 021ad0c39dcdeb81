//! The earlier results that a job may go on from, and the choice among them for each input.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use regraft_carry::{Carried, Sketch};
use regraft_check::{given_input_of, ids_of, proof_count, proofs_in};
use regraft_diff::{DiffId, root_id};
use regraft_files as files;
use regraft_owner::carrying::{place_proof, worthwhile};
use regraft_owner::earlier::{Candidate, likest, none_is_like};
use regraft_owner::{Limit, Original};
use regraft_rules::LibraryId;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::time::timeout;

use crate::destination::Destination;
use crate::inputs::files_under;
use crate::options::Options;
use crate::session::Session;

/// Enough for the IDs at the start of a proof.
const HEAD_BYTES: u64 = 64;
/// Of so many files that the process may open, one can be spared for a proof.
const FILE_LIMIT_PER_PROOF: u64 = 8;
pub(crate) const OUT_OF_TIME: &str = "the time for carrying ran out";

/// See the module.
pub(crate) struct Sources {
    /// The proofs in the folder of `--from`, in order of name.
    proofs: Vec<Source>,
    /// Whether a proof of the same input in the output folder is a source.
    resumes: bool,
}

/// One proof file. Unless it is kept open it may be replaced at any time, so what is known of it is a hint.
struct Source {
    path: PathBuf,
    /// Where the proof of a result of the same name goes.
    namesake: Option<PathBuf>,
    /// Keeps the proof readable after a result has taken its name.
    file: Option<Mutex<File>>,
    /// Its library and its input, unless it is no proof.
    ids: Option<(LibraryId, DiffId)>,
    sketch: OnceLock<Option<Sketch>>,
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

impl Source {
    /// `None` unless `path` is a regular file.
    fn at(path: PathBuf) -> Option<Self> {
        let mut source = path.is_file().then(|| Self {
            path,
            namesake: None,
            file: None,
            ids: None,
            sketch: OnceLock::new(),
        })?;
        let ids = || {
            let mut head = Vec::new();
            File::open(&source.path)?
                .take(HEAD_BYTES)
                .read_to_end(&mut head)?;
            match proof_count(&head) {
                0 | 1 => Ok(ids_of(&head)),
                _ => source.with_proof(|proof| Ok(ids_of(proof))),
            }
        };
        source.ids = ids().unwrap_or(None);
        Some(source)
    }

    /// Shows `read` the latest proof in the file.
    fn with_proof<T>(&self, read: impl FnOnce(&[u8]) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut bytes = Vec::new();
        match self.file.as_ref().map(Mutex::lock) {
            Some(mut file) => {
                file.rewind()?;
                file.read_to_end(&mut bytes)?;
            }
            None => bytes = files::read(&self.path)?,
        }
        read(proofs_in(&bytes).next().unwrap_or_default())
    }

    fn is_of(&self, original: &Original) -> bool {
        self.ids.is_some_and(
            |(library, input)| match library == original.checker.library().id() {
                true => input == original.root_id(),
                false => input == root_id(&original.circuit(), library),
            },
        )
    }
}

impl Candidate for Source {
    fn ids(&self) -> Option<(LibraryId, DiffId)> {
        self.ids
    }

    fn sketch(&self) -> Option<&Sketch> {
        let read = |proof: &[u8]| {
            let input = given_input_of(proof)?;
            Ok(Sketch::of(&input.context(
                "it holds no copy of its input, so it serves only that very input",
            )?))
        };
        let sketch = || {
            self.with_proof(read)
                .inspect_err(|it| warn(&self.path, it))
                .ok()
        };
        self.sketch.get_or_init(sketch).as_ref()
    }
}

/// The proof files in `folder`, in order of name.
pub(crate) fn proof_paths(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths = files_under(folder, None)?;
    paths.retain(|path| path.extension().is_some_and(|it| it == "proof") && path.is_file());
    ensure!(!paths.is_empty(), "it holds no proofs");
    Ok(paths)
}

/// The proofs in `folder`. They are kept open if that is `out`, where results will replace them.
fn list(folder: &Path, out: &Path) -> anyhow::Result<Vec<Source>> {
    let paths = proof_paths(folder)?;
    let mut sources = Vec::from_iter(paths.into_iter().filter_map(Source::at));
    for source in &mut sources {
        source.namesake = Some(out.join(source.path.strip_prefix(folder)?));
    }
    if folder.canonicalize().ok() == out.canonicalize().ok() {
        let most = allow_more_files(sources.len());
        for source in sources.iter_mut().take(most) {
            source.file = File::open(&source.path).ok().map(Mutex::new);
        }
    }
    Ok(sources)
}

impl Sources {
    /// Lists the folder of `--from`, and warns if nothing can come of it.
    pub fn open(options: &Options) -> Self {
        let listed = |folder: &Path| {
            list(folder, &options.out)
                .inspect_err(|it| warn(folder, it))
                .ok()
        };
        Self {
            proofs: options.from.as_deref().and_then(listed).unwrap_or_default(),
            resumes: !options.force && matches!(options.limit, Limit::Time(_)),
        }
    }

    /// The earlier proof whose layout `input` may take, if that is free. Its result has this `name`.
    pub fn proof_for_layout(
        &self,
        options: &Options,
        name: &str,
        input: &Original,
    ) -> Option<Vec<u8>> {
        let own = options.out.join(name).with_extension("proof");
        let is_namesake = |it: &Source| it.namesake.as_ref() == Some(&own);
        let read = |source: &Source| source.with_proof(|it| Ok(it.to_vec())).ok();
        match likest(input, &self.proofs, is_namesake, || true) {
            Some(source) => read(source),
            None => read(&self.resumes.then(|| Source::at(own))??),
        }
    }

    /// Whether there is any proof to look into for `target`.
    fn may_serve(&self, target: &Destination) -> bool {
        !self.proofs.is_empty() || self.resumes && target.proof.exists()
    }

    /// The best start for `target`, or why that is its input. Work ends soon after it `is_wanted` no more.
    fn carry(&self, target: &Destination, is_wanted: impl Fn() -> bool) -> anyhow::Result<Carried> {
        let original = &target.original;
        let own = self.resumes.then(|| Source::at(target.proof.clone()));
        let own = own.flatten().filter(|it| it.is_of(original));
        let is_own = |other: &Source| {
            let real = |it: &Source| it.path.canonicalize().ok();
            own.as_ref().is_some_and(|own| real(own) == real(other))
        };
        let is_namesake = |it: &Source| it.namesake.as_ref() == Some(&target.proof);
        let likest = likest(original, &self.proofs, is_namesake, &is_wanted);
        let from = |source: &Source| {
            let placed = source.with_proof(|proof| place_proof(original, proof, &is_wanted));
            // With `--from`, the circuit's own warning gives the cause.
            if let (Err(cause), []) = (&placed, &self.proofs[..]) {
                warn(&source.path, cause);
            }
            let path = source.path.display().to_string();
            worthwhile(placed.with_context(|| path.clone())?, &path)
        };
        let best = (own.iter().chain(likest.filter(|it| !is_own(it))))
            .map(from)
            .max_by_key(|it| it.as_ref().ok().map(|it| it.gain));
        ensure!(matches!(best, Some(Ok(_))) || is_wanted(), OUT_OF_TIME);
        let name = target.circuit.file_name().unwrap_or_default();
        best.with_context(|| none_is_like(original, &name.to_string_lossy()))?
    }
}

impl Session {
    /// The best start for `target`, as far as that is known in a third of the time that is left.
    pub async fn carry_to(self: &Arc<Self>, target: Arc<Destination>) -> Option<Carried> {
        if !self.sources.may_serve(&target) {
            return None;
        }
        let name = target
            .circuit
            .strip_prefix(&self.options.out)
            .ok()?
            .to_owned();
        let has_layout = target.original.has_carried_layout();
        let (session, began) = (self.clone(), self.standing.elapsed());
        let left =
            (self.resources.deadline.time()).map_or(Duration::MAX, |it| it.saturating_sub(began));
        let carry = spawn_blocking(move || {
            let standing = &session.standing;
            let is_wanted =
                || standing.elapsed() - began < left / 3 && !standing.interrupted.load(Relaxed);
            session.sources.carry(&target, is_wanted)
        });
        // A file may stall, and what has been placed has yet to be checked.
        let carried = tokio::select! {
            carried = timeout(left / 2, carry) => carried.map_or_else(|_| Err(anyhow!(OUT_OF_TIME)), |it| it?),
            () = self.standing.interruption() => return None,
        };
        // A folder without proofs has had its warning.
        let folder = self.sources.proofs.first().and(self.options.from.as_ref());
        if let (Err(cause), Some(folder)) = (&carried, folder)
            && !has_layout
            && !self.standing.interrupted.load(Relaxed)
        {
            warn(folder, format!("{} starts cold: {cause:#}", name.display()));
        }
        carried.ok()
    }
}
