//! Files that are written whole or not left at all.

use std::fs::{self, File};
use std::path::Path;

/// Fills `file`, which has just been made at `path`. If that fails it is removed, since the start of
/// a library or a circuit can pass for all of it.
pub fn fill<E>(
    path: &Path,
    mut file: File,
    write: impl FnOnce(&mut File) -> Result<(), E>,
) -> Result<(), E> {
    write(&mut file).inspect_err(|_| {
        if fs::symlink_metadata(path).is_ok_and(|it| it.is_file()) {
            _ = fs::remove_file(path);
        }
    })
}
