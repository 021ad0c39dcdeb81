//! Where a search gets the [image](Library::image) of its library: from the program if that is built in,
//! and else from the user's cache.
//!
//! A file of the cache is named by a hash of the rules' text and of the code that made the image, and
//! starts with a checksum of that name and the image. Any fault of the cache only costs time.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use blake3::Hash;
use nix::sys::resource::{Resource, getrlimit};
use regraft_anneal::Matcher;
use regraft_check::Checker;
use regraft_rules::{Library, LibraryError, from_file};

/// How many images stay in the cache: those that were used last.
const KEPT: usize = 16;
const MAX_IMAGE_BYTES: u64 = 64 << 20;
const EXTENSION: &str = ".regraft-image";

/// Gives the built-in libraries the images that `build.rs` has made.
pub fn set_builtin() {
    for (name, image) in include!(concat!(env!("OUT_DIR"), "/images.rs")) {
        Library::set_builtin_image(name, image);
    }
}

/// The library in the file at `path`, with its lemmas.
pub fn load(path: &Path) -> Result<Arc<Library>, LibraryError> {
    from_file(path, |text| {
        let entry = Entry::of(text);
        if let Some(library) = entry.as_ref().and_then(Entry::read) {
            return Ok(library.into());
        }
        let library = Arc::new(Arc::new(Library::parse(text)?).listed().with_lemmas());
        let holds = |_: &Entry| Checker::new(library.clone()).refused_lemma().is_none();
        let Some(entry) = entry.filter(holds) else {
            return Ok(library);
        };
        let image = library.image(&Matcher::new(library.clone()).image());
        let _made_again_next_time = entry.write(&image);
        Ok(Library::from_image(&image)
            .expect("it was just made")
            .into())
    })
}

/// The cache, unless it is turned off or the user has no home.
fn folder() -> Option<PathBuf> {
    let path = |name| std::env::var_os(name).map(PathBuf::from);
    let base = |name| path(name).filter(|it| it.is_absolute());
    let usual = || base("XDG_CACHE_HOME").or_else(|| Some(base("HOME")?.join(".cache")));
    let folder = path("REGRAFT_CACHE").or_else(|| Some(usual()?.join("regraft")));
    folder.filter(|it| !it.as_os_str().is_empty())
}

/// One library's place in the cache.
struct Entry {
    folder: PathBuf,
    key: Hash,
}

impl Entry {
    fn of(text: &str) -> Option<Self> {
        let mut key = blake3::Hasher::new_derive_key(env!("REGRAFT_IMAGE_MAKER"));
        Some(Self {
            folder: folder()?,
            key: key.update(text.as_bytes()).finalize(),
        })
    }

    fn path(&self) -> PathBuf {
        self.folder.join(format!("{}{EXTENSION}", self.key))
    }

    fn checksum(&self, image: &[u8]) -> Hash {
        blake3::keyed_hash(self.key.as_bytes(), image)
    }

    fn read(&self) -> Option<Library> {
        let path = self.path();
        let is_fit = |it: &fs::Metadata| it.is_file() && it.len() <= MAX_IMAGE_BYTES;
        fs::metadata(&path).ok().filter(is_fit)?;
        let bytes = fs::read(&path).ok()?;
        let (checksum, image) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (self.checksum(image) == *checksum).then_some(())?;
        let _may_go_sooner = File::open(&path).and_then(|it| it.set_modified(SystemTime::now()));
        Library::from_image(image).ok()
    }

    fn write(&self, image: &[u8]) -> io::Result<()> {
        let bytes = [self.checksum(image).as_bytes(), image].concat();
        // A write past the process's limit would kill it.
        let (limit, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        if bytes.len() as u64 > MAX_IMAGE_BYTES.min(limit) {
            return Ok(());
        }
        (DirBuilder::new().recursive(true).mode(0o700)).create(&self.folder)?;
        // One that a killed run leaves behind is removed in its turn.
        let mut file = (tempfile::Builder::new().suffix(EXTENSION)).tempfile_in(&self.folder)?;
        file.write_all(&bytes)?;
        file.persist(self.path())?;
        self.remove_oldest()
    }

    fn remove_oldest(&self) -> io::Result<()> {
        let mut images = Vec::from_iter(fs::read_dir(&self.folder)?.flatten());
        images.retain(|it| it.file_name().to_string_lossy().ends_with(EXTENSION));
        images.sort_by_cached_key(|it| Reverse(it.metadata().and_then(|it| it.modified()).ok()));
        (images.iter().skip(KEPT)).try_for_each(|it| fs::remove_file(it.path()))
    }
}
