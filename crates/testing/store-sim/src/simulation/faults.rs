//! What is done to the cluster. Anything goes, except that at most two disks are lost at a time.

use anyhow::Result;

use super::disk::{Failure, Image, SimDisk};
use super::network::Weather;
use super::{HOSTS, REPLICAS, World};

/// The promises allow this many disks to be lost and not yet made good.
const MAX_LOST_DISKS: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Weather,
    CutOneWay,
    Partition,
    Pause,
    ClockJump,
    Kill,
    PowerLoss,
    PowerLossInAWrite,
    PowerLossEverywhere,
    /// A power loss that lasts.
    Absence,
    FullDisk,
    FailedSync,
    Wipe,
    RollBack,
    FlipBit,
    /// Garbage or zeros over a stretch of the log.
    Scribble,
    /// One bit of every log, which loses no disk.
    FlipBitEverywhere,
    ChangeExtractors,
    /// A start without the rule libraries.
    LoseLibraries,
    /// A start at which the end of the log gives read errors.
    ReadErrors,
    /// A seat goes to a new machine, whatever the state of the old one.
    MoveSeat,
}

impl Fault {
    pub const ALL: [Self; 18] = [
        Self::Weather,
        Self::CutOneWay,
        Self::Partition,
        Self::Pause,
        Self::ClockJump,
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLossInAWrite,
        Self::PowerLossEverywhere,
        Self::Absence,
        Self::FullDisk,
        Self::FailedSync,
        Self::Wipe,
        Self::RollBack,
        Self::FlipBit,
        Self::Scribble,
        Self::FlipBitEverywhere,
        Self::ChangeExtractors,
    ];
    /// Those that hide data and leave it whole. Every seed from [`Self::FIRST_HIDING_SEED`] on has them.
    pub const HIDING: [Self; 2] = [Self::LoseLibraries, Self::ReadErrors];
    pub const FIRST_HIDING_SEED: u64 = 400;
    /// Seats move in every even seed from this one on.
    pub const FIRST_MOVING_SEED: u64 = 600;
}

impl World {
    /// One millisecond of bad luck and of repairs.
    pub(super) fn misbehave(&mut self) -> Result<()> {
        if self.random.u64(..self.climate.fault_gap_ms) == 0
            && let Some(&fault) = self.random.choice(&self.climate.faults)
        {
            let seat = self.random.usize(..REPLICAS);
            self.inflict(fault, seat);
        }
        if self.random.u64(..2 * self.climate.repair_ms) == 0 && !self.network.cuts.is_empty() {
            self.trace(format_args!("the network heals"));
            self.network.cuts.clear();
        }
        if self.machines.iter().filter(|machine| machine.lost).count() >= MAX_LOST_DISKS {
            self.clients.two_lost_ms = Some(self.now_ms);
        }
        for seat in 0..REPLICAS {
            let machine = &mut self.machines[seat];
            if machine.process.is_none() {
                self.clients.down_ms[seat] = self.now_ms;
            }
            if self.random.u64(..500) == 0 {
                machine.backups.push(machine.disk.image());
            }
            if machine.process.is_none()
                && machine.away_until_ms <= self.now_ms
                && self.random.u64(..self.climate.repair_ms) == 0
            {
                if self.random.bool() {
                    machine.disk.arm(None);
                }
                self.start(seat)?;
            }
        }
        Ok(())
    }

    /// Strikes at the worst moment: at the replicas that have just acknowledged something.
    pub(super) fn ambush(&mut self, mut holders: Vec<usize>) {
        if self.healed {
            return;
        }
        // Either two are wiped, or they look intact while the last holder stays away.
        let (loss, rest) = match self.random.u8(..100).checked_div(self.climate.ambushes) {
            Some(0) => (Fault::Wipe, Fault::PowerLoss),
            Some(1) => (Fault::RollBack, Fault::Absence),
            _ => return,
        };
        self.random.shuffle(&mut holders);
        for (place, seat) in holders.into_iter().enumerate() {
            self.inflict(if place < MAX_LOST_DISKS { loss } else { rest }, seat);
        }
    }

    fn inflict(&mut self, fault: Fault, seat: usize) {
        let others_lost = (0..REPLICAS).filter(|&other| other != seat && self.machines[other].lost);
        let loses_disk = matches!(
            fault,
            Fault::Wipe
                | Fault::RollBack
                | Fault::FlipBit
                | Fault::Scribble
                | Fault::LoseLibraries
                | Fault::ReadErrors
                | Fault::MoveSeat
        );
        if (loses_disk && (others_lost.count() >= MAX_LOST_DISKS || self.control.is_split()))
            || (fault == Fault::MoveSeat && !self.control.may_move())
        {
            return;
        }
        self.trace(format_args!("{fault:?} at replica {seat}"));
        self.tally.faults += 1;
        self.tally.lost_disks += u64::from(loses_disk);
        let later = self
            .all_machines()
            .map(|it| it.host)
            .filter(|&it| it >= HOSTS);
        let hosts = Vec::from_iter((0..HOSTS).chain(later));
        let (machine, random) = (&mut self.machines[seat], &mut self.random);
        machine.lost |= loses_disk;
        match fault {
            Fault::Weather => {
                self.network.weather = Weather {
                    loss: random.u8(..25),
                    repeats: random.u8(..15),
                    stragglers: random.u8(..15),
                    delay_ms: random.u64(..30),
                };
            }
            Fault::CutOneWay => {
                let (inward, host) = (random.bool(), machine.host);
                let others = hosts.into_iter().filter(|_| random.u8(..4) > 0);
                self.network
                    .cuts
                    .extend(others.map(|other| if inward { (other, host) } else { (host, other) }));
            }
            Fault::Partition => {
                let (left, right): (Vec<_>, Vec<_>) =
                    hosts.into_iter().partition(|_| random.bool());
                let pairs = itertools::iproduct!(left, right);
                self.network.cuts = pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect();
            }
            Fault::MoveSeat => self.move_seat(seat),
            Fault::Pause => machine.busy_until_ms = self.now_ms + random.u64(..1_000),
            Fault::ClockJump => machine.clock_offset_ms = random.u64(..100_000),
            Fault::Kill => machine.kill(),
            Fault::PowerLoss => machine.lose_power(random),
            Fault::Absence => {
                machine.lose_power(random);
                machine.away_until_ms = self.now_ms + random.u64(..1_500);
            }
            Fault::PowerLossInAWrite => machine.disk.arm(Some((Failure::Power, random.u32(..8)))),
            Fault::PowerLossEverywhere => self
                .machines
                .iter_mut()
                .for_each(|each| each.lose_power(random)),
            Fault::FullDisk => machine.disk.arm(Some((Failure::Full, random.u32(..8)))),
            Fault::FailedSync => machine.disk.arm(Some((Failure::Sync, random.u32(..8)))),
            Fault::Wipe | Fault::RollBack => {
                let backup = random
                    .choice(&machine.backups)
                    .filter(|_| fault == Fault::RollBack);
                machine.disk = SimDisk::with_image(backup.map_or_else(Image::new, Image::clone));
                // What its node had heard of the other seats goes back too.
                machine.generations.0 =
                    std::array::from_fn(|it| machine.generations.0[it] * u32::from(it == seat));
                machine.kill();
            }
            Fault::FlipBit => {
                machine.rotten = true;
                machine.disk.flip_a_bit(random);
            }
            Fault::Scribble => {
                machine.rotten = true;
                machine.disk.edit("log", |log| {
                    let (first, mask) = (random.usize(..=log.len()), random.u8(..2) * 255);
                    let stretch = log[first..].iter_mut().take(1 << random.u8(1..12));
                    stretch.for_each(|byte| *byte = random.u8(..) & mask);
                });
            }
            // A second flip could strike the same frame, so each log has one at a time.
            Fault::FlipBitEverywhere => {
                for machine in self.machines.iter_mut().filter(|at| !at.flipped) {
                    machine.flipped = true;
                    machine.disk.edit("log", |log| {
                        if let Some(byte) = random.choice(log) {
                            *byte ^= 1 << random.u8(..8);
                        }
                    });
                }
            }
            Fault::LoseLibraries => {
                machine.kill();
                machine.disk.lose_libraries();
            }
            Fault::ReadErrors => {
                machine.kill();
                let length = machine.disk.image().get("log").map_or(0, Vec::len);
                machine.disk.blind(Some(random.usize(..=length)));
            }
            Fault::ChangeExtractors => {
                let leaders = [seat, random.usize(..REPLICAS)];
                for (seat, machine) in self.machines.iter_mut().enumerate() {
                    machine.extracts = leaders.contains(&seat);
                }
            }
        }
    }

    /// Ends all faults. A process with a damaged disk starts again, as it would on finding out.
    pub(super) fn heal(&mut self) -> Result<()> {
        self.trace(format_args!("all faults end"));
        self.healed = true;
        self.network.cuts.clear();
        self.network.weather = Weather::default();
        for seat in 0..REPLICAS {
            let machine = &mut self.machines[seat];
            machine.disk.arm(None);
            machine.extracts = seat == 0;
            // A failure that has struck but not yet come out would stop the process later.
            let doomed = machine
                .process
                .as_mut()
                .is_some_and(|at| at.replica.sync().is_err());
            machine.disk.take_failed();
            machine.disk.blind(None);
            if machine.process.is_none() || machine.rotten || machine.flipped || doomed {
                machine.kill();
                self.start(seat)?;
            }
        }
        Ok(())
    }
}
