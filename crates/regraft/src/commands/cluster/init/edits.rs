//! Keeps what was edited in `cluster.toml` from being undone by a line of the hosts file that has not
//! changed.

use std::collections::HashMap;
use std::fs;
use std::io::ErrorKind::NotFound;
use std::path::Path;

use anyhow::Context;
use regraft_node::{Cluster, Member, parse_hosts};

use crate::display::note;

/// A copy of the hosts file, as `cluster init` last read it.
const RECORD_FILE: &str = "last-hosts";

pub fn record(dir: &Path, hosts: &str) -> anyhow::Result<()> {
    let path = dir.join(RECORD_FILE);
    fs::write(&path, hosts).with_context(|| format!("cannot write {}", path.display()))
}

/// Gives `members` each setting that only the file of the `old` cluster in `dir` has changed.
pub fn keep(dir: &Path, old: &Cluster, members: &mut [Member]) -> anyhow::Result<()> {
    let path = dir.join(RECORD_FILE);
    let last = match fs::read_to_string(&path) {
        Err(cause) if cause.kind() == NotFound => String::new(),
        text => text.with_context(|| path.display().to_string())?,
    };
    let last = parse_hosts(&last).with_context(|| path.display().to_string())?;
    let last: HashMap<_, _> = last.iter().map(|member| (&member.name, member)).collect();
    for new in members {
        let Some(edited) = old.member(&new.name) else {
            continue;
        };
        let (name, listed) = (&edited.name, new.clone());
        if let Some(last) = last.get(name) {
            merge(new, last, edited);
        }
        if *new != listed {
            note(format_args!(
                "note: {name} stays as it was edited in {}, since its line has not changed",
                old.path().display()
            ));
        }
        if address(new) != address(edited) {
            note(format_args!(
                "note: {name} moves from {}:{} to {}:{}",
                edited.host, edited.port, new.host, new.port
            ));
        }
    }
    Ok(())
}

fn address(member: &Member) -> (String, u16) {
    (member.host.clone(), member.port)
}

fn merge(new: &mut Member, last: &Member, edited: &Member) {
    fn pick<T: PartialEq>(versions: [&Member; 3], setting: fn(&Member) -> T) -> T {
        let [new, last, edited] = versions.map(setting);
        if new == last { edited } else { new }
    }
    let versions = [&new.clone(), last, edited];
    (new.host, new.port) = pick(versions, address);
    new.machine = pick(versions, |it| it.machine.clone());
    new.store = pick(versions, |it| it.store);
    new.search = pick(versions, |it| it.search);
    new.threads = pick(versions, |it| it.threads);
}
