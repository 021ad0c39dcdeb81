//! Control's part: seats move, and each node and client hears of that in its own time.
//!
//! A former holder runs on until it hears, and may come back with any disk and its old assignment.

use anyhow::Result;
use regraft_store::{Generations, Machines, Seat};

use super::disk::SimDisk;
use super::machine::Machine;
use super::network::Host;
use super::{HOSTS, REPLICAS, World};

/// The machine that holds `seat` by these `generations`.
pub fn holder(seat: usize, generations: &Generations) -> Host {
    seat + HOSTS * generations.0[seat] as usize
}

#[derive(Default)]
pub struct Control {
    pub generations: Generations,
    /// How long its news takes, on average. With `None` no seat moves, and every start knows that.
    pub lag_ms: Option<u64>,
    pub former: Vec<Machine>,
    split: Option<Split>,
    /// The seats that have been caught up at some time.
    has_been_whole: [bool; REPLICAS],
}

/// The worst course of a move. One peer hears nothing of it while the new holder catches up from the
/// other three. Then it, the former holder and one of those three are cut off from the rest.
/// No other disk is lost meanwhile, since that would excuse a missing copy.
#[derive(Clone, Copy)]
struct Split {
    seat: usize,
    former: Host,
    unaware: usize,
    /// When the second part ends, once it has begun.
    end_ms: Option<u64>,
}

impl Control {
    pub fn is_split(&self) -> bool {
        self.split.is_some()
    }

    /// A seat that has never been whole is not among the lost disks, but would be a third new one.
    pub fn may_move(&self) -> bool {
        !self.has_been_whole.contains(&false)
    }
}

impl World {
    pub(super) fn move_seat(&mut self, seat: usize) {
        let generations = self.control.generations.with_moved(Seat(seat as u8));
        let successor = Machine {
            host: holder(seat, &generations),
            generations,
            lost: true,
            ..Machine::default()
        };
        let former = std::mem::replace(&mut self.machines[seat], successor);
        self.control.generations = generations;
        if self.random.u8(..3) == 0 {
            let (former, unaware) = (
                former.host,
                (seat + self.random.usize(1..REPLICAS)) % REPLICAS,
            );
            self.control.split = Some(Split {
                seat,
                former,
                unaware,
                end_ms: None,
            });
        }
        self.control.former.push(former);
        self.clients.down_ms[seat] = self.now_ms;
        self.tally.moves += 1;
    }

    /// Returns the seat that is to hear nothing from control, if any.
    fn advance_split(&mut self) -> Option<usize> {
        let split = self.control.split.as_mut()?;
        let Split {
            seat,
            former,
            unaware,
            ..
        } = *split;
        let hosts = self.machines.each_ref().map(|it| it.host);
        self.network.cuts.insert((hosts[seat], hosts[unaware]));
        // The new holder may need that peer too, so the wait has an end.
        if !self.machines[seat].lost || self.random.u16(..500) == 0 {
            split.end_ms.get_or_insert(self.now_ms + 300);
        }
        let end_ms = split.end_ms;
        if self.healed || end_ms.is_some_and(|end| end <= self.now_ms) {
            self.control.split = None;
            self.network.cuts.clear();
        } else if end_ms.is_some() {
            let third = (0..REPLICAS).find(|it| ![seat, unaware].contains(it))?;
            let side = [former, hosts[unaware], hosts[third]];
            let rest = hosts.into_iter().filter(|it| !side.contains(it));
            self.network.cuts.extend(itertools::iproduct!(side, rest));
        }
        Some(unaware)
    }

    /// One millisecond of news from control, and of the former holders' fates.
    pub(super) fn run_control(&mut self) -> Result<()> {
        let Some(lag_ms) = self.control.lag_ms else {
            return Ok(());
        };
        let (current, lag_ms) = (
            self.control.generations,
            if self.healed { 20 } else { lag_ms },
        );
        let unaware = self.advance_split();
        for (seat, machine) in self.machines.iter_mut().enumerate() {
            let Some(replica) = machine.process.as_mut().map(|it| &mut it.replica) else {
                continue;
            };
            self.control.has_been_whole[seat] |= replica.is_ready() && !replica.is_stale();
            if (machine.generations != current || machine.awaits_control)
                && unaware != Some(seat)
                && self.random.u64(..lag_ms) == 0
            {
                (machine.generations, machine.awaits_control) = (current, false);
                replica.reseat(current, Machines::apart(REPLICAS));
                replica.confirm_seats();
            }
        }
        for known in &mut self.clients.generations {
            if self.random.u64(..lag_ms) == 0 {
                *known = current;
            }
        }
        if self.healed {
            self.control.former.clear();
        } else if self.random.usize(..1_000) < self.control.former.len() {
            let mut machine =
                (self.control.former).swap_remove(self.random.usize(..self.control.former.len()));
            let backup = self
                .random
                .choice(&machine.backups)
                .filter(|_| self.random.bool());
            machine.disk = SimDisk::with_image(backup.cloned().unwrap_or(machine.disk.image()));
            machine.kill();
            machine.start(self.config(machine.host % HOSTS), &mut self.random)?;
            self.control.former.push(machine);
        }
        Ok(())
    }
}
