//! Measures how a node is doing, for those who decide where a steward is best off.

use std::time::Duration;

use regraft_job::cpu::SearchClocks;
use regraft_job::protocol::Vitals;
use regraft_node::Client;
use regraft_runtime::cpu;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use tokio::sync::Mutex;
use tokio::time::sleep;

/// For how long a node measures itself. A starved process runs in bursts, within one of which it is as quick as any.
pub(super) const SPAN: Duration = Duration::from_millis(250);
/// It computes for so long meanwhile. An idle node has no lag, even if it would get hardly any of a core.
const TRIAL: Duration = Duration::from_millis(15);

/// The latest measurement and its end. All who ask during one share it.
#[derive(Default)]
pub(super) struct Gauge(Mutex<Option<(Vitals, Instant)>>);

impl Gauge {
    /// Takes [`SPAN`], and longer on a node that is held up.
    pub async fn read(&self, client: &Client, clocks: &SearchClocks) -> Vitals {
        let (asked, span) = (Instant::now(), sleep(SPAN));
        let mut latest = self.0.lock().await;
        let vitals = match *latest {
            Some((vitals, end)) if end >= asked => vitals,
            _ => {
                latest
                    .insert((measure(client, clocks).await, Instant::now()))
                    .0
            }
        };
        drop(latest);
        span.await;
        vitals
    }
}

async fn measure(client: &Client, clocks: &SearchClocks) -> Vitals {
    let (began, began_s, lag) = (Instant::now(), clocks.service_seconds(), client.lag());
    let wait = lag.wait_from(began + TRIAL);
    spawn_blocking(move || {
        cpu::occupy(TRIAL);
        drop(wait);
    });
    sleep(SPAN).await;
    let used_s = clocks.service_seconds() - began_s - TRIAL.as_secs_f64();
    Vitals {
        share: (used_s / began.elapsed().as_secs_f64()) as f32,
        lag_ms: (lag.get() + client.disk_lag().get()).as_millis() as u64,
    }
}
