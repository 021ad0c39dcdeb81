//! Chooses the nodes of a new group.

use std::collections::HashMap;

use regraft_store::{MAX_REPLICAS, SAVED_COPIES};

use super::{Member, NodeName};

/// The nodes for the group `key`, by rendezvous hashing over the storing nodes, one on each machine.
/// Nodes that are not `preferred` are taken only to make up the number. With fewer than three
/// machines, further nodes on them are taken too, which guards against the loss of a process.
pub(super) fn choose_replicas(
    members: &[Member],
    key: &[u8],
    preferred: impl Fn(&NodeName) -> bool,
) -> Vec<NodeName> {
    let mut ranked: Vec<_> = members.iter().filter(|member| member.store).collect();
    ranked.sort_by_cached_key(|member| {
        let weight = blake3::Hasher::new()
            .update(key)
            .update(member.name.as_str().as_bytes())
            .finalize();
        (!preferred(&member.name), *weight.as_bytes())
    });
    let mut seen: HashMap<String, usize> = HashMap::new();
    let mut turns: Vec<(usize, &NodeName)> = Vec::new();
    for member in ranked {
        let earlier = seen.entry(member.machine()).or_default();
        turns.push((*earlier, &member.name));
        *earlier += 1;
        if seen.len() == MAX_REPLICAS {
            break;
        }
    }
    turns.sort_by_key(|&(earlier, _)| earlier);
    let size = match seen.len() {
        machines @ SAVED_COPIES.. => machines,
        _ => MAX_REPLICAS,
    };
    let chosen = turns.into_iter().take(size);
    chosen.map(|(_, name)| name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::parse_hosts;

    /// `nodes` nodes on each of `hosts` hosts, named like `h2-7001`.
    fn members(hosts: usize, nodes: usize) -> Vec<Member> {
        let line = |i| format!("h{}:{}\n", i / nodes, 7000 + i % nodes);
        parse_hosts(&(0..hosts * nodes).map(line).collect::<String>()).unwrap()
    }

    #[test]
    fn replicas_are_storing_nodes_and_live_ones_first() {
        let mut members = members(8, 1);
        members[0].store = false;
        for key in 0..100u8 {
            let chosen = choose_replicas(&members, &[key], |name| name.as_str() != "h1-7000");
            assert_eq!(chosen.iter().collect::<HashSet<_>>().len(), MAX_REPLICAS);
            assert!(
                chosen
                    .iter()
                    .all(|name| !["h0-7000", "h1-7000"].contains(&name.as_str()))
            );
        }
        assert_eq!(
            choose_replicas(&members, b"k", |_| false).len(),
            MAX_REPLICAS
        );
    }

    #[test]
    fn replicas_are_spread_over_hosts() {
        for (hosts, size) in [(1, 3), (2, 5), (3, 3), (4, 4), (5, 5), (9, 5)] {
            let members = members(hosts, 3);
            let mut used = HashSet::new();
            for key in 0..100u8 {
                let chosen = choose_replicas(&members, &[key], |_| true);
                let on: HashSet<_> = chosen.iter().map(|name| &name.as_str()[..2]).collect();
                assert_eq!((chosen.len(), on.len()), (size, hosts.min(size)));
                used.extend(chosen);
            }
            assert_eq!(used.len(), members.len());
        }
    }
}
