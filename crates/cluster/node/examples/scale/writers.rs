//! The writers, and their record of what they sent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures_util::future::try_join_all;
use hdrhistogram::Histogram;
use regraft_diff::{DiffId, Placed};
use regraft_node::{Client, Cluster, Error, GroupSpec};
use regraft_runtime::collections::HashSet;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, Record, Refusal};
use regraft_store_sim::load::{Load, Writer};
use tokio::time::sleep_until;

use crate::{Args, Scenario};

/// Two writers can make the same diff only while their copies of a region are nearly untouched.
const DIFFS_THAT_MAY_REPEAT: u64 = 8_192;
const HOT_COPIES: usize = 4;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Run {
    pub args: Args,
    pub spec: GroupSpec,
    pub load: Arc<Load>,
    pub tally: Mutex<Tally>,
    clients: Vec<Client>,
}

pub struct Tally {
    /// The distinct diffs that were made, and the sum of their IDs.
    pub distinct: u64,
    pub id_sum: u128,
    /// Not a hash table, whose growth would hold up every writer for a tenth of a second and more.
    first_ids: BTreeSet<DiffId>,
    /// Diffs that were sent before a parent.
    pub early: u64,
    /// The distinct diffs that have been acknowledged.
    pub acknowledged: u64,
    /// The cost that the acknowledged diffs can remove.
    pub gain: i64,
    /// Since it was last emptied: microseconds from when a batch was due until it was saved.
    pub latency: Histogram<u64>,
}

/// What one writer sends at one time.
struct Turn {
    diffs: Vec<Placed>,
    /// How many of them no writer has made before.
    new: u64,
    due: Instant,
}

impl Run {
    /// Connects each writer, so that handshakes are no part of the measurement.
    pub async fn connect(
        args: Args,
        cluster: &Cluster,
        spec: GroupSpec,
        load: Arc<Load>,
    ) -> anyhow::Result<Self> {
        let mut clients = Vec::new();
        for _ in 0..args.connections {
            let client = Client::connect(cluster)?.with_patience(PATIENCE);
            client.root(&spec).await?;
            clients.push(client);
        }
        let (first_ids, latency) = (BTreeSet::new(), Histogram::new(3)?);
        let tally = Tally {
            distinct: 0,
            id_sum: 0,
            first_ids,
            early: 0,
            acknowledged: 0,
            gain: 0,
            latency,
        };
        Ok(Self {
            args,
            spec,
            load,
            tally: Mutex::new(tally),
            clients,
        })
    }

    /// The diffs of one turn, which is one batch, or two where their order is the point.
    fn turn_diffs(&self) -> u32 {
        self.args.batch
            * if matches!(self.args.scenario, Scenario::Lines | Scenario::Gaps) {
                2
            } else {
                1
            }
    }

    fn make(&self, writer: &mut Writer, made: &mut u64, due: Instant) -> Turn {
        let diffs: Vec<_> = (0..self.turn_diffs()).map(|_| writer.diff()).collect();
        let mut tally = self.tally.lock();
        let before = tally.distinct;
        for placed in &diffs {
            *made += 1;
            if *made > DIFFS_THAT_MAY_REPEAT || tally.first_ids.insert(placed.id) {
                tally.distinct += 1;
                tally.id_sum = tally.id_sum.wrapping_add(u128::from_be_bytes(placed.id.0));
            }
        }
        Turn {
            diffs,
            new: tally.distinct - before,
            due,
        }
    }

    /// Sends one turn's diffs as the scenario says, and waits until they are saved.
    async fn send(self: Arc<Self>, writer: usize, turn: Turn) -> anyhow::Result<()> {
        let Turn { diffs, new, due } = turn;
        // A little under half go first, since a few of the rest will descend from none of them.
        let (parents, children) = diffs.split_at(diffs.len() * 7 / 16);
        let parts: Vec<(usize, &[Placed])> = match self.args.scenario {
            Scenario::BlowUp | Scenario::Orphans => vec![(0, &diffs)],
            Scenario::Lines => vec![(0, parents), (0, children)],
            Scenario::Gaps => {
                self.tally.lock().early += count_descendants(parents, children);
                vec![(0, children), (1, parents)]
            }
            Scenario::Hot => (0..HOT_COPIES).map(|copy| (copy, &diffs[..])).collect(),
        };
        try_join_all(
            parts
                .into_iter()
                .map(|(offset, part)| self.save(writer + offset, part)),
        )
        .await?;
        let gates = self.load.library.gate_set();
        let gain: i64 = diffs
            .iter()
            .map(|placed| placed.rewrite.gain(gates).two_qubit)
            .sum();
        let mut tally = self.tally.lock();
        tally.latency.record(due.elapsed().as_micros() as u64)?;
        if self.args.scenario != Scenario::Orphans {
            tally.acknowledged += new;
            tally.gain += gain;
        }
        Ok(())
    }

    async fn save(&self, client: usize, diffs: &[Placed]) -> anyhow::Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let records = diffs
                .iter()
                .map(|placed| Record::Diff(placed.diff.clone()))
                .collect();
            match self.clients[client % self.clients.len()]
                .save(&self.spec, Batch { records })
                .await
            {
                // Its parent is under way, and was pushed back or went to a replica that died.
                Err(Error::Refused(Refusal::Missing(_)))
                    if self.args.scenario != Scenario::Orphans => {}
                Ok(_) | Err(Error::Refused(Refusal::Missing(_))) => return Ok(()),
                Err(error) => bail!(error),
            }
        }
        bail!("a batch's parent was never saved")
    }
}

fn count_descendants(parents: &[Placed], children: &[Placed]) -> u64 {
    let mut late: HashSet<_> = parents.iter().map(|placed| placed.id).collect();
    let descends = |placed: &&Placed| {
        placed.diff.spent().any(|gate| late.contains(&gate.diff)) && late.insert(placed.id)
    };
    children.iter().filter(descends).count() as u64
}

/// Runs every writer until the time is up and all that it sent is saved.
pub async fn write_all(run: Arc<Run>) -> anyhow::Result<()> {
    let start = Instant::now();
    let writers: JoinSet<_> = (0..run.args.connections)
        .map(|number| write(run.clone(), number, start))
        .collect();
    writers.join_all().await.into_iter().collect()
}

/// At a set rate, a batch that waits for the window counts that wait in its latency.
async fn write(run: Arc<Run>, number: u32, start: Instant) -> anyhow::Result<()> {
    let (args, mut writer, mut made) = (&run.args, run.load.writer(number), 0);
    if args.scenario == Scenario::Orphans {
        writer.batch(256);
    }
    let gap = (Duration::from_secs(1) * args.connections * run.turn_diffs()).checked_div(args.rate);
    let mut due = start + gap.unwrap_or_default() * number / args.connections;
    let mut under_way = JoinSet::new();
    while start.elapsed() < args.time {
        if under_way.len() == args.window as usize {
            under_way.join_next().await.expect("the window is full")??;
        }
        match gap {
            Some(_) => sleep_until(due).await,
            None => due = Instant::now(),
        }
        under_way.spawn(
            run.clone()
                .send(number as usize, run.make(&mut writer, &mut made, due)),
        );
        due += gap.unwrap_or_default();
    }
    under_way.join_all().await.into_iter().collect()
}
