//! Files that appear whole or not at all, since the start of a library or a circuit can pass for all of it.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use regraft_files::{Staged, cannot_write, followed, is_descriptor};

/// Makes the file `path`, and fails if something has that name.
pub fn create(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let mut file = Staged::new(path);
    file.append(|out| Ok(out.write_all(bytes)?))?;
    file.commit_new()
}

/// Makes or replaces the file that `path` leads to. A pipe, a device or an open file is written to, and stays.
pub fn replace(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if is_descriptor(path) || path.metadata().is_ok_and(|it| !it.is_file()) {
        let stream = || write(&mut File::create(path)?);
        return stream().with_context(|| cannot_write(path));
    }
    let mut file = Staged::new(&followed(path));
    file.append(write)?;
    Staged::commit_in_order([file])
}
