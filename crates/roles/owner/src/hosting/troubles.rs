//! Tells the cluster's trouble from a circuit's own. Only the second fails it. For the first its owner gives it back,
//! and control tries it elsewhere or later.

use std::collections::TryReserveError;
use std::io::{self, ErrorKind};

/// Says of an error that this node is the cause, so that another may do better.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum NodeFault {
    #[error("its owner's disk has failed")]
    Disk,
    #[error("its owner's node is short of memory")]
    Memory,
    #[error("its owner cannot check what earlier ones have")]
    Check,
    #[error("its owner cannot read or save its files in the store")]
    Store,
    #[error("its last diffs are saved, but its replicas do not weigh them")]
    Weighing,
}

/// Whether the same circuit may get past `cause` on another node, or at another time.
pub(super) fn is_trouble(cause: &anyhow::Error) -> bool {
    let is_lack = |it: &(dyn std::error::Error + 'static)| {
        it.is::<TryReserveError>()
            || it.downcast_ref().is_some_and(is_of_the_system)
            || (it.downcast_ref::<regraft_node::Error>()).is_some_and(|it| !it.is_permanent())
    };
    cause.is::<NodeFault>() || cause.chain().any(is_lack)
}

/// An error that has had a path added has lost its number, and has only its kind. These four kinds are what readers and
/// writers of formats say of their data.
fn is_of_the_system(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, Other, UnexpectedEof};

    error.raw_os_error().is_some()
        || !matches!(
            error.kind(),
            InvalidData | InvalidInput | UnexpectedEof | Other
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_inodes_or_descriptors_is_trouble_though_a_path_hides_its_number() {
        // ENOSPC, EMFILE, EROFS and EIO.
        for number in [28, 24, 30, 5] {
            let refuse = |_: &std::path::Path| Err::<(), _>(io::Error::from_raw_os_error(number));
            let error = tempfile::Builder::new().make(refuse).unwrap_err();
            assert!(is_trouble(&anyhow::Error::new(error).context("a.qasm")));
        }
        let damage = io::Error::new(ErrorKind::InvalidData, "it is no proof");
        assert!(!is_trouble(&damage.into()) && !is_trouble(&anyhow::anyhow!("line 1")));
    }
}
