//! Finds a job's input files, refuses a job that would write over any, and reads them.

pub(crate) mod compressed;
mod listing;
mod pipe;

use std::cmp::Reverse;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use futures_util::stream;
use regraft_files as files;
use regraft_job::BYTES_PER_GATE;
use regraft_owner::Recipe;
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_rules::Library;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::task::spawn_blocking;

use self::compressed::{MAX_TEXT_BYTES, is_compressed};
pub use self::listing::files_under;
use self::pipe::Pipe;
use crate::manifest::{Manifests, Overrides};
use crate::remote::GateCount;

/// One OpenQASM file.
#[derive(Clone)]
pub(crate) struct InputFile {
    pub path: PathBuf,
    /// The path of its result within the output folder.
    pub name: String,
    /// A guess from the length of its text.
    pub gates: u64,
    /// What a manifest says of it.
    pub overrides: Overrides,
    /// Set if it is no regular file, and yet [can be read again](keep_pipes).
    pub pipe: Option<Arc<Pipe>>,
}

/// Each input that `path` stands for, largest first, with the name of its result in `out` and what that must be
/// verified by.
pub fn result_names(
    path: &Path,
    out: &Path,
) -> anyhow::Result<impl Iterator<Item = (PathBuf, String, Overrides)> + use<>> {
    let mut manifests = Manifests::default();
    manifests.only_verifies = true;
    let inputs = find_with(&[path.into()], out, manifests)?.into_iter();
    Ok(inputs.map(|it| (it.path, it.name, it.overrides)))
}

/// The files that `paths` stand for, largest first, if their results could all be written into `out`.
pub(crate) fn find(paths: &[PathBuf], out: &Path) -> anyhow::Result<Vec<InputFile>> {
    find_with(paths, out, Manifests::default())
}

fn find_with(
    paths: &[PathBuf],
    out: &Path,
    mut manifests: Manifests,
) -> anyhow::Result<Vec<InputFile>> {
    let mut inputs = Vec::new();
    for path in paths {
        inputs.extend(listing::list(path, out, &mut manifests)?);
    }
    inputs.sort_by(|a, b| (Reverse(a.gates), &a.name).cmp(&(Reverse(b.gates), &b.name)));
    refuse_clashes(&inputs, out).map(|()| inputs)
}

/// The files that `paths` stand for, largest first. Makes the folder `out`.
pub(crate) fn list(paths: &[PathBuf], out: &Path) -> anyhow::Result<Vec<InputFile>> {
    let inputs = find(paths, out)?;
    (files::create_folder(out).and_then(|()| files::Lock::check_support(out)))
        .with_context(|| format!("cannot write in {}", out.display()))?;
    // `new/..` names a folder only now that `new` exists.
    refuse_clashes(&inputs, out)?;
    Ok(inputs)
}

/// Lets the pipes among `inputs` be read again, from copies in `folder`, if they are short enough to be held whole.
pub(crate) fn keep_pipes(inputs: &mut [InputFile], folder: &Path) {
    let most_bytes = MAX_WHOLE_GATES as u64 * BYTES_PER_GATE;
    for input in inputs {
        if input.gates == 0 && !input.path.is_file() {
            input.pipe = Some(Arc::new(Pipe::new(&input.path, folder, most_bytes)));
        }
    }
}

fn refuse_clashes(inputs: &[InputFile], out: &Path) -> anyhow::Result<()> {
    let subfolders =
        HashSet::from_iter(inputs.iter().filter_map(|it| Path::new(&it.name).parent()));
    let real = |subfolder| fs::canonicalize(fs::canonicalize(out).ok()?.join(subfolder)).ok();
    let out_folders = HashSet::from_iter(subfolders.into_iter().filter_map(real));
    let mut by_name = HashMap::default();
    for input in inputs {
        // Some file systems do not tell upper case from lower.
        if let Some(other) = by_name.insert(input.name.to_lowercase(), &input.path) {
            bail!(
                "{} and {} would both be written to {}",
                other.display(),
                input.path.display(),
                out.join(&input.name).display()
            );
        }
        // The input may be a link: neither it nor its target may be replaced.
        let places = [
            std::path::absolute(&input.path),
            fs::canonicalize(&input.path),
        ];
        let mut folders = places
            .into_iter()
            .flatten()
            .filter_map(|place| fs::canonicalize(place.parent()?).ok());
        if folders.any(|folder| out_folders.contains(&folder)) {
            bail!(
                "the input {} is in the output folder; give --out a folder of its own",
                input.path.display()
            );
        }
    }
    Ok(())
}

/// The libraries that are not built in, each once, of `inputs` in a job whose options say `recipe`.
pub(crate) fn attached_libraries(inputs: &[InputFile], recipe: &Recipe) -> Vec<Arc<Library>> {
    let all = inputs
        .iter()
        .filter_map(|it| it.recipe(recipe).attached_library().cloned());
    let mut seen = HashSet::default();
    all.filter(|it| seen.insert(it.id())).collect()
}

impl InputFile {
    /// For a text of so many `bytes`.
    pub fn new(path: PathBuf, name: String, bytes: u64) -> Self {
        let gates = bytes / BYTES_PER_GATE;
        Self {
            path,
            name,
            gates,
            overrides: Overrides::default(),
            pipe: None,
        }
    }

    /// What becomes of it, in a job whose options say `recipe`.
    pub fn recipe(&self, recipe: &Recipe) -> Recipe {
        self.overrides.clone().apply_to(recipe.clone())
    }

    /// The name of its result, without the ending.
    pub fn stem(&self) -> &str {
        self.name.strip_suffix(".qasm").unwrap_or(&self.name)
    }

    /// About the length of its text.
    pub fn bytes(&self) -> u64 {
        self.gates * BYTES_PER_GATE
    }

    /// Waits until a file that is no pipe gives its first byte, or fails to.
    pub fn knock(&self) {
        let _reading_tells = fs::File::open(&self.path).and_then(|mut it| it.read_exact(&mut [0]));
    }

    /// Whether each reading begins at its start.
    pub fn can_be_read_again(&self) -> bool {
        self.pipe.is_some() || self.path.is_file()
    }

    /// It may stall.
    pub fn open(&self) -> io::Result<Box<dyn Read + Send>> {
        match &self.pipe {
            Some(pipe) => Ok(Box::new(pipe.reader())),
            None if self.is_known_to_be_too_long() => Err(compressed::too_long()),
            None => compressed::open(&self.path),
        }
    }

    fn is_known_to_be_too_long(&self) -> bool {
        is_compressed(&self.path) && self.bytes() > MAX_TEXT_BYTES
    }

    /// Itself, with the gates that its size suggests. A kept pipe is read to its end for that.
    pub async fn measured(mut self) -> anyhow::Result<Self> {
        if let Some(pipe) = self.pipe.clone() {
            let bytes = match pipe.bytes() {
                Some(bytes) => Ok(bytes),
                None => spawn_blocking(move || pipe.drain()).await?,
            };
            self.gates = bytes.with_context(|| self.unreadable())? / BYTES_PER_GATE;
        }
        Ok(self)
    }

    /// Itself, with its gates [counted](GateCount::of_long) if its text is too long to go by.
    pub async fn counted(mut self) -> anyhow::Result<Self> {
        const PART_BYTES: u64 = 1 << 20;

        let file = self.clone();
        let next = move |reader: Option<Box<dyn Read + Send>>| {
            let file = file.clone();
            let read = move || {
                let (mut reader, mut part) = (reader.map_or_else(|| file.open(), Ok)?, Vec::new());
                reader.by_ref().take(PART_BYTES).read_to_end(&mut part)?;
                anyhow::Ok((!part.is_empty()).then_some((part, Some(reader))))
            };
            async { spawn_blocking(read).await? }
        };
        let counted = GateCount::of_long(self.gates, stream::try_unfold(None, next)).await;
        // Reading it tells what is wrong.
        self.gates = counted.unwrap_or(self.gates);
        Ok(self)
    }

    /// The part of reading that may stall.
    pub fn text(&self) -> anyhow::Result<Vec<u8>> {
        let read = || {
            let bytes = match &self.pipe {
                Some(pipe) => pipe.drain()?,
                None if is_compressed(&self.path) => self.bytes() + BYTES_PER_GATE,
                None => return files::read(&self.path),
            };
            let (mut reader, mut text) = (self.open()?, Vec::new());
            text.try_reserve_exact(bytes as usize)?;
            reader.read_to_end(&mut text).map(|_| text)
        };
        read().with_context(|| self.unreadable())
    }

    fn unreadable(&self) -> String {
        format!("cannot read {}", self.path.display())
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    #[test]
    fn names_that_are_not_utf8_stay_apart() {
        let folder = tempfile::tempdir().unwrap();
        let paths =
            [b"a\xfe.qasm", b"a\xff.qasm"].map(|it| folder.path().join(OsStr::from_bytes(it)));
        paths.iter().for_each(|path| fs::write(path, "").unwrap());
        let inputs = list(&paths, &folder.path().join("out")).unwrap();
        let names = Vec::from_iter(inputs.iter().map(|it| &it.name));
        assert_eq!(names, ["a%FE.qasm", "a%FF.qasm"]);
    }
}
