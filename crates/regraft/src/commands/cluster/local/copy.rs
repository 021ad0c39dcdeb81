//! Makes a copy of a cluster's folder a cluster of its own.
//!
//! A copy has the original's keys and ports. With those its nodes would join the original's, and its
//! clients would reach them.

use std::fs;
use std::io::ErrorKind::NotFound;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use regraft_node::{Cluster, Member};

use super::{NodeFolder, Target, free_port};
use crate::display::note;

/// Holds the path at which the folder was last started.
const HOME_FILE: &str = "home";

/// Gives the cluster in `dir` new keys and ports if it was last started at another path or at an
/// unknown one, or if its nodes answer from another folder. `dir` must be canonical.
pub fn separate_from_original(dir: &Path) -> anyhow::Result<()> {
    let (home, here) = (dir.join(HOME_FILE), dir.as_os_str().as_bytes());
    let last = match fs::read(&home) {
        Err(cause) if cause.kind() == NotFound => Vec::new(),
        last => last.with_context(|| home.display().to_string())?,
    };
    if let Some(cluster) = super::load_local(dir)? {
        let folders = || (cluster.members().iter()).map(|it| NodeFolder::new(dir, &it.name));
        if !last.is_empty() && last != here || has_a_twin(&cluster, dir)? {
            separate(&cluster, dir, "was copied or moved")?;
        } else if last.is_empty() && folders().any(|it| it.has_data()) {
            // An earlier release recorded no path. It stays unknown while nodes use the old keys.
            for folder in folders() {
                if folder.is_running()? || still_answers(&cluster, &folder) {
                    return Ok(());
                }
            }
            separate(&cluster, dir, "does not show whether it is a copy")?;
        }
    }
    if last != here {
        regraft_files::replace(&home, here)?;
    }
    Ok(())
}

/// The error for a node whose name and port another folder's `process` has.
pub fn stranger(folder: &NodeFolder, process: u32) -> String {
    format!(
        "process {process} answers as {}, but does not run in its folder; stop it first",
        folder.name
    )
}

/// Whether a node that has its data here answers from elsewhere.
fn has_a_twin(cluster: &Cluster, dir: &Path) -> anyhow::Result<bool> {
    let names = || cluster.members().iter().map(|member| &member.name);
    let statuses = Target::of(cluster.path())
        .run(async |client| Ok(join_all(names().map(|name| client.status(name))).await))?;
    for (name, status) in names().zip(statuses) {
        let folder = NodeFolder::new(dir, name);
        // One that was dying is no twin.
        let is_twin = |process| !folder.is_served_by(process) && still_answers(cluster, &folder);
        if let Ok(status) = status
            && is_twin(status.process)
        {
            ensure!(folder.has_data(), stranger(&folder, status.process));
            return Ok(true);
        }
    }
    Ok(false)
}

fn still_answers(cluster: &Cluster, folder: &NodeFolder) -> bool {
    let ask = async |client: regraft_node::Client| Ok(client.status(&folder.name).await?);
    Target::of(cluster.path()).run(ask).is_ok()
}

fn separate(cluster: &Cluster, dir: &Path, cause: &str) -> anyhow::Result<()> {
    let mut members = cluster.members().to_vec();
    for Member { name, .. } in &members {
        ensure!(
            !NodeFolder::new(dir, name).is_running()?,
            "{} {cause}, and {name} is running; run `cluster down` first",
            dir.display()
        );
    }
    for place in 0..members.len() {
        members[place].port = free_port(&members)?;
    }
    cluster.renew_keys()?;
    Cluster::init(dir, members)?;
    note(format_args!(
        "note: {} {cause}, so it has new keys and ports",
        dir.display()
    ));
    Ok(())
}
