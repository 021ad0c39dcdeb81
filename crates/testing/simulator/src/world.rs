//! The machines together, and the faults that can befall them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::hash::Hasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::FutureExt;
use futures_util::task::AtomicWaker;
use rand::seq::IteratorRandom;
use regraft_runtime::random::{random, rng};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

use crate::disk::Disk;
use crate::machine::Machine;
use crate::network::Passage;
use crate::process::{Process, poll_turn};
use crate::state::{self, Installed};
use crate::{Hardware, Image, MachineId};

const STEP: Duration = Duration::from_millis(1);

/// How two machines fail to reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cut {
    /// Nothing arrives until it heals, and then all does, as TCP sends it again.
    Silent,
    /// New connections are refused. Those that send anything meanwhile never work again.
    Rejecting,
    /// The same, but only for what this machine sends.
    OneWay(MachineId),
}

/// Machines and the network between them. A thread has one at a time, and while it does, all that uses
/// `regraft_runtime` on that thread draws its random numbers from the world's seed.
///
/// Nothing happens but in [`World::step`]. Faults come between two steps.
pub struct World {
    /// It has the one clock and all timers. Each process has its own tasks.
    runtime: Runtime,
    /// That of the step that is under way.
    waker: Arc<AtomicWaker>,
    machines: Vec<Rc<Machine>>,
    /// That of each machine.
    processes: Vec<Option<Rc<Process>>>,
    /// By the lesser machine and the greater.
    cuts: BTreeMap<(MachineId, MachineId), Cut>,
    folder: TempDir,
    _installed: Installed,
}

impl World {
    /// One with no machine yet, whose packets take any time up to `longest_latency`.
    pub fn new(seed: u64, longest_latency: Duration) -> Result<Self> {
        let mut runtime = Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        Ok(Self {
            runtime: runtime.enable_time().start_paused(true).build()?,
            waker: Arc::default(),
            processes: Vec::new(),
            machines: Vec::new(),
            cuts: BTreeMap::new(),
            folder: TempDir::with_prefix("regraft-world-")?,
            _installed: Installed::new(seed, longest_latency),
        })
    }

    /// A folder that all machines can read, and that no fault touches.
    pub fn shared_folder(&self) -> &Path {
        self.folder.path()
    }

    /// Adds a machine whose host name is `name`, and starts it. At each start, `program` is given the
    /// folder that is its disk. The process exits when that returns, and an error fails the run.
    pub fn add<F: Future<Output = Result<()>> + 'static>(
        &mut self,
        name: &str,
        hardware: Hardware,
        program: impl Fn(PathBuf) -> F + 'static,
    ) -> Result<MachineId> {
        let id = MachineId(self.machines.len());
        let machine = Rc::new(Machine {
            id,
            name: name.into(),
            hardware: Cell::new(hardware),
            disk: RefCell::new(Disk::new(self.folder.path().join("disks").join(name))?),
            memory: self.folder.path().join("memories").join(name),
            program: Box::new(move |folder| program(folder).boxed_local()),
            is_paused: Cell::new(false),
            has_power: Cell::new(true),
            exit: RefCell::default(),
        });
        self.machines.push(machine.clone());
        self.processes.push(None);
        state::with(|state| state.machines.push(machine));
        self.start(id);
        Ok(id)
    }

    /// The time since it began.
    pub fn elapsed(&self) -> Duration {
        state::elapsed()
    }

    /// A hash of which machine has run a task or a thread when, and of all that was [recorded](crate::record).
    pub fn trace_hash(&self) -> u64 {
        state::with(|state| state.trace.finish())
    }

    /// Lets 1 ms pass. It fails if a program has, or has panicked, even if it has caught that.
    pub fn step(&mut self) -> Result<()> {
        let outcome = catch_unwind(AssertUnwindSafe(|| self.runtime.block_on(self.run_tasks())));
        let panic = state::with(|state| {
            (state.elapsed, state.turns) = (state.elapsed + STEP, 0);
            state.network.advance(state.elapsed);
            state.panic.take()
        });
        if outcome.is_err() || panic.is_some() {
            bail!("{}", panic.unwrap_or("a panic".into()));
        }
        if self.runtime.metrics().num_alive_tasks() > 0 {
            bail!("a task belongs to no process, since `regraft_runtime` did not start it");
        }
        for id in (0..self.machines.len()).map(MachineId) {
            if let Some(exit) = self.machines[id.0].exit.take() {
                self.kill(id);
                exit.with_context(|| self.machines[id.0].name.clone())?;
            }
        }
        Ok(())
    }

    /// Runs the processes, in any order, until all wait. Tokio's clock then moves on by itself.
    async fn run_tasks(&self) {
        let mut end = pin!(sleep(STEP));
        poll_fn(|context| {
            if end.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            self.waker.take();
            let runnable = || (self.processes.iter().flatten()).filter(|it| it.is_runnable());
            while let Some(process) = runnable().choose(&mut rng()) {
                process.run();
            }
            self.waker.register(context.waker());
            Poll::Pending
        })
        .await;
    }

    /// Takes steps for `time`.
    pub fn run_for(&mut self, time: Duration) -> Result<()> {
        (0..time.as_millis()).try_for_each(|_| self.step())
    }

    /// Whether it has been started since its process last ended.
    pub fn is_running(&self, machine: MachineId) -> bool {
        self.processes[machine.0].is_some()
    }

    /// Starts the program again, unless it is running.
    pub fn start(&mut self, id: MachineId) {
        if self.is_running(id) {
            return;
        }
        let machine = self.machines[id.0].clone();
        machine.has_power.set(true);
        let process = Process::new(machine.clone(), self.waker.clone(), async move {
            let folder = machine.disk.borrow().folder();
            let mut main = (machine.program)(folder);
            let exit = poll_fn(|context| {
                ready!(poll_turn(context));
                main.as_mut().poll(context)
            });
            machine.exit.replace(Some(exit.await));
        });
        self.processes[id.0] = Some(process);
        self.wire_all(id);
    }

    /// Ends the process, as SIGKILL does. Its connections are closed, and its writes stay, synced or not.
    pub fn kill(&mut self, id: MachineId) {
        self.machines[id.0].is_paused.set(false);
        if let Some(process) = self.processes[id.0].take() {
            let _within = self.runtime.enter();
            process.kill();
        }
    }

    /// Ends the process without a word to its peers, and loses some of what has not been synced.
    pub fn cut_power(&mut self, id: MachineId) -> Result<()> {
        let remains = self.machines[id.0]
            .disk
            .borrow_mut()
            .remains(Some(random()))?;
        self.machines[id.0].has_power.set(false);
        self.wire_all(id);
        self.roll_back_disk(id, &remains)?;
        let memory = &self.machines[id.0].memory;
        if memory.exists() {
            std::fs::remove_dir_all(memory)?;
        }
        Ok(())
    }

    /// Kills the process, and makes `image` all that the disk holds, in new files, as a restore from copies does.
    pub fn replace_disk(&mut self, id: MachineId, image: &Image) -> Result<()> {
        self.kill(id);
        self.machines[id.0].disk.borrow_mut().retire()?;
        Ok(self.machines[id.0].disk.borrow_mut().restore(image)?)
    }

    /// The same, but files keep their inodes, as after a return to a snapshot.
    pub fn roll_back_disk(&mut self, id: MachineId, image: &Image) -> Result<()> {
        self.kill(id);
        Ok(self.machines[id.0].disk.borrow_mut().restore(image)?)
    }

    /// A copy of the disk as a program would read it.
    pub fn disk_image(&self, id: MachineId) -> Result<Image> {
        Ok(self.machines[id.0].disk.borrow().image()?)
    }

    /// A copy of only what has been synced.
    pub fn synced_image(&self, id: MachineId) -> Result<Image> {
        Ok(self.machines[id.0].disk.borrow_mut().remains(None)?)
    }

    /// Stops the process as SIGSTOP does, or lets it go on. Its clock runs meanwhile.
    pub fn set_paused(&mut self, id: MachineId, is_paused: bool) {
        (self.machines[id.0].is_paused).set(is_paused && self.is_running(id));
    }

    /// Changes what a machine is like.
    pub fn change_hardware(&mut self, id: MachineId, change: impl FnOnce(&mut Hardware)) {
        let mut hardware = self.machines[id.0].hardware.get();
        change(&mut hardware);
        self.machines[id.0].hardware.set(hardware);
    }

    /// Has each `round_trip` between two machines take so much longer.
    pub fn set_distance(&mut self, round_trip: Duration) {
        state::with(|state| state.network.distance_ms = round_trip.as_millis() as u64 / 2);
    }

    /// Cuts two machines off from each other, or with `None` lets them talk again.
    pub fn set_cut(&mut self, a: MachineId, b: MachineId, cut: Option<Cut>) {
        match cut {
            Some(cut) => self.cuts.insert((a.min(b), a.max(b)), cut),
            None => self.cuts.remove(&(a.min(b), a.max(b))),
        };
        self.wire(a, b);
    }

    fn wire_all(&self, id: MachineId) {
        self.machines.iter().for_each(|it| self.wire(id, it.id));
    }

    /// Gives the link between two machines the state that their power and cuts call for.
    fn wire(&self, a: MachineId, b: MachineId) {
        let cut = self.cuts.get(&(a.min(b), a.max(b)));
        let have_power = [a, b].iter().all(|it| self.machines[it.0].has_power.get());
        for (from, to) in [(a, b), (b, a)] {
            let passage = match cut {
                _ if a == b => Passage::Open,
                Some(Cut::Rejecting) => Passage::Lost,
                Some(&Cut::OneWay(mute)) if have_power && mute == from => Passage::Lost,
                None | Some(Cut::OneWay(_)) if have_power => Passage::Open,
                _ => Passage::Held,
            };
            state::with(|state| state.network.set_passage(from, to, passage));
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        (0..self.machines.len()).for_each(|id| self.kill(MachineId(id)));
    }
}
