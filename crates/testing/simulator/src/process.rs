//! One run of a machine's program, from its start to its kill.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::FutureExt;
use futures_util::task::AtomicWaker;
use regraft_runtime::random::random_range;
use tokio::task::LocalSet;

use crate::machine::Machine;
use crate::state;
use crate::threads::Threads;

/// One turn in so many goes to the back of the queue, so that seeds differ in the order of tasks too.
const REORDERING: u32 = 8;
/// Time passes only while all wait. So many turns in one step show that some task never does.
const MAX_TURNS_A_STEP: u64 = 2_000_000;

thread_local! {
    static CURRENT: RefCell<Option<Rc<Process>>> = const { RefCell::new(None) };
}

pub(crate) struct Process {
    pub machine: Rc<Machine>,
    pub threads: Threads,
    tasks: RefCell<LocalSet>,
    alarm: Arc<Alarm>,
}

/// Tells the world that a process has a task to run, so that an idle one costs nothing.
struct Alarm {
    has_rung: AtomicBool,
    world: Arc<AtomicWaker>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Relaxed);
        self.world.wake();
    }
}

impl Process {
    /// One whose first task is `main`.
    pub fn new(
        machine: Rc<Machine>,
        world: Arc<AtomicWaker>,
        main: impl Future<Output = ()> + 'static,
    ) -> Rc<Self> {
        let (tasks, has_rung) = (LocalSet::new(), true.into());
        tasks.spawn_local(main);
        Rc::new(Self {
            machine,
            threads: Threads::default(),
            tasks: tasks.into(),
            alarm: Arc::new(Alarm { has_rung, world }),
        })
    }

    /// The one whose code is running, if any is.
    pub fn try_current() -> Option<Rc<Self>> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn current() -> Rc<Self> {
        Self::try_current().expect("only a machine's program may ask this")
    }

    pub fn is_runnable(&self) -> bool {
        self.alarm.has_rung.load(Relaxed) && !self.machine.is_paused.get()
    }

    /// Runs some of the tasks that have been woken.
    pub fn run(self: &Rc<Self>) {
        self.alarm.has_rung.store(false, Relaxed);
        let waker = Waker::from(self.alarm.clone());
        CURRENT.set(Some(self.clone()));
        let _ = (self.tasks.borrow_mut()).poll_unpin(&mut Context::from_waker(&waker));
        CURRENT.set(None);
    }

    /// Frees all that its threads and tasks hold.
    pub fn kill(self: Rc<Self>) {
        CURRENT.set(Some(self.clone()));
        let tasks = self.tasks.take();
        let within = tasks.enter();
        self.threads.kill();
        drop(tasks);
        // Those that were started as its tasks were dropped.
        self.threads.kill();
        drop(within);
        CURRENT.set(None);
    }
}

/// Whether the task that is being polled may go on now.
pub(crate) fn poll_turn(context: &mut Context<'_>) -> Poll<()> {
    if random_range(0..REORDERING) == 0 {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    let Machine { id, name, .. } = &*Process::current().machine;
    state::record(id);
    let turns = state::with(|state| {
        state.turns += 1;
        state.turns
    });
    assert!(turns < MAX_TURNS_A_STEP, "a task of {name} never waits");
    Poll::Ready(())
}

/// The name of the machine whose code is running, if any is.
pub fn machine_name() -> Option<String> {
    Some(Process::try_current()?.machine.name.clone())
}
