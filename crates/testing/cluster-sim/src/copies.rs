//! Promise 1, on the disks themselves. A reader misses a record only once its last copy is gone, which takes
//! several faults in a row. This fails as soon as the loss of two more disks could take it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use regraft_control::{Ending, Group, Holder, State};
use regraft_simulator::{elapsed, synced_copies};
use regraft_store::{GroupId, SAVED_COPIES};

/// Bytes that a log has just if it has a certain record.
pub(crate) type Mark = [u8; 16];

struct Saved {
    what: &'static str,
    /// It was sent no earlier than this,
    sent: Duration,
    /// and saved no later than this.
    confirmed: Duration,
}

#[derive(Default)]
pub(crate) struct Copies {
    saved: BTreeMap<GroupId, BTreeMap<Mark, Saved>>,
    /// When each node's disk was last wiped, rolled back or destroyed.
    losses: BTreeMap<String, Duration>,
    /// When each seat of a group got each generation.
    seated: BTreeMap<(GroupId, usize, u32), Duration>,
}

impl Copies {
    pub fn note_loss(&mut self, node: &str) {
        self.losses.insert(node.into(), elapsed());
    }

    /// Takes a record that has been confirmed. `control` is the latest state that has been [seen](Self::observe).
    pub fn note_saved(
        &mut self,
        control: &State,
        (id, mark): (GroupId, Mark),
        what: &'static str,
        sent: Duration,
    ) -> Result<()> {
        let (known, confirmed) = (self.saved.entry(id).or_default(), elapsed());
        if known.contains_key(&mark) {
            return Ok(());
        }
        let saved = Saved {
            what,
            sent,
            confirmed,
        };
        known.insert(mark, saved);
        (control.groups().get(&id)).map_or(Ok(()), |group| self.check(control, (id, group), &mark))
    }

    /// Takes control's `new` state. All inputs and results that it names count as confirmed.
    pub fn observe(&mut self, old: Option<&State>, new: &State) -> Result<()> {
        for (&id, group) in new.groups() {
            if old.and_then(|it| it.groups().get(&id)) != Some(group) {
                for (seat, holder) in group.seats.iter().enumerate() {
                    (self.seated.entry((id, seat, holder.generation))).or_insert_with(elapsed);
                }
                let mut saved = self.saved.get(&id).into_iter().flatten();
                saved.try_for_each(|(mark, _)| self.check(new, (id, group), mark))?;
            }
        }
        for circuit in new.jobs().values().flat_map(|it| &it.circuits) {
            let result = match circuit.ending {
                Some(Ending::Final(_, files) | Ending::Stale(_, files)) => {
                    Some(("a result", files))
                }
                _ => None,
            };
            let input = circuit.input.map(|it| ("an input", it.files));
            for (what, files) in input.into_iter().chain(result) {
                // The note that ends a file's records names its manifest.
                self.note_saved(new, (files.group, files.manifest.0), what, Duration::ZERO)?;
            }
        }
        Ok(())
    }

    pub fn records(&self) -> u64 {
        self.saved.values().map(|it| it.len() as u64).sum()
    }

    fn check(&self, control: &State, (id, group): (GroupId, &Group), mark: &Mark) -> Result<()> {
        let Saved {
            what,
            sent,
            confirmed,
        } = self.saved[&id][mark];
        let log = Path::new("data/groups").join(id.to_string()).join("log");
        let mut copies = synced_copies(&log, mark);
        let lost = self.losses.iter().filter(|(_, at)| **at >= sent);
        copies.extend(lost.map(|(node, _)| node.clone()));
        let name = |it: &Holder| &control.nodes()[&it.node].profile.name;
        let lacks = |it: &Holder| it.behind_since_ms.is_none() && !copies.contains(name(it));
        let broken = format!("promise 1: {what} was saved in {id} by {confirmed:?}");
        ensure!(
            copies.len() >= SAVED_COPIES,
            "{broken}, and is on too few disks: {copies:?}"
        );
        // A successor lacks what only its former holders have.
        if group.survivors.is_empty() {
            for (seat, holder) in group.seats.iter().enumerate() {
                let is_newer = holder.generation > 0
                    && self.seated[&(id, seat, holder.generation)] > confirmed;
                ensure!(
                    !(is_newer && lacks(holder)),
                    "{broken}, and {} counts as caught up without it",
                    name(holder)
                );
            }
            ensure!(
                group.seats.iter().filter(|it| !lacks(it)).count() >= SAVED_COPIES,
                "{broken}, and is in too few seats: {copies:?}"
            );
        }
        Ok(())
    }
}
