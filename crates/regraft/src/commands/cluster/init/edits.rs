//! Keeps what was edited in `cluster.toml` from being undone by a line of the hosts file that has not
//! changed.

use std::collections::HashMap;
use std::fs;
use std::io::ErrorKind::NotFound;
use std::iter::zip;
use std::path::Path;

use anyhow::{Context, bail};
use futures_util::future::join_all;
use regraft_node::{Cluster, Member};

use super::{Target, machines};
use crate::display::note;

/// A copy of the hosts file, as `cluster init` last read it.
const RECORD_FILE: &str = "last-hosts";

pub fn record(dir: &Path, hosts: &str) -> anyhow::Result<()> {
    regraft_files::replace(&dir.join(RECORD_FILE), hosts.as_bytes())
}

/// Gives `members` each setting that only the file of the `old` cluster in `dir` has changed.
pub fn keep(dir: &Path, old: &Cluster, members: &mut [Member]) -> anyhow::Result<()> {
    let path = dir.join(RECORD_FILE);
    let last = match fs::read_to_string(&path) {
        Err(cause) if cause.kind() == NotFound => String::new(),
        text => text.with_context(|| path.display().to_string())?,
    };
    let last = machines::parse(&last).with_context(|| path.display().to_string())?;
    let last: HashMap<_, _> = last.iter().map(|member| (&member.name, member)).collect();
    let mut in_doubt = Vec::new();
    let listed = members.to_vec();
    for new in &mut *members {
        let Some(edited) = old.member(&new.name) else {
            continue;
        };
        match last.get(&edited.name) {
            Some(last) => merge(new, last, edited),
            None => {
                in_doubt.extend((new.address() != edited.address()).then_some(edited));
                merge_unrecorded(new, edited);
            }
        }
    }
    machines::share_names(members);
    for (new, listed) in zip(&*members, &listed) {
        let Some(edited @ Member { name, .. }) = old.member(&new.name) else {
            continue;
        };
        if settings(new) != settings(edited) {
            let (was, is) = (settings(edited), settings(new));
            note(format_args!("note: {name} changes from {was} to {is}"));
        }
        if new != listed && new.host == edited.host {
            note(format_args!(
                "note: {name} stays as {} has it, with {}, since its line is not known to have \
                 changed. To change that, edit that file",
                old.path().display(),
                settings(new)
            ));
        }
        if new.address() != edited.address() {
            note(format_args!(
                "note: {name} moves from {}:{} to {}:{}",
                edited.host, edited.port, new.host, new.port
            ));
        }
    }
    check_moves(old, &in_doubt)
}

/// Fails if one of `moving` runs where it is. No record says which of its two addresses is the newer.
fn check_moves(old: &Cluster, moving: &[&Member]) -> anyhow::Result<()> {
    if moving.is_empty() {
        return Ok(());
    }
    let statuses = Target::of(old.path())
        .run(async |client| Ok(join_all(moving.iter().map(|it| client.status(&it.name))).await))?;
    match zip(moving, statuses).find(|(_, status)| status.is_ok()) {
        None => Ok(()),
        Some((
            Member {
                name, host, port, ..
            },
            _,
        )) => bail!(
            "{name} runs at {host}:{port}, as {} says, but the hosts file gives another address. \
             Correct its line, or stop the node if it is to move",
            old.path().display()
        ),
    }
}

/// What a node does, as a line of the hosts file says it.
fn settings(member: &Member) -> String {
    let word = |yes| if yes { "yes" } else { "no" };
    let threads = (member.threads).map_or_else(String::new, |count| format!(" threads={count}"));
    let (store, search) = (word(member.store), word(member.search));
    let machine = (member.machine.as_ref()).map_or_else(String::new, |it| format!("machine={it} "));
    format!("`{machine}store={store} search={search}{threads}`")
}

fn merge(new: &mut Member, last: &Member, edited: &Member) {
    fn pick<T: PartialEq>(versions: [&Member; 3], setting: fn(&Member) -> T) -> T {
        let [new, last, edited] = versions.map(setting);
        if new == last { edited } else { new }
    }
    let versions = [&new.clone(), last, edited];
    (new.host, new.port) = pick(versions, |it| (it.host.clone(), it.port));
    new.zone = pick(versions, |it| it.zone.clone());
    // An edited name is that of the machine which the node was on.
    if machines::of_host(new) == machines::of_host(edited) {
        new.machine = pick(versions, |it| it.machine.clone());
    }
    new.store = pick(versions, |it| it.store);
    new.search = pick(versions, |it| it.search);
    new.threads = pick(versions, |it| it.threads);
}

/// With no record, nothing says which side has changed. So the cluster file keeps each setting that
/// is not the default, and the line gives the others.
fn merge_unrecorded(new: &mut Member, edited: &Member) {
    new.store &= edited.store;
    new.search &= edited.search;
    new.zone = new.zone.take().or_else(|| edited.zone.clone());
    new.threads = edited.threads.or(new.threads);
    if machines::of_host(new) == machines::of_host(edited) {
        // Without it, two nodes of one machine would count as two machines.
        new.machine = new.machine.take().or_else(|| edited.machine.clone());
    }
}
