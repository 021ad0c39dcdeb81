//! The promises, as checks on what clients have seen and on what the disks hold.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_diff::{DiffId, Rank, SelectionId};
use regraft_store::{
    Config, Follow, Limits, Listed, Merges, Output, Record, Replica, Request, Response, Token,
    better, quorum,
};

use super::disk::SimDisk;
use super::machine::{config, open};
use super::{REPLICAS, World};

/// All that clients have been told is saved.
#[derive(Default)]
pub struct History {
    has_input: bool,
    /// In the order in which clients learned of them.
    diffs: Vec<DiffId>,
    diff_set: BTreeSet<DiffId>,
    selections: BTreeSet<SelectionId>,
    notes: BTreeSet<Vec<u8>>,
    pub best: Option<Rank>,
    /// How many of `diffs` there were when each replica last started.
    pub known_at_start: [usize; REPLICAS],
    /// By the sum of the diffs' IDs and the selection.
    merges: BTreeMap<(u128, Option<SelectionId>), Merges>,
}

impl History {
    pub fn note_start(&mut self, seat: usize) {
        self.known_at_start[seat] = self.diffs.len();
    }

    fn note_diff(&mut self, id: DiffId) {
        if self.diff_set.insert(id) {
            self.diffs.push(id);
        }
    }

    /// Takes the whole contents of a replica that started when `known` diffs were known to be saved.
    pub fn note_listing(&mut self, listed: &[Listed], known: usize) -> Result<()> {
        let mut seen = BTreeSet::new();
        for Listed { id, parents } in listed {
            ensure!(
                parents.iter().all(|at| seen.contains(at)),
                "promise 3: {id} is shown before a parent"
            );
            ensure!(seen.insert(*id), "diff {id} is stored twice");
            self.note_diff(*id);
        }
        let absent = self.diffs[..known].iter().find(|id| !seen.contains(id));
        absent.map_or(Ok(()), |id| {
            bail!("promise 1: a replica that has caught up lacks {id}")
        })
    }

    pub fn note_merges(&mut self, merges: Merges) -> Result<()> {
        let first = self
            .merges
            .entry((merges.digest.diff_sum, merges.selection))
            .or_insert(merges.clone());
        ensure!(
            first.edges == merges.edges,
            "promise 2: the same diffs gave different merge results"
        );
        Ok(())
    }
}

/// The reply to a request that a replica answers at once.
fn ask(replica: &mut Replica, request: Request) -> Result<Response> {
    replica.request(Token(0), request);
    let reply = replica
        .take_outputs()
        .into_iter()
        .find_map(|output| match output {
            Output::Reply(Token(0), response) => Some(response),
            _ => None,
        });
    reply.context("a replica at rest did not answer")
}

/// Which of the records that clients know to be saved a replica shows, in the history's order.
fn shown(replica: &mut Replica, history: &History) -> Result<Vec<bool>> {
    let diffs: BTreeSet<DiffId> = replica
        .diffs(0..replica.saved_diffs())?
        .iter()
        .map(|placed| placed.id)
        .collect();
    let notes: BTreeSet<Vec<u8>> = replica.notes(0)?.into_iter().collect();
    let mut shown: Vec<bool> = history.diffs.iter().map(|id| diffs.contains(id)).collect();
    shown.extend(history.notes.iter().map(|note| notes.contains(note)));
    shown.extend(history.has_input.then(|| replica.origin().is_some()));
    for &to in history
        .selections
        .iter()
        .chain(history.best.as_ref().map(|best| &best.id))
    {
        let reply = ask(
            replica,
            Request::Follow(Follow {
                from: Some(to),
                to,
                skip: 0,
            }),
        )?;
        shown.push(matches!(reply, Response::Followed(_)));
    }
    Ok(shown)
}

impl World {
    pub(super) fn note_saved(&mut self, records: &[Record]) -> Result<()> {
        for record in records {
            match record {
                Record::Diff(diff) => self.history.note_diff(diff.id()),
                Record::Note(note) => drop(self.history.notes.insert(note.clone())),
                Record::Selection(selection) => {
                    self.history.selections.insert(selection.id());
                    self.history.best = better(self.history.best, Some(selection.rank()));
                }
                Record::Root(_) => self.history.has_input = true,
                Record::Blob(_) | Record::Library(_) | Record::Rewrite(_) => {}
            }
        }
        if self.random.u8(..16) == 0 || self.control.is_split() {
            self.count_copies()
        } else {
            Ok(())
        }
    }

    /// Reads a copy of each disk as a power loss would leave it. Every saved record must be on
    /// three, less those that are lost, or else the loss of two could take it.
    pub(super) fn count_copies(&mut self) -> Result<()> {
        let mut copies: Vec<usize> = Vec::new();
        for machine in &self.machines {
            let disk = SimDisk::with_image(machine.disk.image());
            let mut replica = open(
                Config {
                    generations: self.control.generations,
                    ..config(self.workload.group, 0, 1, 0, &Limits::default())
                },
                &disk,
            )?;
            replica.trust_disk();
            replica.sync()?;
            let shown = shown(&mut replica, &self.history)?;
            copies.resize(shown.len(), 0);
            copies
                .iter_mut()
                .zip(shown)
                .for_each(|(count, shown)| *count += usize::from(shown || machine.lost));
        }
        self.tally.copy_counts += 1;
        ensure!(
            copies.iter().all(|&count| count >= quorum(REPLICAS)),
            "promise 1: a saved record is on too few disks"
        );
        Ok(())
    }

    /// Whether all work is saved, and all replicas and readers agree.
    pub(super) fn has_converged(&self) -> bool {
        let view = |seat: usize| {
            let replica = &self.machines[seat].process.as_ref()?.replica;
            let rests =
                replica.is_ready() && !replica.is_stale() && replica.stats().unsaved_bytes == 0;
            rests.then(|| (replica.version(), replica.best()))
        };
        let Some((_, best)) =
            view(0).filter(|&first| (1..REPLICAS).all(|seat| view(seat) == Some(first)))
        else {
            return false;
        };
        let mut readers = self.clients.readers.iter();
        self.clients.unsaved == 0
            && readers.all(|at| !at.reported.stale && at.follower.best() == best)
    }

    pub(super) fn check_the_end(&mut self) -> Result<()> {
        let mut answers = Vec::new();
        for machine in &mut self.machines {
            let replica = &mut machine
                .process
                .as_mut()
                .context("a replica is down")?
                .replica;
            ensure!(
                !shown(replica, &self.history)?.contains(&false),
                "promise 1: a saved record is gone"
            );
            let Response::Merges(merges) = ask(replica, Request::Merges)? else {
                bail!("a replica gave no merge results");
            };
            let stats = replica.stats();
            (self.tally.diffs, self.tally.selections) = (stats.saved, stats.selections);
            self.tally.merge_results = merges.edges.len() as u64;
            self.tally.digest = merges.digest.diff_sum ^ merges.digest.selection_sum;
            let contents: BTreeSet<DiffId> = replica
                .diffs(0..replica.saved_diffs())?
                .iter()
                .map(|at| at.id)
                .collect();
            answers.push((merges, contents));
        }
        ensure!(
            answers.iter().all(|answer| *answer == answers[0]),
            "promise 2: the replicas differ"
        );
        for reader in &self.clients.readers {
            let result = reader.follower.chosen().circuit(reader.follower.ledger());
            let equal = equal_up_to_phase(
                self.workload.library.gate_set(),
                &self.workload.root.circuit,
                &result,
            );
            ensure!(equal, "promise 4: the result is not equal to the input");
        }
        self.count_copies()
    }
}
