//! What is done to the cluster. Anything goes that the [promises cover](crate::losses).

mod spot;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use regraft_node::NodeName;
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::{Cut, Hardware, Image, MachineId, World};

use crate::losses::Losses;
use crate::shared::{Fate, Shared, any_time};
use crate::{Scenario, node};

/// The mean time between two backups, each of one node's disk.
const BACKUP_GAP: Duration = Duration::from_millis(500);

/// No core is slower once faults have ended. A worker that shows no gain loses its tile after some seconds, and
/// the next begins anew, so a slower one might never gain in the last job.
pub(crate) const CALM_TRIES_PER_MS: u64 = 3;

/// The longest that a slow disk takes.
const SLOW_SYNC: Duration = Duration::from_secs(4);
/// A starved machine runs for the first of these in each span of the second.
const STARVED_MS: (u128, u128) = (10, 500);

const LEAST_OUTAGE: Duration = Duration::from_secs(12);

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// SIGKILL, and a start later.
    Kill,
    /// The same, but peers are not told and unsynced writes may be lost.
    PowerLoss,
    /// That, on all nodes at once.
    Blackout,
    /// SIGSTOP of a node or a client, which may get a moment now and then.
    Pause,
    /// All machines fall into two sides.
    Partition,
    /// One node is cut off from all.
    Isolation,
    /// Some of one node's links fail, each in its own way.
    BadLinks,
    /// A node starts again with an empty disk.
    Wipe,
    /// A node starts again from a backup.
    RollBack,
    /// No sync of a node ends, or each takes seconds.
    StalledDisk,
    /// Every sync of a node fails, until the node stops and loses power.
    FailingDisk,
    /// A node is measured to be at its ceiling.
    ShortMemory,
    /// A node's time of day jumps, either way.
    ClockJump,
    /// At the next receipt, all that it names lose power, and two of them their disks. All others may lose power too.
    Ambush,
    /// Commands of deposed owners reach control.
    LateCommands,
    /// A machine that no file lists joins.
    Join,
    /// A node is drained and removed.
    Drain,
    /// A machine is gone for good.
    Destroy,
    /// So are all of one zone.
    ZoneLoss,
    /// Three holders of one group lose power, or are cut off together, until it has a successor.
    Outage,
    /// Two holders of one group are cut off, and then at once the other three.
    Seesaw,
    /// A rented worker is taken away, with or without notice.
    Reclaim,
    /// So are all at once.
    Exodus,
    /// The same, in the last seconds of a job.
    LastExodus,
}

impl Fault {
    /// Every kind that mixes with all others.
    pub const ALL: [Self; 18] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Blackout,
        Self::Pause,
        Self::Partition,
        Self::Isolation,
        Self::BadLinks,
        Self::Wipe,
        Self::RollBack,
        Self::StalledDisk,
        Self::FailingDisk,
        Self::ShortMemory,
        Self::ClockJump,
        Self::Ambush,
        Self::LateCommands,
        Self::Join,
        Self::Drain,
        Self::Destroy,
    ];

    /// The kinds that need [rented workers](Scenario::rented_workers).
    pub const OF_RENTING: [Self; 3] = [Self::Reclaim, Self::Exodus, Self::LastExodus];

    /// Whether every node's process goes on, and no other starts.
    pub(crate) fn keeps_processes(self) -> bool {
        use Fault::*;
        matches!(
            self,
            Pause | Partition | Isolation | BadLinks | StalledDisk | ShortMemory | ClockJump
        )
    }
}

/// The end of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Repair {
    Start(MachineId),
    Resume(MachineId),
    /// Of the lesser machine and the greater.
    Link(MachineId, MachineId),
    Unstall(MachineId),
    MendDisk(MachineId),
    FreeMemory(MachineId),
}

pub(crate) struct Nemesis {
    shared: Rc<Shared>,
    scenario: Scenario,
    pub nodes: BTreeMap<NodeName, MachineId>,
    /// The nodes' and the clients'.
    pub machines: Vec<MachineId>,
    /// When each fault that lasts is to end.
    repairs: BTreeMap<Repair, Duration>,
    backups: BTreeMap<MachineId, Vec<Image>>,
    /// The paused machines that run now and then.
    starved: BTreeSet<MachineId>,
    losses: Losses,
    is_lurking: bool,
    /// When the second partition of a [`Fault::Seesaw`] begins, and whom it cuts off.
    turn: Option<(Duration, Vec<MachineId>)>,
    market: spot::Market,
}

/// True about once in each `gap`, if it is asked at each step.
fn is_time_for(gap: Duration) -> bool {
    any_time(gap).is_zero()
}

impl Nemesis {
    pub fn new(shared: Rc<Shared>, scenario: Scenario) -> Self {
        Self {
            losses: Losses::new(shared.clone()),
            shared,
            scenario,
            machines: Vec::new(),
            nodes: BTreeMap::new(),
            repairs: BTreeMap::new(),
            backups: BTreeMap::new(),
            starved: BTreeSet::new(),
            is_lurking: false,
            turn: None,
            market: spot::Market::default(),
        }
    }

    /// Starts the machine of `node`.
    pub fn add_node(&mut self, world: &mut World, node: &NodeName) -> Result<()> {
        let hardware = Hardware {
            cores: random_range(1..=4),
            tries_per_ms: random_range(1..=4),
            longest_sync: self.scenario.longest_sync,
            ..Hardware::default()
        };
        self.shared.nodes[node].borrow_mut().fate = Fate::Member;
        let (shared, name) = (self.shared.clone(), node.clone());
        let program = move |disk| node::run(shared.clone(), name.clone(), disk);
        let machine = world.add(node.as_str(), hardware, program)?;
        self.nodes.insert(node.clone(), machine);
        self.machines.push(machine);
        Ok(())
    }

    fn with_fate(&self, fate: Fate) -> Vec<NodeName> {
        let nodes = self
            .shared
            .nodes
            .iter()
            .filter(|(_, it)| it.borrow().fate == fate);
        nodes.map(|(node, _)| node.clone()).collect()
    }

    /// Ends the machines of the nodes that are gone, for good.
    pub fn switch_off_the_gone(&mut self, world: &mut World) -> Result<()> {
        for node in self.with_fate(Fate::Gone) {
            if let Some(machine) = self.nodes.remove(&node) {
                self.repairs.retain(|it, _| {
                    ![Repair::Start(machine), Repair::MendDisk(machine)].contains(it)
                });
                world.cut_power(machine)?;
                self.shared.nodes[&node].borrow_mut().status = None;
            }
        }
        Ok(())
    }

    /// Changes which machines are in the cluster.
    fn change_members(&mut self, world: &mut World, fault: Fault, node: &NodeName) -> Result<()> {
        let view = |node: &NodeName| self.shared.nodes[node].borrow_mut();
        match fault {
            Fault::Join => {
                let mut spare = self.with_fate(Fate::Spare);
                spare.retain(|it| view(it).member.store);
                return spare.first().map_or(Ok(()), |it| self.add_node(world, it));
            }
            Fault::Drain => {
                view(node).fate = Fate::Leaving;
                self.shared.wait(node.as_str(), "its removal");
            }
            _ => {
                let zone = view(node).member.zone.clone();
                for other in self.nodes.keys() {
                    if other == node || fault == Fault::ZoneLoss && view(other).member.zone == zone
                    {
                        view(other).fate = Fate::Gone;
                        self.losses.note(other);
                    }
                }
            }
        }
        self.switch_off_the_gone(world)
    }

    /// One millisecond of faults and repairs.
    pub fn step(&mut self, world: &mut World) -> Result<()> {
        self.repair_until(world, world.elapsed())?;
        let is_paused = world.elapsed().as_millis() % STARVED_MS.1 >= STARVED_MS.0;
        (self.starved.iter()).for_each(|&it| world.set_paused(it, is_paused));
        self.switch_off_the_gone(world)?;
        self.trade(world)?;
        if let Some((now, away)) = self.turn.take_if(|it| it.0 <= world.elapsed()) {
            self.cut_off(world, &away, now + any_time(2 * LEAST_OUTAGE));
        }
        let node = self
            .nodes
            .keys()
            .choose(&mut rng())
            .context("all are gone")?
            .clone();
        if is_time_for(BACKUP_GAP) {
            let backups = self.backups.entry(self.nodes[&node]).or_default();
            backups.push(world.disk_image(self.nodes[&node])?);
        }
        let mut holders = self.shared.holders.take();
        // One may have gone for good since it answered.
        holders.retain(|it| self.nodes.contains_key(it));
        if !holders.is_empty() && std::mem::take(&mut self.is_lurking) {
            self.ambush(world, holders)?;
        }
        if is_time_for(self.scenario.fault_gap)
            && let Some(&fault) = self.scenario.faults.choose(&mut rng())
        {
            self.inflict(world, fault, &node)?;
        }
        Ok(())
    }

    /// Ends all faults.
    pub fn relent(&mut self, world: &mut World) -> Result<()> {
        tracing::info!("all faults end");
        self.shared.is_calm.set(true);
        for &machine in self.nodes.values() {
            world.change_hardware(machine, |it| {
                it.tries_per_ms = it.tries_per_ms.max(CALM_TRIES_PER_MS)
            });
        }
        self.repair_until(world, Duration::MAX)
    }

    /// Whether `machine` runs, and hears from no other.
    pub fn isolates(&self, world: &World, machine: MachineId) -> bool {
        let is_cut = |&other: &MachineId| {
            let link = Repair::Link(machine.min(other), machine.max(other));
            other == machine || self.repairs.contains_key(&link)
        };
        world.is_running(machine)
            && !self.repairs.contains_key(&Repair::Resume(machine))
            && self.machines.iter().all(is_cut)
    }

    fn outage(&mut self, world: &mut World) -> Result<()> {
        let groups = self.shared.history.borrow().kept();
        let Some(group) = groups.choose(&mut rng()) else {
            return Ok(());
        };
        self.scenario.faults.retain(|&it| it != Fault::Outage);
        let end = world.elapsed() + LEAST_OUTAGE + any_time(LEAST_OUTAGE);
        let holders = group.replicas.sample(&mut rng(), 3);
        let away = Vec::from_iter(holders.filter_map(|it| self.nodes.get(it).copied()));
        if random() {
            self.repairs
                .extend(away.iter().map(|&it| (Repair::Start(it), end)));
            return away.into_iter().try_for_each(|it| world.cut_power(it));
        }
        self.cut_off(world, &away, end);
        Ok(())
    }

    /// Clients reach both sides, so an old majority goes on confirming saves.
    fn cut_off(&mut self, world: &mut World, away: &[MachineId], end: Duration) {
        for &a in away {
            for &b in self.nodes.values().filter(|it| !away.contains(it)) {
                world.set_cut(a, b, Some(Cut::Silent));
                self.repairs.insert(Repair::Link(a.min(b), a.max(b)), end);
            }
        }
    }

    fn seesaw(&mut self, world: &mut World) {
        let history = self.shared.history.borrow();
        let running = history.jobs.values().flat_map(|it| &it.decided);
        let regions = running
            .filter(|it| it.ending.is_none())
            .flat_map(|it| &it.regions);
        let Some(group) = regions
            .filter_map(|it| history.groups.get(it))
            .choose(&mut rng())
        else {
            return;
        };
        let holders = group.spec.replicas.iter();
        let mut first = Vec::from_iter(holders.filter_map(|it| self.nodes.get(it).copied()));
        drop(history);
        self.scenario.faults.retain(|&it| it != Fault::Seesaw);
        self.shared.count("pairs of partitions in turn", 1);
        first.shuffle(&mut rng());
        let second = first.split_off(first.len().min(2));
        let turn = world.elapsed() + any_time(LEAST_OUTAGE / 2);
        self.cut_off(world, &first, turn);
        self.turn = Some((turn, second));
    }

    fn ambush(&mut self, world: &mut World, mut holders: Vec<NodeName>) -> Result<()> {
        let loss = [Fault::Wipe, Fault::RollBack][random_range(0..2)];
        holders.shuffle(&mut rng());
        if random() {
            self.inflict(world, Fault::Blackout, &holders[0])?;
        }
        for (place, node) in holders.iter().enumerate() {
            self.inflict(world, Fault::PowerLoss, node)?;
            if place < 2 {
                self.inflict(world, loss, node)?;
            }
        }
        Ok(())
    }

    fn inflict(&mut self, world: &mut World, fault: Fault, node: &NodeName) -> Result<()> {
        if !self.losses.allow(fault, node) {
            return Ok(());
        }
        let end = world.elapsed() + any_time(self.scenario.longest_fault);
        tracing::info!(?fault, %node, ?end);
        self.shared.count(&format!("faults: {fault:?}"), 1);
        let (machine, machines) = (self.nodes[node], self.machines.clone());
        let repair = match fault {
            Fault::Kill | Fault::PowerLoss | Fault::Wipe | Fault::RollBack => {
                self.take_down(world, fault, node)?;
                Repair::Start(machine)
            }
            Fault::Blackout => {
                let mut nodes = self.nodes.clone().into_keys();
                return nodes.try_for_each(|node| self.inflict(world, Fault::PowerLoss, &node));
            }
            Fault::Pause => {
                let machine = machines[random_range(0..machines.len())];
                tracing::info!(?machine, "paused");
                world.set_paused(machine, true);
                self.starved.extend(random::<bool>().then_some(machine));
                Repair::Resume(machine)
            }
            Fault::Partition | Fault::Isolation | Fault::BadLinks => {
                for (a, b, cut) in cuts(fault, machine, &machines) {
                    tracing::debug!(?a, ?b, ?cut);
                    world.set_cut(a, b, Some(cut));
                    self.repairs.insert(Repair::Link(a.min(b), a.max(b)), end);
                }
                return Ok(());
            }
            Fault::StalledDisk => {
                world.change_hardware(machine, |it| match random() {
                    true => it.is_disk_stalled = true,
                    false => it.longest_sync = SLOW_SYNC,
                });
                Repair::Unstall(machine)
            }
            Fault::FailingDisk => {
                self.shared.nodes[node].borrow_mut().may_stop = true;
                world.change_hardware(machine, |it| it.is_disk_failing = true);
                Repair::MendDisk(machine)
            }
            Fault::ShortMemory => {
                world.change_hardware(machine, |it| {
                    it.resident_bytes = it.limit_bytes / 100 * random_range(80..=100);
                });
                Repair::FreeMemory(machine)
            }
            Fault::ClockJump => {
                let lead = any_time(Duration::from_secs(3_600));
                world.change_hardware(machine, |it| it.clock_lead = lead);
                return Ok(());
            }
            Fault::Join | Fault::Drain | Fault::Destroy | Fault::ZoneLoss => {
                return self.change_members(world, fault, node);
            }
            Fault::LateCommands => {
                self.shared.has_late_commands.set(true);
                return Ok(());
            }
            Fault::Outage => return self.outage(world),
            Fault::Seesaw => {
                self.seesaw(world);
                return Ok(());
            }
            Fault::Reclaim | Fault::Exodus | Fault::LastExodus => {
                return self.reclaim(world, fault);
            }
            Fault::Ambush => {
                self.is_lurking = true;
                return Ok(());
            }
        };
        self.repairs.insert(repair, end);
        Ok(())
    }

    fn take_down(&mut self, world: &mut World, fault: Fault, node: &NodeName) -> Result<()> {
        let machine = self.nodes[node];
        self.shared.nodes[node].borrow_mut().status = None;
        match fault {
            Fault::Kill => world.kill(machine),
            Fault::Wipe | Fault::RollBack => {
                let backups = self
                    .backups
                    .get(&machine)
                    .filter(|_| fault == Fault::RollBack);
                let backup = backups.and_then(|all| all.choose(&mut rng()));
                match backup {
                    Some(snapshot) if random() => world.roll_back_disk(machine, snapshot)?,
                    copy => world.replace_disk(machine, copy.unwrap_or(&Image::default()))?,
                }
                self.losses.note(node);
            }
            _ => world.cut_power(machine)?,
        }
        Ok(())
    }

    fn repair_until(&mut self, world: &mut World, now: Duration) -> Result<()> {
        for (repair, _) in Vec::from_iter(self.repairs.extract_if(.., |_, end| *end <= now)) {
            tracing::debug!(?repair);
            match repair {
                Repair::Start(machine) => world.start(machine),
                Repair::Resume(machine) => {
                    self.starved.remove(&machine);
                    world.set_paused(machine, false);
                }
                Repair::Link(a, b) => world.set_cut(a, b, None),
                Repair::Unstall(machine) => {
                    let usual = self.scenario.longest_sync;
                    world.change_hardware(machine, |it| {
                        (it.is_disk_stalled, it.longest_sync) = (false, usual)
                    });
                }
                Repair::MendDisk(machine) => {
                    world.change_hardware(machine, |it| it.is_disk_failing = false);
                    for (node, _) in self.nodes.clone().iter().filter(|it| *it.1 == machine) {
                        self.take_down(world, Fault::PowerLoss, node)?;
                        self.shared.nodes[node].borrow_mut().may_stop = false;
                    }
                    world.start(machine);
                }
                Repair::FreeMemory(machine) => world.change_hardware(machine, |it| {
                    it.resident_bytes = Hardware::default().resident_bytes;
                }),
            }
        }
        Ok(())
    }
}

/// The links that a `fault` of the network cuts, around `victim`.
fn cuts(fault: Fault, victim: MachineId, all: &[MachineId]) -> Vec<(MachineId, MachineId, Cut)> {
    let is_inside = |&it: &MachineId| it == victim || (fault == Fault::Partition && random());
    let (inside, outside): (Vec<_>, Vec<_>) = all.iter().copied().partition(is_inside);
    let usual = [Cut::Silent, Cut::Silent, Cut::Rejecting][random_range(0..3)];
    let pairs = (inside.iter()).flat_map(|&a| outside.iter().map(move |&b| (a, b)));
    let cut = |(a, b)| {
        let kinds = [Cut::Silent, Cut::Rejecting, Cut::OneWay(a), Cut::OneWay(b)];
        match fault {
            Fault::BadLinks => Some((a, b, *kinds.get(random_range(0..2 * kinds.len()))?)),
            _ => Some((a, b, usual)),
        }
    };
    pairs.filter_map(cut).collect()
}
