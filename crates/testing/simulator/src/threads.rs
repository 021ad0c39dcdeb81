//! A process's threads, as coroutines.
//!
//! Each has a stack of its own, and a task that resumes it. When the thread waits, its stack is set aside
//! and the task is pending. So threads are scheduled, paused and replayed just as tasks are.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, Yielder};
use regraft_runtime::random::random_range;
use regraft_runtime::simulator::Killed;
use tokio::time::sleep;

/// As much as a real thread has.
const STACK_BYTES: usize = 2 << 20;
/// A thread starts after any time up to this, which also stands for the time that short work takes.
const LONGEST_START_MS: u64 = 2;
/// How often threads are resumed out of turn, before they are taken to wait for each other.
const MAX_ROUNDS: usize = 1_000;

thread_local! {
    static RUNNING: RefCell<Option<Rc<Thread>>> = const { RefCell::new(None) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, PartialEq)]
enum Wait {
    Event,
    Lock,
    Disk,
}

pub(crate) struct Thread {
    pub id: i32,
    pub cpu_time: Cell<Duration>,
    /// `None` while it runs, and once it has ended.
    coroutine: RefCell<Option<Coroutine<(), (), ()>>>,
    /// Points into its stack, from its first resumption on.
    yielder: Cell<*const Yielder<(), ()>>,
    /// That of its task.
    waker: RefCell<Waker>,
    wait: Cell<Wait>,
    /// Ends its wait for the disk.
    is_hurried: Cell<bool>,
    /// Whether it has yet to unwind for a kill.
    is_doomed: Cell<bool>,
}

impl Thread {
    /// `None` within a task.
    pub fn running() -> Option<Rc<Self>> {
        RUNNING.with_borrow(Clone::clone)
    }

    /// Must be called by the thread itself.
    fn suspend(&self, wait: Wait) {
        self.wait.set(wait);
        // SAFETY: the thread is running, so the frame at the root of its stack, which has the yielder, lives.
        unsafe { &*self.yielder.get() }.suspend(());
    }
}

#[derive(Default)]
pub(crate) struct Threads {
    alive: RefCell<BTreeMap<i32, Rc<Thread>>>,
    last_id: Cell<i32>,
    /// Those that have found a mutex locked. They look again whenever another thread has run.
    locked_out: RefCell<Vec<Waker>>,
    pub cpu_time: Cell<Duration>,
    /// Each piece of work that occupies a core holds a clone.
    pub occupants: std::sync::Arc<()>,
}

impl Threads {
    pub fn get(&self, id: i32) -> Option<Rc<Thread>> {
        self.alive.borrow().get(&id).cloned()
    }

    fn all(&self) -> Vec<Rc<Thread>> {
        self.alive.borrow().values().cloned().collect()
    }

    /// Makes a thread, and the task that runs it.
    pub fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let stack = SPARE_STACKS.with_borrow_mut(Vec::pop);
        let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("a stack"));
        let coroutine = Coroutine::with_stack(stack, |yielder, ()| {
            let thread = Thread::running().expect("it is being resumed");
            thread.yielder.set(yielder);
            if !thread.is_doomed.get() {
                let _noted_by_the_hook = catch_unwind(AssertUnwindSafe(work));
            }
        });
        let id = self.last_id.get() + 1;
        self.last_id.set(id);
        let thread = Thread {
            id,
            cpu_time: Cell::default(),
            coroutine: RefCell::new(Some(coroutine)),
            yielder: Cell::new(std::ptr::null()),
            waker: RefCell::new(Waker::noop().clone()),
            wait: Cell::new(Wait::Event),
            is_hurried: Cell::new(false),
            is_doomed: Cell::new(false),
        };
        self.alive.borrow_mut().insert(id, Rc::new(thread));
        regraft_runtime::task::spawn(async move {
            sleep(Duration::from_millis(random_range(0..=LONGEST_START_MS))).await;
            poll_fn(|context| crate::process::Process::current().threads.poll(id, context)).await;
        });
    }

    fn poll(&self, id: i32, context: &mut Context<'_>) -> Poll<()> {
        if let Some(thread) = self.get(id) {
            thread.waker.borrow_mut().clone_from(context.waker());
            self.resume(&thread);
        }
        self.get(id).map_or(Poll::Ready(()), |_| Poll::Pending)
    }

    /// Runs `thread` until it waits or ends.
    fn resume(&self, thread: &Rc<Thread>) {
        let Some(mut coroutine) = thread.coroutine.take() else {
            return;
        };
        RUNNING.set(Some(thread.clone()));
        coroutine.resume(());
        RUNNING.set(None);
        if !coroutine.done() {
            return drop(thread.coroutine.replace(Some(coroutine)));
        }
        SPARE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        self.alive.borrow_mut().remove(&thread.id);
        thread.waker.borrow().wake_by_ref();
        self.wake_locked_out();
    }

    fn wake_locked_out(&self) {
        self.locked_out.take().into_iter().for_each(Waker::wake);
    }

    pub fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        let thread = Thread::running().expect("a task must not block");
        self.wait(&thread, Wait::Event, future);
    }

    /// Waits until the disk is `done`. A task cannot, so for one the disk takes no time.
    pub fn await_disk(&self, done: impl Future<Output = ()>) {
        if let Some(thread) = Thread::running() {
            self.wait(&thread, Wait::Disk, pin!(done));
        }
    }

    fn wait(&self, thread: &Thread, wait: Wait, mut future: Pin<&mut dyn Future<Output = ()>>) {
        loop {
            if thread.is_doomed.take() {
                resume_unwind(Box::new(Killed));
            }
            let waker = thread.waker.borrow().clone();
            let context = &mut Context::from_waker(&waker);
            if thread.is_hurried.take() || future.as_mut().poll(context).is_ready() {
                return;
            }
            self.wake_locked_out();
            thread.suspend(wait);
        }
    }

    pub fn await_unlock(&self, is_locked: &dyn Fn() -> bool) {
        let Some(thread) = Thread::running() else {
            return self.hurry_while(is_locked);
        };
        self.wake_locked_out();
        while is_locked() {
            (self.locked_out.borrow_mut()).push(thread.waker.borrow().clone());
            thread.suspend(Wait::Lock);
        }
    }

    /// A task has no stack to set aside. If it needs a mutex that a thread holds during a sync, that sync
    /// ends at once.
    fn hurry_while(&self, is_locked: &dyn Fn() -> bool) {
        for _ in 0..MAX_ROUNDS {
            for thread in self.all().iter().filter(|it| it.wait.get() != Wait::Event) {
                thread.is_hurried.set(thread.wait.get() == Wait::Disk);
                self.resume(thread);
                if !is_locked() {
                    return;
                }
            }
        }
        panic!("a task needs a mutex whose holder is waiting");
    }

    /// Unwinds every thread, so that what they hold is freed. Nothing that they do meanwhile has any effect.
    pub fn kill(&self) {
        let mut doomed = 0;
        for _ in 0..MAX_ROUNDS {
            for thread in self.all() {
                if thread.id > doomed {
                    doomed = thread.id;
                    thread.is_doomed.set(true);
                }
                thread
                    .is_hurried
                    .set(thread.wait.get() == Wait::Disk && !thread.is_doomed.get());
                self.resume(&thread);
            }
        }
        // These wait for each other, and dropping one would wait with them.
        std::mem::forget(self.alive.take());
    }
}
