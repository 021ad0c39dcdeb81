//! Reads what a steward lacks from its replica, a little at a time, since saving waits meanwhile.

use std::sync::Arc;

use regraft_check::Sketch;
use regraft_diff::{Placed, Rank, Snapshot, spare};
use regraft_store::{Origin, Replica, Reservation, Stop, better};

/// The most diffs taken from the replica at once.
const MAX_NEWS_DIFFS: usize = 8_192;
/// They come with their proofs, which may take about so much,
const MAX_NEWS_BYTES: u64 = 16 << 20;
/// or for a new extractor one part in this many of what the process can spare, if that is more.
const RESTART_PART: u64 = 4;
/// The most old diffs taken at once, each of which may cost a read from the disk.
const MAX_OLD_DIFFS: usize = 256;
/// The most unchosen diffs that a new extractor weighs again.
const MAX_UNCHOSEN_DIFFS: usize = 200_000;

/// Whatever owns a replica, and can let a steward read it.
pub trait Lender {
    /// Why it could not.
    type Error;

    /// Repeats `step` until it gives a result. The replica may go on between two steps.
    fn lend<T>(
        &mut self,
        step: impl FnMut(&mut Replica) -> Result<Option<T>, Stop>,
    ) -> Result<T, Self::Error>;

    /// Keeps `bytes` of memory for work that can wait, if they fit beside the replica.
    fn set_aside(&self, bytes: u64) -> Option<Reservation>;
}

impl Lender for Replica {
    type Error = Stop;

    fn lend<T>(
        &mut self,
        mut step: impl FnMut(&mut Replica) -> Result<Option<T>, Stop>,
    ) -> Result<T, Stop> {
        loop {
            if let Some(result) = step(self)? {
                return Ok(result);
            }
        }
    }

    fn set_aside(&self, _: u64) -> Option<Reservation> {
        Some(Box::new(()))
    }
}

/// How much of a replica's contents a steward has taken in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// How many saved diffs.
    pub(super) diffs: u32,
    /// The best selection that the steward's extractor began with or has made, if it has one.
    pub(super) record: Option<Option<Rank>>,
    /// Whether an extractor is wanted even if no diff is new.
    pub(super) wanted: bool,
}

/// What a replica has that a steward does not.
pub struct News {
    /// Where to start from, if the steward has no extractor or another's selection is better.
    pub(super) start: Option<Start>,
    pub(super) diffs: Vec<Placed>,
    /// How many saved diffs the steward has been told of, with these.
    pub(super) read: u32,
    /// Whether the replica has more.
    pub more: bool,
}

pub(super) struct Start {
    pub origin: Origin,
    /// The best selection and its graph, or `None` for the bare root.
    pub best: Option<(Rank, Snapshot)>,
    /// Whether the steward has weighed every saved diff before, so that none comes with it.
    pub is_weighed: bool,
    /// Whether some of those are unchosen, and might fit after a later one.
    pub omits_unchosen: bool,
    /// False if there may be more unchosen diffs than come with it.
    pub is_complete: bool,
}

impl Start {
    /// The two-qubit gates that the best selection removes.
    pub fn gain(&self) -> i64 {
        let root = || self.origin.library.gate_set().cost_of(&self.origin.circuit);
        (self.best.as_ref()).map_or(0, |(best, _)| (root() - best.cost).two_qubit)
    }
}

/// What one short look at a replica finds.
enum Look {
    Update(Option<News>),
    Restart(Restart),
}

/// A start, of which much is still on disk.
struct Restart {
    origin: Origin,
    best: Option<(Rank, Sketch)>,
    unchosen: Vec<u32>,
    is_weighed: bool,
    omits_unchosen: bool,
    saved: u32,
}

impl Restart {
    /// Reads the rest.
    fn finish<L: Lender>(mut self, lender: &mut L) -> Result<News, L::Error> {
        if let Some((_, sketch)) = &mut self.best {
            lender.lend(|replica| match sketch.is_named() {
                true => Ok(Some(())),
                false => replica.name_gates(sketch, MAX_OLD_DIFFS).map(|()| None),
            })?;
        }
        let diffs = self.latest_unchosen(lender)?;
        let is_complete = diffs.len() == self.unchosen.len() && diffs.len() < MAX_UNCHOSEN_DIFFS;
        Ok(News {
            start: Some(Start {
                origin: self.origin,
                best: self.best.map(|(rank, sketch)| (rank, sketch.finish())),
                is_weighed: self.is_weighed,
                omits_unchosen: self.omits_unchosen,
                is_complete,
            }),
            diffs,
            read: self.saved,
            more: false,
        })
    }

    /// As many as there is memory for, parents first.
    fn latest_unchosen<L: Lender>(&self, lender: &mut L) -> Result<Vec<Placed>, L::Error> {
        let mut room_bytes = MAX_NEWS_BYTES.max(spare::bytes() / RESTART_PART);
        let (mut parts, mut diffs) = (self.unchosen.rchunks(MAX_OLD_DIFFS), Vec::new());
        lender.lend(|replica| {
            let Some(numbers) = parts.next().filter(|_| room_bytes > 0) else {
                return Ok(Some(()));
            };
            let numbers = numbers.iter().rev().copied();
            diffs.extend(diffs_within(replica, numbers, &mut room_bytes)?);
            Ok(None)
        })?;
        diffs.reverse();
        Ok(diffs)
    }
}

/// The saved diffs with the first of these `numbers`, up to the one that uses up `room_bytes`.
fn diffs_within(
    replica: &Replica,
    numbers: impl Iterator<Item = u32>,
    room_bytes: &mut u64,
) -> Result<Vec<Placed>, Stop> {
    let mut diffs = Vec::new();
    for number in numbers {
        for diff in replica.diffs(number..number + 1)? {
            let share = diff.rewrite.memory_bytes() / Arc::strong_count(&diff.rewrite);
            *room_bytes = room_bytes.saturating_sub(share as u64);
            diffs.push(diff);
        }
        if *room_bytes == 0 {
            break;
        }
    }
    Ok(diffs)
}

/// The saved diffs with these `numbers`.
pub(super) fn old_diffs<L: Lender>(
    lender: &mut L,
    numbers: &[u32],
) -> Result<Vec<Placed>, L::Error> {
    let (mut parts, mut diffs) = (numbers.chunks(MAX_OLD_DIFFS), Vec::new());
    lender.lend(|replica| {
        let Some(numbers) = parts.next() else {
            return Ok(Some(()));
        };
        diffs.extend(replica.diffs(numbers.iter().copied())?);
        Ok(None)
    })?;
    Ok(diffs)
}

impl Reading {
    /// What is new in the replica, if anything is.
    pub fn news<L: Lender>(self, lender: &mut L) -> Result<Option<News>, L::Error> {
        match lender.lend(|replica| self.look(replica).map(Some))? {
            Look::Update(news) => Ok(news),
            Look::Restart(restart) => restart.finish(lender).map(Some),
        }
    }

    fn look(self, replica: &mut Replica) -> Result<Look, Stop> {
        let Some(origin) = replica.origin().filter(|_| replica.is_ready()) else {
            return Ok(Look::Update(None));
        };
        let (best, saved) = (replica.best(), replica.saved_diffs());
        let overtaken = self
            .record
            .is_some_and(|record| better(record, best) != record);
        if overtaken || (self.record.is_none() && (self.wanted || saved > self.diffs)) {
            // After a rest with nothing new, every unchosen diff has been weighed already.
            let is_weighed = !overtaken && saved == self.diffs;
            return Ok(Look::Restart(Restart {
                origin: origin.clone(),
                best: best.zip(best.map(|_| replica.sketch()).transpose()?.flatten()),
                unchosen: match is_weighed {
                    true => Vec::new(),
                    false => replica.unchosen(MAX_UNCHOSEN_DIFFS)?,
                },
                is_weighed,
                omits_unchosen: is_weighed && !replica.unchosen(1)?.is_empty(),
                saved,
            }));
        }
        let numbers = (self.diffs..saved).take(MAX_NEWS_DIFFS);
        let diffs = diffs_within(replica, numbers, &mut { MAX_NEWS_BYTES })?;
        let read = self.diffs + diffs.len() as u32;
        Ok(Look::Update((read > self.diffs).then_some(News {
            start: None,
            diffs,
            read,
            more: read < saved,
        })))
    }
}
