//! A node's *reserve*: a standby for its workers whose own tiles have nothing left to try.
//!
//! A worker that is cut off can fetch nothing. So the reserve is fetched with a job's first tile.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use regraft_circuit::Cost;
use regraft_diff::Tile;
use regraft_job::protocol::{Answer, Ask, Call};
use regraft_runtime::random::{random, rng};
use regraft_runtime::sync::Mutex;
use regraft_search::{Effort, Searcher};
use tokio::time::{sleep, timeout};

use crate::circuit::{CircuitHandle, Setting};
use crate::pool::WorkerPool;
use crate::run::TileRun;

/// How long a worker with nothing left to try waits for another tile, before it searches the reserve.
pub(crate) const RESERVE_AFTER: Duration = Duration::from_secs(5);
/// It takes minutes to exhaust a tile of so many gates.
const LASTING_GATES: i64 = 100;
const FETCH_PATIENCE: Duration = Duration::from_secs(10);
/// The pause between two looks at the reserve. That between attempts to get one doubles, up to the second.
const GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

/// See the module.
#[derive(Default)]
pub(crate) struct Reserve {
    sample: Mutex<Option<Sample>>,
    /// Is held by the task that keeps it.
    keeper: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Sample {
    circuit: Arc<CircuitHandle>,
    setting: Setting,
    tile: Tile,
    cost: Cost,
}

fn lasts(cost: Cost) -> bool {
    cost.gates >= LASTING_GATES && cost.two_qubit > 0
}

impl Reserve {
    /// A new search of it, and a searcher for its library.
    pub fn open(&self) -> Option<(TileRun, Searcher)> {
        let sample = self
            .sample
            .lock()
            .clone()
            .filter(|it| it.circuit.is_live())?;
        let mut searcher = Searcher::new(sample.setting.memory, random());
        let mut search = searcher.open(sample.tile, sample.setting.coupling, Effort::default());
        search.pause_when_full();
        Some((
            TileRun::unleased(sample.circuit, search, sample.cost),
            searcher,
        ))
    }
}

impl WorkerPool {
    /// Keeps a reserve from now on, for as long as some circuit could give one.
    pub(crate) fn keep_reserve(self: &Arc<Self>) {
        let (pool, keeper) = (self.clone(), self.reserve.keeper.clone());
        let Ok(keeper) = keeper.try_lock_owned() else {
            return;
        };
        self.runtime.spawn(async move {
            let mut gap = GAPS.0;
            while let Some(circuit) = pool.draw_lasting_circuit() {
                let sample = timeout(FETCH_PATIENCE, pool.fetch_sample(circuit.clone())).await;
                if let Ok(Some(sample)) = sample {
                    *pool.reserve.sample.lock() = Some(sample);
                    while circuit.is_live() {
                        sleep(GAPS.0).await;
                    }
                    *pool.reserve.sample.lock() = None;
                } else {
                    sleep(gap).await;
                    gap = GAPS.1.min(2 * gap);
                }
            }
            drop(keeper);
        });
    }

    /// Draws by size, so that stewards share the load. A lone input needs none: all its tiles are alike.
    fn draw_lasting_circuit(&self) -> Option<Arc<CircuitHandle>> {
        let circuits = self.circuits();
        let (first, others) = circuits.split_first()?;
        others.iter().find(|it| !it.is_sibling_of(first))?;
        let is_fit = |it: &&Arc<CircuitHandle>| {
            lasts(it.cost) && it.is_open() && it.time_left() > RESERVE_AFTER
        };
        let fit = Vec::from_iter(circuits.iter().filter(is_fit));
        Some(Arc::clone(
            fit.choose_weighted(&mut rng(), |it| it.size()).ok()?,
        ))
    }

    async fn fetch_sample(&self, circuit: Arc<CircuitHandle>) -> Option<Sample> {
        let setting = self.setting(&circuit).await.ok()?;
        let Answer::Sample(tile) = circuit.link.ask(&Ask::Call(Call::Sample)).await? else {
            return None;
        };
        let cost = (setting.checker.library().gate_set()).unheld_cost_of(&tile.gates.circuit);
        lasts(cost).then_some(Sample {
            circuit,
            setting,
            tile: *tile,
            cost,
        })
    }
}
