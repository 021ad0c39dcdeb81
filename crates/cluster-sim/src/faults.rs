//! What is done to the cluster. Anything goes, except that at most two disks are lost at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use regraft_node::{NodeName, NodeStatus};
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::{Cut, Hardware, Image, MachineId, World};

use crate::Scenario;
use crate::receipts::Receipt;
use crate::shared::{Shared, any_time};

/// The promises allow this many disks to be lost and not yet made good.
const MAX_LOST_DISKS: usize = 2;
/// The mean time between two backups, each of one node's disk.
const BACKUP_GAP: Duration = Duration::from_millis(500);

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// SIGKILL, and a start later.
    Kill,
    /// The same, but peers are not told and unsynced writes may be lost.
    PowerLoss,
    /// That, on all nodes at once.
    Blackout,
    /// SIGSTOP of a node or a client.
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
    /// No sync of a node ends.
    StalledDisk,
    /// Every sync of a node fails, until the node stops and loses power.
    FailingDisk,
    /// A node is measured to be at its ceiling.
    ShortMemory,
    /// A node's time of day jumps, either way.
    ClockJump,
    /// At the next receipt, all that it names lose power, and two of them their disks. All others may lose power too.
    Ambush,
}

impl Fault {
    /// Every kind.
    pub const ALL: [Self; 14] = [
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
    ];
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
    machines: Vec<MachineId>,
    /// When each fault that lasts is to end.
    repairs: BTreeMap<Repair, Duration>,
    backups: BTreeMap<MachineId, Vec<Image>>,
    /// The nodes whose disks were wiped or rolled back, and that have not caught up since.
    lost: BTreeSet<NodeName>,
    /// When each node's disk was last wiped or rolled back.
    losses: BTreeMap<NodeName, Duration>,
    is_lurking: bool,
}

/// True about once in each `gap`, if it is asked at each step.
fn is_time_for(gap: Duration) -> bool {
    any_time(gap).is_zero()
}

impl Nemesis {
    pub fn new(
        shared: Rc<Shared>,
        scenario: Scenario,
        nodes: BTreeMap<NodeName, MachineId>,
        clients: &[MachineId],
    ) -> Self {
        Self {
            shared,
            scenario,
            machines: nodes.values().chain(clients).copied().collect(),
            nodes,
            repairs: BTreeMap::new(),
            backups: BTreeMap::new(),
            lost: BTreeSet::new(),
            losses: BTreeMap::new(),
            is_lurking: false,
        }
    }

    /// One millisecond of faults and repairs.
    pub fn step(&mut self, world: &mut World) -> Result<()> {
        self.repair_until(world, world.elapsed())?;
        self.lost.retain(|node| !has_caught_up(&self.shared, node));
        let members = self.shared.cluster.members();
        let node = members[random_range(0..members.len())].name.clone();
        if is_time_for(BACKUP_GAP) {
            let backups = self.backups.entry(self.nodes[&node]).or_default();
            backups.push(world.disk_image(self.nodes[&node])?);
        }
        let mut receipts = self.shared.receipts.take();
        (receipts.iter()).try_for_each(|receipt| self.check(world, receipt))?;
        if let Some(receipt) = receipts.pop()
            && std::mem::take(&mut self.is_lurking)
        {
            self.ambush(world, receipt.holders)?;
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

    /// Checks the holders that have kept their disks since the group was made.
    fn check(&self, world: &World, receipt: &Receipt) -> Result<()> {
        let mut history = self.shared.history.borrow_mut();
        history.check(receipt.group, |group| {
            for node in &receipt.holders {
                if self.losses.get(node).is_none_or(|&at| at < group.founded) {
                    receipt.check(node, &world.synced_image(self.nodes[node])?)?;
                    self.shared.count("holders checked", 1);
                }
            }
            Ok(())
        })
    }

    fn ambush(&mut self, world: &mut World, mut holders: Vec<NodeName>) -> Result<()> {
        let loss = [Fault::Wipe, Fault::RollBack][random_range(0..2)];
        holders.shuffle(&mut rng());
        if random() {
            self.inflict(world, Fault::Blackout, &holders[0])?;
        }
        for (place, node) in holders.iter().enumerate() {
            self.inflict(world, Fault::PowerLoss, node)?;
            if place < MAX_LOST_DISKS {
                self.inflict(world, loss, node)?;
            }
        }
        Ok(())
    }

    fn inflict(&mut self, world: &mut World, fault: Fault, node: &NodeName) -> Result<()> {
        let others_lost = self.lost.iter().filter(|&other| other != node).count();
        if matches!(fault, Fault::Wipe | Fault::RollBack) && others_lost >= MAX_LOST_DISKS {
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
                world.change_hardware(machine, |it| it.is_disk_stalled = true);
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
                self.lost.insert(node.clone());
                self.losses.insert(node.clone(), world.elapsed());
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
                Repair::Resume(machine) => world.set_paused(machine, false),
                Repair::Link(a, b) => world.set_cut(a, b, None),
                Repair::Unstall(machine) => {
                    world.change_hardware(machine, |it| it.is_disk_stalled = false);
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

/// Whether `node` says that it holds all that it should.
fn has_caught_up(shared: &Shared, node: &NodeName) -> bool {
    let has_all = |status: &NodeStatus| {
        let groups = shared.history.borrow().kept();
        let mut own = groups.iter().filter(|group| group.replicas.contains(node));
        own.all(|group| status.group(group.id).is_some())
    };
    (shared.nodes[node].borrow().status.as_ref()).is_some_and(|it| it.is_ready() && has_all(it))
}
