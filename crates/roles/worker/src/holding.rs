//! A lease in a worker's hands, until its last harvest is saved: its heartbeat, and its claim on a
//! steward that has taken over.
//!
//! A first pass can take several times its lease, and its diffs longer still. If the lease were
//! lost meanwhile, other workers would do that work again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use regraft_diff::{DiffId, GateId, Placed};
use regraft_job::link::Need;
use regraft_job::protocol::{Answer, Ask, Beat, Call, Claim, LeaseName, LeaseTerms};
use regraft_runtime::cpu::ThreadClock;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_runtime::time::Instant;
use tokio::time::sleep_until;

use crate::circuit::CircuitHandle;

/// A share of a core is not measured over less than this.
const LEAST_SAMPLE: Duration = Duration::from_millis(500);
/// A beat that is so late shows that the whole process has been stopped.
const STOPPED: Duration = Duration::from_secs(1);

/// See the module.
pub(crate) struct Holding {
    pub circuit: Arc<CircuitHandle>,
    pub name: LeaseName,
    pub terms: LeaseTerms,
    worker: u64,
    /// The gates of the tile.
    gates: Vec<GateId>,
    /// The diffs of its harvests, and how many gates each has made.
    made: Mutex<Vec<(DiffId, u32)>>,
    /// When a steward was last told of the lease.
    told: Mutex<Instant>,
    /// During the tile's first pass: the search thread's clock, its reading at the start, and when.
    first_pass: Mutex<Option<(ThreadClock, f64, Instant)>>,
    is_revoked: AtomicBool,
}

impl Holding {
    /// Called by the worker's own thread, whose search `interrupt` ends. It beats until it is dropped.
    pub fn start(
        runtime: &Handle,
        (worker, interrupt): (u64, Arc<AtomicBool>),
        circuit: Arc<CircuitHandle>,
        (name, terms): (LeaseName, LeaseTerms),
        gates: Vec<GateId>,
    ) -> Arc<Self> {
        let (clock, now) = (ThreadClock::of_this_thread(), Instant::now());
        let holding = Arc::new(Self {
            circuit,
            name,
            terms,
            worker,
            gates,
            made: Mutex::default(),
            told: Mutex::new(now),
            first_pass: Mutex::new(clock.seconds().map(|seconds| (clock, seconds, now))),
            is_revoked: AtomicBool::new(false),
        });
        runtime.spawn(beat(Arc::downgrade(&holding), interrupt));
        holding
    }

    /// Whether another worker has been given the tile.
    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }

    pub fn note_harvest(&self, diffs: &[Placed]) {
        let count = |it: &Placed| (it.id, it.rewrite.made().gates.len() as u32);
        self.made.lock().extend(diffs.iter().map(count));
    }

    pub fn end_first_pass(&self) {
        *self.first_pass.lock() = None;
    }

    /// For a beat that was `due` then. A stop says nothing of the core that the search has now.
    fn core_share(&self, due: Instant) -> Option<f32> {
        let mut first_pass = self.first_pass.lock();
        let (clock, began_s, began) = first_pass.as_mut()?;
        if due.elapsed() >= STOPPED {
            (*began_s, *began) = (clock.seconds()?, Instant::now());
        }
        let share = (clock.seconds()? - *began_s) / began.elapsed().as_secs_f64();
        (began.elapsed() >= LEAST_SAMPLE).then_some(share as f32)
    }

    fn next_beat(&self) -> Instant {
        *self.told.lock() + Duration::from_millis(self.terms.beat_ms.clamp(1, 60_000))
    }

    fn claim(&self) -> Ask {
        let mut gates = Claim::pack(self.gates.clone());
        let list = |&(diff, count): &(DiffId, u32)| (diff, Vec::from_iter(0..count));
        gates.extend(self.made.lock().iter().map(list));
        Ask::Call(Call::Claim(Claim {
            lease: self.name,
            worker: self.worker,
            terms: self.terms,
            gates,
        }))
    }
}

async fn beat(holding: Weak<Holding>, interrupt: Arc<AtomicBool>) -> Option<()> {
    loop {
        let due = holding.upgrade()?.next_beat();
        sleep_until(due).await;
        let holding = holding
            .upgrade()
            .filter(|it| !it.circuit.job.closed.load(Relaxed))?;
        if holding.next_beat() > due {
            continue;
        }
        let beat = Call::Beat(Beat {
            lease: holding.name,
            core_share: holding.core_share(due),
        });
        let (circuit, holdings) = (&holding.circuit, std::slice::from_ref(&holding));
        let need = Need::Work {
            hold_ms: 0,
            crowd: circuit.crowd(),
        };
        if let Some(Answer::Revoked) = call(circuit, holdings, beat, need).await {
            holding.is_revoked.store(true, Relaxed);
            interrupt.store(true, Relaxed);
            return None;
        }
    }
}

/// Makes a call that names the leases of `holdings`, and claims them first if the steward is new.
pub(crate) async fn call(
    circuit: &CircuitHandle,
    holdings: &[Arc<Holding>],
    call: Call,
    need: Need,
) -> Option<Answer> {
    let ask = Ask::Call(call);
    holdings
        .iter()
        .for_each(|it| *it.told.lock() = Instant::now());
    loop {
        match circuit.link.ask_for(&ask, need).await? {
            Answer::Unclaimed(name) => {
                let holding = holdings.iter().find(|holding| holding.name == name)?;
                circuit.link.ask_for(&holding.claim(), need).await?;
            }
            answer => return Some(answer),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use regraft_node::Host;

    use super::*;
    use crate::fixture::Fixture;

    #[tokio::test]
    async fn a_holder_whose_process_was_stopped_does_not_call_itself_starved() {
        let mut fixture = Fixture::new(&Host::in_process(), 0);
        let terms = LeaseTerms {
            beat_ms: 700,
            ..LeaseTerms::default()
        };
        let (worker, lease) = ((0, Arc::default()), (LeaseName::default(), terms));
        let circuit = fixture.circuit("a");
        let _holding = Holding::start(&Handle::current(), worker, circuit, lease, Vec::new());
        std::thread::sleep(2 * STOPPED);
        let beat = fixture.hear(|ask| match ask {
            Ask::Call(Call::Beat(beat)) => Some(beat),
            _ => None,
        });
        assert_eq!(beat.await.core_share, None);
    }
}
