//! From synced to saved: group commits, and the replies that wait for them.

use std::collections::VecDeque;

use super::{Replica, Stop};
use crate::history::Mark;
use crate::log::Log;
use crate::planted::Bug;
use crate::vector::Vector;
use crate::{Cursor, Generations, Receipt, Refusal, Response, Seat, Token};

/// The most commits that are told apart while none can be saved. Later ones join the last.
const MAX_COMMITS: usize = 4096;

/// A synced prefix of the log.
struct Commit {
    entries: Vector,
    mark: Mark,
    log_size: u64,
    /// Whether the replica had caught up, and knew of nothing that it lacked.
    caught_up: bool,
}

/// A reply that is due once all that the replica now holds is saved.
pub(super) enum Promise {
    Save(Receipt),
    Best,
    Notes(Option<Cursor>),
}

struct Waiter {
    token: Token,
    promise: Promise,
    records: u64,
    due_ms: u64,
}

#[derive(Default)]
pub(super) struct Saving {
    /// Not known to be saved, oldest first.
    commits: VecDeque<Commit>,
    waiters: VecDeque<Waiter>,
    /// The entries that are known to be saved, by this start or an earlier one in the same process.
    entries: Vector,
    /// The size of the log that held them.
    entries_log_size: u64,
    saved_log_size: u64,
    /// Who acknowledged the last saved commit.
    holders: Vec<Seat>,
    /// Under which generations.
    generations: Generations,
    /// Whether the replica had caught up at the last commit, if there has been one.
    last_caught_up: Option<bool>,
}

impl Saving {
    /// Takes all of a log, with these `entries` in so many `bytes`, for saved.
    pub fn resume(&mut self, entries: &Vector, bytes: u64) {
        self.entries.clone_from(entries);
        (self.entries_log_size, self.saved_log_size) = (bytes, bytes);
    }

    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.waiters.front().map(|oldest| oldest.due_ms)
    }
}

impl Replica {
    /// The entries that are known to be saved, for the next start to [require](Replica::require).
    pub fn saved_entries(&self) -> &Vector {
        &self.saving.entries
    }

    /// The size of the log that held those.
    pub fn entries_log_size(&self) -> u64 {
        self.saving.entries_log_size
    }

    /// The entries that it holds, saved or not.
    pub fn held_entries(&self) -> &Vector {
        self.roster.held()
    }

    /// Keeps this replica from acknowledging or answering until it holds `saved` again. Otherwise
    /// replicas whose files have all gone would vouch for each other. Call it before the first sync.
    pub fn require(&mut self, saved: Vector, log_size: u64) {
        (self.saving.entries, self.saving.entries_log_size) = (saved, log_size);
        self.roster.set_short(self.is_short());
    }

    /// What is left of the old log, damaged, is worth going on with: no better file will come back.
    fn is_short(&self) -> bool {
        let is_damaged =
            |log: &Log| log.has_stranded() || log.is_damaged_within(self.saving.entries_log_size);
        !self.roster.held().holds_all(&self.saving.entries)
            && !self.log.as_ref().is_some_and(is_damaged)
    }

    pub(super) fn unsaved_bytes(&self) -> u64 {
        self.log_size() - self.saving.saved_log_size
    }

    pub(super) fn commit(&mut self) -> Result<(), Stop> {
        self.release_stranded()?;
        if self.library.is_blocking() {
            return Ok(());
        }
        if self.salvage.is_due() {
            self.salvage()?;
        }
        self.sync_log()?;
        if self.roster.status().caught_up && self.has_stranded() {
            self.give_up_stranded()?;
            self.salvage()?;
            self.sync_log()?;
        }
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), Stop> {
        self.seal();
        let news = self.log_generations() || !self.roster.is_synced();
        if let Some(log) = &mut self.log
            && (news || Bug::AcknowledgeBeforeSync.is_planted())
        {
            log.sync()?;
            self.history.reached(log.end());
        }
        self.acknowledge()
    }

    /// Vouches for all that is held, which must be on disk.
    pub(super) fn acknowledge(&mut self) -> Result<(), Stop> {
        let news = !self.roster.is_synced();
        if news {
            (self.roster).set_short(self.roster.status().is_short && self.is_short());
            self.roster.synced(self.has_stranded());
            self.announce();
        }
        // It may have caught up just now.
        if self.log_generations() {
            self.log.iter_mut().try_for_each(Log::sync)?;
        }
        let status = self.roster.status();
        let (acknowledges, caught_up) = (status.acknowledges, status.caught_up);
        let lacks_root = self.has_lost_root && self.history.mark.input_cost.is_none();
        let caught_up =
            caught_up && !self.has_stranded() && !self.salvage.is_held_back && !lacks_root;
        if acknowledges
            && (self.saving.last_caught_up.replace(caught_up) != Some(caught_up) || news)
        {
            self.saving.commits.truncate(MAX_COMMITS - 1);
            let (entries, log_size) = (self.roster.held().clone(), self.log_size());
            self.saving.commits.push_back(Commit {
                entries,
                mark: self.history.mark,
                log_size,
                caught_up,
            });
        }
        self.settle()
    }

    /// Makes even a duplicate wait for acknowledgements from the machines as they are.
    pub(super) fn doubt_holders(&mut self) {
        self.saving.holders.clear();
        self.saving.last_caught_up = None;
    }

    /// Marks as saved the commits that a majority has acknowledged, and replies to their waiters.
    pub(super) fn settle(&mut self) -> Result<(), Stop> {
        while let Some(commit) = self.saving.commits.front()
            && let Some(holders) = self.roster.saved_by(&commit.entries)
        {
            let mark = commit.mark;
            self.saving.saved_log_size = commit.log_size;
            self.saving.holders = holders;
            self.saving.generations = self.roster.generations();
            self.fresh = commit.caught_up;
            self.saving.entries.clone_from(&commit.entries);
            self.saving.entries_log_size = commit.log_size;
            self.saving.commits.pop_front();
            self.ready = true;
            self.saved = mark;
        }
        // Nothing at all is saved until there have been holders.
        let saved = (!self.saving.holders.is_empty()).then_some(self.saved.records);
        while let Some(waiter) = self
            .saving
            .waiters
            .pop_front_if(|at| Some(at.records) <= saved)
        {
            let response = match waiter.promise {
                Promise::Save(_) if !self.roster.machines().can_save() => {
                    Response::Refused(Refusal::NoQuorum)
                }
                Promise::Save(it) if it.new_diffs + it.duplicate_diffs > 0 && self.is_halting() => {
                    Response::Refused(Refusal::Halted)
                }
                Promise::Save(receipt) => Response::Saved(Receipt {
                    holders: self.saving.holders.clone(),
                    generations: self.saving.generations,
                    ..receipt
                }),
                Promise::Best => self.best_answer(true),
                Promise::Notes(cursor) => self.notes_page(cursor)?,
            };
            self.reply(waiter.token, response);
        }
        Ok(())
    }

    pub(super) fn promise(&mut self, token: Token, promise: Promise) {
        // A writer that is refused sends all of its batch to another replica, which only adds to an overload.
        let due_ms = self.now_ms + self.limits.wait_ms + self.leeway_ms;
        let records = self.history.mark.records;
        self.saving.waiters.push_back(Waiter {
            token,
            promise,
            records,
            due_ms,
        });
        self.hurry_peers();
    }

    pub(super) fn expire_waiters(&mut self) {
        while let Some(waiter) = self
            .saving
            .waiters
            .pop_front_if(|at| at.due_ms <= self.now_ms)
        {
            let response = match waiter.promise {
                Promise::Best => self.best_answer(false),
                Promise::Save(_) | Promise::Notes(_) => Response::Refused(Refusal::NoQuorum),
            };
            self.reply(waiter.token, response);
        }
    }
}
