//! Simulated machines that each run [the program](crate::program).

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use regraft_consensus::{Role, Status};
use regraft_simulator::{Hardware, Image, MachineId, World};

use crate::program::{self, Board, Node, peers};

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Cluster {
    pub world: World,
    pub machines: Vec<MachineId>,
    pub board: Rc<RefCell<Board>>,
}

impl Cluster {
    /// Machines with empty disks, the first `voters` of which are to found a cluster.
    pub fn new(seed: u64, machines: usize, voters: usize) -> Result<Self> {
        let board = Rc::new(RefCell::new(Board {
            founders: peers(0..voters),
            wanted: peers(0..voters),
            compact_after_bytes: [500, 2_000, 1 << 20][seed as usize % 3],
            nodes: vec![Default::default(); machines],
            ..Board::default()
        }));
        let mut world = World::new(seed, ms([2, 30][seed as usize % 2]))?;
        let add = |me| {
            let board = board.clone();
            world.add(&format!("n{me}"), Hardware::default(), move |folder| {
                program::run(me, folder, board.clone())
            })
        };
        let machines = (0..machines).map(add).collect::<Result<_>>()?;
        Ok(Self {
            world,
            machines,
            board,
        })
    }

    /// The same, once it works.
    pub fn running(seed: u64, machines: usize, voters: usize) -> Result<Self> {
        let mut cluster = Self::new(seed, machines, voters)?;
        cluster.settle().map(|_| cluster)
    }

    pub fn node(&self, machine: usize) -> Option<Node> {
        let node = self.board.borrow().nodes[machine].upgrade();
        node.filter(|_| self.world.is_running(self.machines[machine]))
    }

    pub fn status(&self, machine: usize) -> Status {
        self.node(machine)
            .map(|node| node.status().borrow().clone())
            .unwrap_or_default()
    }

    pub fn has_passed_gate(&self, machine: usize) -> bool {
        matches!(
            self.status(machine).role,
            Role::Leader | Role::Follower | Role::Learner | Role::Retired
        )
    }

    /// How many commands its local state has.
    pub fn length(&self, machine: usize) -> Option<usize> {
        self.node(machine)?
            .local()
            .borrow()
            .as_ref()
            .map(|view| view.state.0.len())
    }

    pub fn confirmed(&self) -> usize {
        self.board.borrow().record.confirmed
    }

    /// The one with the highest term.
    pub fn leader(&self) -> Option<usize> {
        let leaders = (0..self.machines.len()).filter(|&it| self.status(it).role == Role::Leader);
        leaders.max_by_key(|&it| self.status(it).term)
    }

    pub fn start(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines
            .into_iter()
            .for_each(|it| self.world.start(self.machines[it]));
    }

    pub fn image(&self, machine: usize) -> Image {
        self.world.disk_image(self.machines[machine]).unwrap()
    }

    pub fn restart_on(&mut self, machine: usize, image: &Image) -> Result<()> {
        self.world.replace_disk(self.machines[machine], image)?;
        self.start([machine]);
        Ok(())
    }

    /// Has every link carry 100 kB a second, or any amount.
    pub fn narrow_links(&self, are_narrow: bool) {
        (self.board.borrow().byte_micros).store(if are_narrow { 10 } else { 0 }, Relaxed);
    }

    pub fn cut_power(&mut self, machines: impl IntoIterator<Item = usize>) -> Result<()> {
        machines
            .into_iter()
            .try_for_each(|it| self.world.cut_power(self.machines[it]))
    }

    /// Returns how long it took. It fails after 30 s.
    pub fn run_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) -> Result<Duration> {
        let began = self.world.elapsed();
        while !holds(self) {
            if self.world.elapsed() - began > ms(30_000) {
                let line = |it| {
                    let Status {
                        role,
                        term,
                        leader,
                        voters,
                        learners,
                        missing,
                    } = self.status(it);
                    let [leader, voters, learners, missing] =
                        [Vec::from_iter(leader), voters, learners, missing]
                            .map(|peers| Vec::from_iter(peers.iter().map(|it| it.id.0)));
                    format!(
                        "\n{it} {role:?} in {term} with {:?}: {leader:?} leads {voters:?} {learners:?} without {missing:?}",
                        self.length(it)
                    )
                };
                bail!(
                    "stuck before {what}:{}",
                    String::from_iter((0..self.machines.len()).map(line))
                );
            }
            self.world.run_for(ms(10))?;
        }
        Ok(self.world.elapsed() - began)
    }

    /// Runs until commands that were proposed after this call have been confirmed.
    pub fn progress(&mut self) -> Result<Duration> {
        let goal = self.board.borrow().record.commands.len() + 10;
        self.run_until("commands are confirmed", |it| it.confirmed() >= goal)
    }

    /// Runs until the wanted voters are the only members, and have each applied new commands.
    pub fn settle(&mut self) -> Result<Duration> {
        let (progress, goal, wanted) = (
            self.progress()?,
            self.confirmed(),
            self.board.borrow().wanted.clone(),
        );
        let rest = self.run_until("the wanted voters agree", |cluster| {
            wanted.iter().map(|peer| peer.id.0 as usize).all(|it| {
                let Status {
                    leader,
                    voters,
                    learners,
                    ..
                } = cluster.status(it);
                leader.is_some()
                    && voters == wanted
                    && learners.is_empty()
                    && cluster.length(it) >= Some(goal)
            })
        });
        Ok(progress + rest?)
    }

    /// Has `machine` do `errand`, and runs until it has.
    pub fn ask<T: 'static>(
        &mut self,
        machine: usize,
        errand: impl AsyncFnOnce(Node) -> T + 'static,
    ) -> Result<T> {
        let outcome = Rc::new(Cell::new(None));
        let place = outcome.clone();
        self.board.borrow_mut().errand = Some((
            machine,
            Box::new(|node| Box::pin(async move { place.set(Some(errand(node).await)) })),
        ));
        self.run_until("an errand ends", |_| Rc::strong_count(&outcome) == 1)?;
        Ok(outcome.take().expect("its machine was not stopped"))
    }
}
