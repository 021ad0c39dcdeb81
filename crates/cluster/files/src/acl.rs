//! The rights that a file gives to named users and groups.

use std::fs::File;
use std::path::Path;

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::{Errno, Result};

const ATTRIBUTE: &str = "system.posix_acl_access";
/// Linux allows no attribute more.
const MOST_BYTES: usize = 64 << 10;

/// Gives `file` the ACL of `model`, or none if that has none. A new file may have one from its folder.
pub(crate) fn copy(model: &Path, file: &File) -> Result<()> {
    let has_none = |error| matches!(error, Errno::NODATA | Errno::NOTSUP);
    let mut acl = vec![0_u8; MOST_BYTES];
    match getxattr(model, ATTRIBUTE, &mut acl[..]) {
        Ok(length) => fsetxattr(file, ATTRIBUTE, &acl[..length], XattrFlags::empty()),
        Err(error) if has_none(error) => {
            fremovexattr(file, ATTRIBUTE).or_else(|it| has_none(it).then_some(()).ok_or(it))
        }
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `setfacl -m u:61001:rw` makes of the mode 600.
    fn for_one_user() -> Vec<u8> {
        let entries = [
            (1, 6, !0),
            (2, 6, 61_001),
            (4, 0, !0),
            (16, 6, !0),
            (32, 0, !0),
        ];
        let entry = |(tag, rights, id): (u32, u32, u32)| [tag | rights << 16, id];
        let words = [2].into_iter().chain(entries.into_iter().flat_map(entry));
        words.flat_map(u32::to_le_bytes).collect()
    }

    #[test]
    fn a_file_has_the_acl_of_the_one_that_it_replaces_and_not_its_folders() {
        let folder = tempfile::tempdir().unwrap();
        let [shared, plain] = ["shared", "plain"].map(|it| folder.path().join(it));
        let set = |path: &Path, name| {
            rustix::fs::setxattr(path, name, &for_one_user(), XattrFlags::empty())
        };
        let replaced = |path: &Path| {
            crate::replace(path, b"new").unwrap();
            let mut acl = [0_u8; 256];
            getxattr(path, ATTRIBUTE, &mut acl[..]).map(|it| acl[..it].to_vec())
        };
        std::fs::write(&shared, "old").unwrap();
        std::fs::write(&plain, "old").unwrap();
        match set(&shared, ATTRIBUTE) {
            Err(Errno::NOTSUP) => return eprintln!("this file system has no ACLs"),
            outcome => outcome.unwrap(),
        }
        assert_eq!(replaced(&shared), Ok(for_one_user()));
        set(folder.path(), "system.posix_acl_default").unwrap();
        assert_eq!(replaced(&plain), Err(Errno::NODATA));
    }
}
