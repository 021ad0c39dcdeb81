//! The file that says whose a data folder is.
//!
//! Its line stands twice, so that damage cannot make it name another node. A folder whose file is
//! damaged is taken over, which is as safe as any old disk: its replicas catch up before they count.

use std::io;

use crate::{Cluster, NodeName};

/// Earlier releases refuse any later format. In format 1 the line stands once, before format 3 the
/// catalogue's log does not name its cluster, and before format 5 there is no control. From format 6,
/// control's log may have entries and snapshots of their second version.
const FORMAT: u32 = 6;
const FIRST_WITH_CONTROL: u32 = 5;

/// What the file of the node `name` holds.
pub(super) fn contents(name: &NodeName, cluster: &Cluster) -> String {
    line(name, cluster, FORMAT).repeat(2)
}

/// Whether `file` is what a release without control has written for the node `name`.
pub(super) fn is_earlier(file: &[u8], name: &NodeName, cluster: &Cluster) -> bool {
    let written = |format| line(name, cluster, format).repeat(if format == 1 { 1 } else { 2 });
    (1..FIRST_WITH_CONTROL).any(|format| file == written(format).as_bytes())
}

/// Fails if `file` says that its folder is another node's, or a later release's. `author` gives the
/// node that began the folder's logs, if they tell.
pub(super) fn check(
    file: &[u8],
    name: &NodeName,
    cluster: &Cluster,
    author: impl FnOnce() -> Option<NodeName>,
) -> io::Result<()> {
    let is_own = |found: &str| (1..=FORMAT).any(|format| found == line(name, cluster, format));
    let text = str::from_utf8(file).unwrap_or_default();
    let other = match text.split_at_checked(text.len() / 2) {
        Some((first, second)) if first == second && first.starts_with("node ") => Some(first),
        _ => is_anothers(text, name, cluster, author).then_some(text),
    };
    match other.filter(|other| !is_own(other)) {
        Some(other) => Err(io::Error::other(format!(
            "it belongs to {}; this is {}",
            other.trim(),
            line(name, cluster, FORMAT).trim()
        ))),
        None => Ok(()),
    }
}

/// Whether `text` is a line of format 1 that differs from this node's by more than damage explains.
fn is_anothers(
    text: &str,
    name: &NodeName,
    cluster: &Cluster,
    author: impl FnOnce() -> Option<NodeName>,
) -> bool {
    let fields = text
        .strip_prefix("node ")
        .and_then(|rest| rest.strip_suffix(", format 1\n"));
    let Some((found, id)) = fields.and_then(|fields| fields.split_once(" of cluster ")) else {
        return false;
    };
    let own = cluster.id();
    let differences = id.bytes().zip(own.bytes()).filter(|(a, b)| a != b).count();
    if differences > own.len() / 2 && id.bytes().all(|at| at.is_ascii_hexdigit()) {
        return true;
    }
    let bits = found
        .bytes()
        .zip(name.as_str().bytes())
        .map(|(a, b)| (a ^ b).count_ones());
    let is_one_flip = found.len() == name.as_str().len() && bits.sum::<u32>() == 1;
    found != name.as_str() && author().map_or(!is_one_flip, |author| author != *name)
}

fn line(name: &NodeName, cluster: &Cluster, format: u32) -> String {
    format!("node {name} of cluster {}, format {format}\n", cluster.id())
}
