//! What a cluster file of version 2 shows of `--allow-few-hosts`, which it does not record.

use super::{CATALOGUE_KEY, Contents, Member, SAVED_COPIES, storing_machines};

impl Contents {
    /// Whether it is of version 2, and can only have been made with the flag. Three or more nodes on
    /// two machines may also come of an edited address, and a small catalogue among more machines
    /// of version 1.
    pub(super) fn implies_few_hosts(&self) -> bool {
        if self.version != 2 {
            return false;
        }
        let member = |name| self.members.iter().find(|it| &it.name == name);
        let seats = Vec::from_iter(self.catalogue.iter().filter_map(member));
        match storing_machines(&self.members) {
            1 => true,
            2 => {
                seats.len() < SAVED_COPIES
                    || seats.iter().copied().all(is_unedited)
                    || were_seated_in_turns(&seats)
            }
            _ => false,
        }
    }
}

/// Whether its name still spells its address.
fn is_unedited(node: &Member) -> bool {
    let names = [node.host.clone(), format!("{}-{}", node.host, node.port)];
    node.store && node.machine.is_none() && names.contains(&node.name.to_string())
}

/// Whether the order of the catalogue's `seats` shows that machines took turns, which they did
/// only if there were fewer than three. Otherwise the seats stand in order of rank.
fn were_seated_in_turns(seats: &[&Member]) -> bool {
    let turn = |node: &Member| {
        let is_ahead = |it: &&&Member| it.machine() == node.machine() && rank(it) < rank(node);
        seats.iter().filter(is_ahead).count()
    };
    seats.is_sorted_by_key(|it| (turn(it), rank(it))) && !seats.is_sorted_by_key(|it| rank(it))
}

/// As versions 1 and 2 ranked the nodes for the catalogue.
fn rank(node: &Member) -> [u8; 32] {
    blake3::hash(&[CATALOGUE_KEY, node.name.as_str().as_bytes()].concat()).into()
}
