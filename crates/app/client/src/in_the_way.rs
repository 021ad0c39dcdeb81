//! Looks at a file that a result or a report would replace.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, bail};

/// Room for the headers of the longest bridge.
const HEAD_BYTES: u64 = 1 << 10;

/// The error for a file that is in the way.
pub(crate) fn in_the_way(path: &Path) -> anyhow::Error {
    anyhow::anyhow!(
        "{} is not a result of regraft; move it, or give --force to replace it",
        path.display()
    )
}

/// The first bytes of a plain file, and none if there is no such name. Other things are in the way.
pub(crate) fn head(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut head = Vec::new();
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Ok(metadata) if !metadata.is_file() => bail!(in_the_way(path)),
        _ => drop(
            File::open(path)
                .and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut head))
                .with_context(|| format!("cannot read {}", path.display()))?,
        ),
    }
    Ok(head)
}
