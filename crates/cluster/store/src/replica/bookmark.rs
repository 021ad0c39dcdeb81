//! Closing a replica that has nothing left to do, and going on later in the same start.
//!
//! A new start must catch up from its peers, and cannot while two are away. But a process that has kept a
//! [`Bookmark`] can tell that the log still holds all that it did. Nothing that the replica has said is then void, so
//! to its peers it has only been slow.

use serde::{Deserialize, Serialize};

use super::{Replica, Stop, sleep};
use crate::history::{History, Mark};
use crate::log::Log;
use crate::vector::{Stream, Vector};
use crate::{Config, Disk, Generations, MAX_REPLICAS, Machines, Neighbours, Seat, StartId, Wire};

/// All that is needed of a replica that had caught up, and knew all that it held to be saved. It must not outlive
/// its process, and must be dropped once any replica has been opened on the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    me: Stream,
    held: Vector,
    log_bytes: u64,
    generations: Generations,
    machines: Machines,
    /// By seat, the start of each peer that held just the same.
    level: [Option<StartId>; MAX_REPLICAS],
    /// What its history kept while it slept. That of files does not sleep.
    remains: Option<(Mark, u64)>,
    proposed: u64,
    base: u32,
}

/// The encoding only saves memory. It is never stored or sent.
impl Wire for Bookmark {}

impl Bookmark {
    /// The seat, and the generation under which the replica held it.
    pub fn post(&self) -> (Seat, u32) {
        (self.me.seat, self.generations.of(self.me.seat))
    }

    /// What the log held.
    pub fn held(&self) -> &Vector {
        &self.held
    }

    /// The peers that may lack some of that.
    pub fn unlevel(&self) -> impl Iterator<Item = Seat> {
        let seats = (0..self.machines.size() as u8).map(Seat);
        seats.filter(|&it| it != self.me.seat && self.level[it.index()].is_none())
    }

    fn fits(&self, log: &Log, config: &Config) -> bool {
        self.post() == (config.seat, config.generations.of(config.seat))
            && self.machines.size() <= config.machines.size()
            && (log.held(), log.end().offset) == (&self.held, self.log_bytes)
            && log.generations() == self.generations
            && log.is_unbroken()
    }
}

impl Replica {
    /// The peers that have caught up, as it has, and have said that they hold just what it does.
    pub fn level_peers(&self) -> impl Iterator<Item = Seat> {
        (self.roster.peers()).filter(|&it| self.roster.is_level_with(it))
    }

    /// What it takes to [resume](Replica::resume) this replica, unless it has something left to do. Feed it nothing
    /// afterwards.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let log = self.log.as_ref().filter(|it| it.is_unbroken())?;
        let is_idle = self.is_on_disk_alone()
            && !self.intake.is_open()
            && self.saving.waiting() == 0
            && self.stats().waiting_bytes == 0;
        let is_settled = self.is_ready()
            && self.fresh
            && self.roster.is_synced()
            && self.unsaved_bytes() == 0
            && !self.is_outrun();
        let mut level = [None; MAX_REPLICAS];
        for seat in self.level_peers() {
            level[seat.index()] = self.roster.heard(seat).map(|it| it.from.start);
        }
        (is_idle && is_settled).then(|| Bookmark {
            me: self.roster.me(),
            held: log.held().clone(),
            log_bytes: log.end().offset,
            generations: self.roster.generations(),
            machines: self.roster.machines(),
            level,
            remains: self.history.remains(),
            proposed: self.counts.proposed,
            base: self.peers.base(),
        })
    }

    /// Goes on from `bookmark`, ready and asleep. If the log is no longer what it was, this is [`Replica::open`].
    pub fn resume(
        config: Config,
        mut disk: Box<dyn Disk>,
        bookmark: &Bookmark,
    ) -> Result<Self, Stop> {
        let log = Log::open(disk.open("log")?, config.group, config.cluster)?;
        if !bookmark.fits(&log, &config) {
            return Self::begin(config, disk, log);
        }
        let (generations, machines) = (config.generations, config.machines);
        let config = Config {
            start: bookmark.me.start,
            generations: bookmark.generations,
            machines: bookmark.machines,
            is_disk_new: false,
            ..config
        };
        let mut history = History::new(config.clone(), disk);
        match bookmark.remains {
            Some(remains) => history.sleep_with(remains),
            None => _ = sleep::replay(&mut history, &log, true, &mut 0)?,
        }
        let mut replica = Self::new(config, history, Some(log));
        replica.take_up(bookmark);
        if (generations, machines) != (bookmark.generations, bookmark.machines) {
            replica.reseat(generations, machines);
        }
        Ok(replica)
    }

    fn take_up(&mut self, bookmark: &Bookmark) {
        (bookmark.held.heads()).for_each(|head| self.roster.hold(head));
        self.roster.synced(false);
        self.roster.found();
        let status = self.roster.status().clone();
        let level = |seat: Seat| Some((seat, bookmark.level[seat.index()]?));
        for (seat, start) in self.roster.peers().filter_map(level) {
            self.roster.hear(Stream { seat, start }, &status);
            // The bookmark's machines have what it had said.
            self.roster
                .place(Stream { seat, start }, Neighbours::default());
        }
        self.peers.resume(bookmark.base, |it| level(it).is_some());
        self.saving.resume(&bookmark.held, bookmark.log_bytes);
        (self.saved, self.counts.proposed) = (self.history.mark, bookmark.proposed);
        (self.is_loaded, self.ready, self.fresh) = (true, true, true);
    }
}
