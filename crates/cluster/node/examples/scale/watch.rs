//! The rows that are printed while the writers run, and their summary.

use std::time::Duration;

use futures_util::future::join_all;
use hdrhistogram::Histogram;
use regraft_node::{Client, GroupStatus, NodeStatus};
use regraft_runtime::time::Instant;
use tokio::time::{MissedTickBehavior, interval_at, sleep};

use crate::writers::Run;

const MIB: f64 = (1 << 20) as f64;
const SECOND: Duration = Duration::from_secs(1);

/// The replicas and the writers at one moment.
struct Sample {
    at: Instant,
    acknowledged: u64,
    /// By seat; `None` if the replica is down or catching up.
    replicas: Vec<Option<(NodeStatus, GroupStatus)>>,
}

impl Sample {
    async fn take(client: &Client, run: &Run) -> Self {
        let (at, acknowledged) = (Instant::now(), run.tally.lock().acknowledged);
        let ask = |node| async move {
            let status = client.status(node).await.ok()?;
            let group = *status
                .groups
                .iter()
                .find(|group| group.id == run.spec.id && group.ready)?;
            Some((status, group))
        };
        Self {
            at,
            acknowledged,
            replicas: join_all(run.spec.replicas.iter().map(ask)).await,
        }
    }

    fn most(&self, figure: impl Fn(&NodeStatus, &GroupStatus) -> u64) -> u64 {
        self.replicas
            .iter()
            .flatten()
            .map(|(node, group)| figure(node, group))
            .max()
            .unwrap_or(0)
    }

    /// How much a figure has grown at each node that is in both samples.
    fn growth(
        &self,
        earlier: &Self,
        figure: impl Fn(&NodeStatus) -> f64,
    ) -> impl Iterator<Item = f64> {
        let pairs = self.replicas.iter().zip(&earlier.replicas);
        pairs.filter_map(move |(now, then)| {
            Some((figure(&now.as_ref()?.0) - figure(&then.as_ref()?.0)).max(0.0))
        })
    }

    fn print(&self, earlier: &Self, start: Instant, latency: &Histogram<u64>, lag: Duration) {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let diffs = (self.acknowledged - earlier.acknowledged) as f64;
        let saved = self.most(|_, group| group.stats.saved);
        println!(
            "{:6.0} {:8.0} {:7.1} {:7.1} {:7.1} {:3} {:6.2} {:7.0} {:7.1} {:8.0} {:9.1} {:10} {:6.0} {:6}",
            (self.at - start).as_secs_f64(),
            diffs / seconds,
            milliseconds(latency, 0.5),
            milliseconds(latency, 0.99),
            milliseconds(latency, 1.0),
            self.replicas.iter().flatten().count(),
            self.growth(earlier, |node| node.cpu_seconds)
                .fold(0.0, f64::max)
                / seconds,
            self.most(|node, _| node.memory_bytes) as f64 / MIB,
            self.most(|_, group| group.stats.waiting_bytes) as f64 / MIB,
            self.growth(earlier, |node| node.received_bytes as f64)
                .sum::<f64>()
                / if diffs > 0.0 { diffs } else { f64::INFINITY },
            self.most(|_, group| group.stats.disk_bytes) as f64 / saved.max(1) as f64,
            self.most(|_, group| group.stats.selections),
            lag.as_secs_f64() * 1e3,
            self.most(|_, group| group.stats.pushed_back),
        );
    }
}

fn milliseconds(latency: &Histogram<u64>, quantile: f64) -> f64 {
    latency.value_at_quantile(quantile) as f64 / 1e3
}

/// Over and over, times how long the best takes to hold all the gain acknowledged so far.
async fn time_selections(client: &Client, run: &Run, longest: &std::cell::Cell<Duration>) {
    let input = run
        .load
        .library
        .gate_set()
        .cost_of(&run.load.circuit)
        .two_qubit;
    loop {
        let (since, target) = (Instant::now(), input - run.tally.lock().gain);
        while client
            .read_best(&run.spec, None)
            .await
            .ok()
            .and_then(|best| best.rank)
            .map_or(input, |rank| rank.cost.two_qubit)
            > target
        {
            sleep(SECOND / 20).await;
            longest.set(longest.get().max(since.elapsed()));
        }
        sleep(SECOND / 4).await;
    }
}

/// Prints rows until `writing` ends, and then a summary.
pub async fn until(
    client: &Client,
    run: &Run,
    writing: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    println!(
        "time_s  diffs/s  p50_ms  p99_ms  max_ms  up  cores mem_MiB waitMiB net_B/df disk_B/df selections lag_ms pushed"
    );
    let first = Sample::take(client, run).await;
    let (start, lag) = (first.at, std::cell::Cell::default());
    let (mut overall, mut worst_second_ms) = (Histogram::new(3)?, 0f64);
    let rows = async {
        let (mut earlier, mut row) = (first, Histogram::new_from(&overall));
        let mut seconds = interval_at(start + SECOND, SECOND);
        seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            seconds.tick().await;
            let second =
                std::mem::replace(&mut run.tally.lock().latency, Histogram::new_from(&row));
            worst_second_ms = worst_second_ms.max(milliseconds(&second, 0.99));
            overall += &second;
            row += second;
            if earlier.at.elapsed() + SECOND / 2 >= run.args.every {
                let sample = Sample::take(client, run).await;
                sample.print(&earlier, start, &row, lag.take());
                row.reset();
                earlier = sample;
            }
        }
    };
    tokio::select! {
        outcome = writing => outcome?,
        () = rows => {}
        () = time_selections(client, run, &lag) => {}
    }
    let last = Sample::take(client, run).await;
    let tally = run.tally.lock();
    overall += &tally.latency;
    println!(
        "{:.0} diffs/s; p50 {:.1} ms, p99 {:.1} ms, p99 of the worst second {worst_second_ms:.1} ms; \
         peak memory {:.0} MiB; {:.1}% sent before a parent",
        tally.acknowledged as f64 / (last.at - start).as_secs_f64(),
        milliseconds(&overall, 0.5),
        milliseconds(&overall, 0.99),
        last.most(|node, _| node.peak_memory_bytes) as f64 / MIB,
        100.0 * tally.early as f64 / tally.distinct.max(1) as f64,
    );
    Ok(())
}
