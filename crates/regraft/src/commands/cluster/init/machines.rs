//! Keeps a host from counting as one machine under its address, and as another under a given name.

use std::collections::HashMap;

use regraft_node::{Member, parse_hosts};

/// The nodes of a hosts file, with [shared names](share_names).
pub fn parse(hosts: &str) -> anyhow::Result<Vec<Member>> {
    let mut members = parse_hosts(hosts)?;
    share_names(&mut members);
    Ok(members)
}

/// Gives each node whose machine is known only by a host the name that a node on that host has for it.
pub fn share_names(members: &mut [Member]) {
    let named = members.iter().filter(|it| it.machine() != of_host(it));
    let names: HashMap<_, _> = named.map(|it| (of_host(it), it.machine.clone())).collect();
    for member in members {
        if let Some(name) = names.get(&member.machine()) {
            member.machine.clone_from(name);
        }
    }
}

/// The machine that `member` would count as if it named none.
pub fn of_host(member: &Member) -> String {
    let mut unnamed = member.clone();
    unnamed.machine = None;
    unnamed.machine()
}
