//! Two samples of one node, and the rates between them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::OptionFuture;
use regraft_node::{Client, Error, NodeName, NodeStatus};
use serde::Serialize;

const SAMPLE_GAP: Duration = Duration::from_secs(1);

/// What a node uses.
#[derive(Serialize)]
pub struct Load {
    pub uptime_seconds: f64,
    pub cores_busy: f64,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    pub disk_bytes: u64,
    pub replicas: usize,
    /// The cause for each group whose replica has stopped.
    pub stopped_replicas: BTreeMap<String, String>,
    pub connections: u64,
    pub sent_bytes_per_second: f64,
    pub received_bytes_per_second: f64,
    /// The service's readings, summed over groups, and the rate of each counter.
    pub readings: BTreeMap<String, f64>,
}

/// See the module.
pub struct Samples {
    pub before: NodeStatus,
    pub after: NodeStatus,
}

impl Samples {
    /// Takes the first sample, which stands for both until [`Samples::finish`], and lets the gap pass.
    pub async fn begin(client: &Client, node: &NodeName, is_thorough: bool) -> Result<Self, Error> {
        let mut before = client.status(node).await;
        if is_thorough && matches!(before, Err(Error::Unreachable { .. })) {
            // It may have been started a moment ago.
            tokio::time::sleep(SAMPLE_GAP).await;
            before = client.status(node).await;
        }
        let (before, gap) = (before?, tokio::time::sleep(SAMPLE_GAP));
        let trial = OptionFuture::from(is_thorough.then(|| client.try_links(node)));
        tokio::join!(trial, gap).0.transpose()?;
        let after = before.clone();
        Ok(Self { before, after })
    }

    pub async fn finish(self, client: &Client, node: &NodeName) -> Result<Self, Error> {
        let after = client.status(node).await?;
        Ok(Self { after, ..self })
    }

    /// How fast a figure grew; zero if a sample lacks it or the node restarted between the two.
    pub fn rate(&self, figure: impl Fn(&NodeStatus) -> Option<f64>) -> f64 {
        let seconds = self.after.uptime_seconds - self.before.uptime_seconds;
        match (figure(&self.before), figure(&self.after)) {
            (Some(before), Some(after)) if seconds > 0.0 && after > before => {
                (after - before) / seconds
            }
            _ => 0.0,
        }
    }

    pub fn load(&self) -> Load {
        let now = &self.after;
        let mut readings = BTreeMap::new();
        for reading in &now.readings {
            let total = |status: &NodeStatus| {
                status
                    .readings
                    .iter()
                    .filter(|other| other.name == reading.name)
                    .map(|other| other.value)
                    .sum()
            };
            readings
                .entry(reading.name.clone())
                .or_insert_with(|| total(now));
            if reading.is_counter {
                let rate = || self.rate(|status| Some(total(status)));
                readings
                    .entry(format!("{}_per_second", reading.name))
                    .or_insert_with(rate);
            }
        }
        Load {
            uptime_seconds: now.uptime_seconds,
            cores_busy: self.rate(|status| Some(status.cpu_seconds)),
            memory_bytes: now.memory_bytes,
            peak_memory_bytes: now.peak_memory_bytes,
            disk_bytes: now.groups.iter().map(|group| group.stats.disk_bytes).sum(),
            replicas: now.groups.len(),
            stopped_replicas: (now.stopped.iter())
                .map(|(group, cause)| (group.to_string(), cause.clone()))
                .collect(),
            connections: now.connections,
            sent_bytes_per_second: self.rate(|status| Some(status.sent_bytes as f64)),
            received_bytes_per_second: self.rate(|status| Some(status.received_bytes as f64)),
            readings,
        }
    }
}
