//! What the world on this thread shares with the code that runs in it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash};
use std::path::Path;
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

use crate::machine::Machine;
use crate::network::Network;

pub(crate) struct State {
    pub seed: u64,
    pub random: Xoshiro256PlusPlus,
    pub elapsed: Duration,
    /// A hash of all that has happened, in order.
    pub trace: DefaultHasher,
    /// How often tasks and threads have run in this step.
    pub turns: u64,
    pub network: Network,
    pub machines: Vec<Rc<Machine>>,
    /// The first panic, even if a program has caught it.
    pub panic: Option<String>,
}

thread_local! {
    static STATE: RefCell<Option<State>> = const { RefCell::new(None) };
}

/// Makes this thread a simulated one, until it is dropped.
pub(crate) struct Installed(());

impl Installed {
    pub fn new(seed: u64, longest_latency: Duration) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(note_panics);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let earlier = STATE.replace(Some(State {
            seed,
            network: Network::new(random.next_u64(), longest_latency),
            random,
            elapsed: Duration::ZERO,
            trace: DefaultHasher::new(),
            turns: 0,
            machines: Vec::new(),
            panic: None,
        }));
        assert!(earlier.is_none(), "a thread has one world at a time");
        regraft_runtime::simulator::install(Some(&crate::seams::Seams));
        Self(())
    }
}

impl Drop for Installed {
    fn drop(&mut self) {
        regraft_runtime::simulator::install(None);
        STATE.take();
    }
}

fn note_panics() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let _thread_has_ended = STATE.try_with(|state| {
            if let Ok(Some(state)) = state.try_borrow_mut().as_deref_mut() {
                state.panic.get_or_insert_with(|| panic.to_string());
            }
        });
        print(panic);
    }));
}

/// `work` must not run a program's code.
pub(crate) fn with<T>(work: impl FnOnce(&mut State) -> T) -> T {
    STATE.with_borrow_mut(|state| work(state.as_mut().expect("this thread has a world")))
}

/// The time since this thread's world began, on no machine's clock. Zero if there is none.
pub fn elapsed() -> Duration {
    STATE.with_borrow(|state| state.as_ref().map_or(Duration::ZERO, |it| it.elapsed))
}

/// The machines whose file at `path` has these `bytes` somewhere, and would keep them in any loss of power.
pub fn synced_copies(path: &Path, bytes: &[u8]) -> BTreeSet<String> {
    with(|state| {
        let holders = (state.machines.iter()).filter(|it| it.disk.borrow().has_synced(path, bytes));
        holders.map(|it| it.name.clone()).collect()
    })
}

/// Adds `event`, and its time, to the [hash of the trace](crate::World::trace_hash).
pub fn record(event: impl Hash) {
    with(|state| (state.elapsed, event).hash(&mut state.trace));
}
