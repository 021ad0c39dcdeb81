//! The file `folder` of a data folder: a second copy of its ID. So a folder that has lost its file `member`, as
//! each does when a cluster goes back to earlier keys, is not taken for its own replacement.

use std::path::Path;
use std::{fs, io};

use regraft_control::FolderId;

use crate::cluster::write_private;
use crate::host::data::FOLDER_FILE;

const TITLE: &str = "regraft folder 1\n";

/// The ID that the folder `data` has had. It needs no checksum: a wrong one does what none does.
pub(super) fn read(data: &Path) -> Option<FolderId> {
    let text = fs::read_to_string(data.join(FOLDER_FILE)).ok()?;
    let number = text.strip_prefix(TITLE)?.trim_end().parse();
    number.ok().map(FolderId)
}

/// Has the file say `id`.
pub(super) fn write(data: &Path, id: FolderId) -> io::Result<()> {
    if read(data) == Some(id) {
        return Ok(());
    }
    let text = format!("{TITLE}{}\n", id.0);
    write_private(&data.join(FOLDER_FILE), text.as_bytes())
}
