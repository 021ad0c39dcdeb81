//! What a client, a node and its owners ask of control, with no circuit behind it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use regraft_circuit::Cost;
use regraft_control::{
    Applied, Best, CircuitId, Command, Duty, Ending, Input, JobKey, NewGroup, Ownership, Postings,
    Profile, Purpose, Region, Round, Stored, Submission, Terms, Timing,
};
use regraft_controller::{Activity, Link, Member, Recency};
use regraft_store::{BlobId, GroupId};
use tokio::spawn;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

const CIRCUITS_A_FILE_GROUP: usize = 5;
const BYTES_A_GATE: u64 = 240;

fn sleep_ms(range: std::ops::Range<u64>) -> tokio::time::Sleep {
    sleep(Duration::from_millis(rand::random_range(range)))
}

async fn commit(link: &Link, command: Command) -> Result<Applied> {
    Ok(link.propose(vec![command]).await?.remove(0)?)
}

async fn found(link: &Link, job: JobKey, purpose: Purpose, bytes: u64) -> Result<GroupId> {
    let id = GroupId(rand::random());
    let group = NewGroup {
        id,
        job,
        name: "a-circuit-of-the-night.qasm".into(),
        purpose,
        bytes,
    };
    link.place(vec![group]).await?.remove(0)?;
    link.locate(&[id]).await?;
    Ok(id)
}

/// Uploads so many `circuits` evenly over `upload`, and follows their job until it has finished.
pub async fn client(
    link: Arc<Link>,
    circuits: u32,
    upload: Duration,
    time: Duration,
) -> Result<()> {
    let submission = Submission {
        id: "night".into(),
        name: None,
        priority: 0,
        time_ms: time.as_millis() as u64,
        keep_ms: None,
        gates: 100_000 * u64::from(circuits),
    };
    let names = (0..circuits).map(|it| format!("circuit-{it}.qasm"));
    let Applied::Job(job) = commit(&link, Command::Submit(submission, names.collect())).await?
    else {
        bail!("no job was made");
    };
    for first in (0..circuits).step_by(CIRCUITS_A_FILE_GROUP) {
        let (link, due) = (link.clone(), Instant::now() + upload * first / circuits);
        spawn(async move {
            sleep_until(due).await;
            let (group, manifest) = (
                found(&link, job, Purpose::Files, 1 << 24).await?,
                BlobId([0; 16]),
            );
            for place in (first..circuits).take(CIRCUITS_A_FILE_GROUP) {
                let input = Input {
                    files: Stored { group, manifest },
                    owner_bytes: BYTES_A_GATE * (1e3 * 700f64.powf(rand::random())) as u64,
                };
                commit(&link, Command::Upload(CircuitId { job, place }, input)).await?;
            }
            anyhow::Ok(())
        });
    }
    let mut news = link.watch(job, None).await?;
    while news.summary.finished_ms.is_none() {
        sleep(Duration::from_millis(100)).await;
        news = link.watch(job, Some(news.version)).await?;
    }
    Ok(())
}

/// Opens a circuit, reports a gain as often as an owner may, moves its end, and finishes it in the last seconds.
async fn owner(
    link: Arc<Link>,
    Ownership {
        fence, deadline_ms, ..
    }: Ownership,
) -> Result<()> {
    let brief = link.circuit(fence.circuit).await?;
    let Input { files, owner_bytes } = brief.circuit.input.context("it has no input")?;
    link.locate(&[files.group]).await?;
    let (gates, end_ms) = ((owner_bytes / BYTES_A_GATE) as i64, deadline_ms - 10_000);
    let mut cost = brief.circuit.cost().unwrap_or(Cost::new(gates / 2, gates));
    if brief.circuit.rounds.is_empty() {
        sleep_ms(10..500).await;
        let region = Region {
            group: found(
                &link,
                fence.circuit.job,
                Purpose::Region(fence),
                owner_bytes,
            )
            .await?,
            cost,
            has_rewrites: false,
        };
        let round = Round {
            new: vec![region],
            terms: Terms {
                until_ms: end_ms,
                end_ms,
                ..Terms::default()
            },
            ..Round::default()
        };
        sleep_ms(10..500).await;
        commit(&link, Command::CommitRound(fence, round)).await?;
    }
    let gap_ms = 500 + 4 * u64::from(brief.job_circuits);
    while link.now_ms() + gap_ms < end_ms {
        sleep(Duration::from_millis(gap_ms)).await;
        cost.two_qubit -= 1;
        let best = Best {
            cost,
            rounds: 1,
            picks: vec![None],
            steps: 0,
        };
        commit(&link, Command::Improve(fence, best)).await?;
    }
    let timing = Timing {
        rounds: 1,
        number: 0,
        until_ms: end_ms - 100,
        end_ms: end_ms - 100,
    };
    sleep_until(link.instant_of(end_ms - rand::random_range(0..5_000))).await;
    commit(&link, Command::Retime(fence, timing)).await?;
    sleep_until(link.instant_of(deadline_ms - rand::random_range(2_000..6_000))).await;
    let finish = Command::Finish(fence, Ending::Final(cost, files));
    commit(&link, finish).await.map(drop)
}

/// Asks for the opening of each region that is new or has changed.
async fn board(link: Arc<Link>, mut postings: watch::Receiver<Postings>) -> Result<()> {
    let mut known = BTreeSet::new();
    loop {
        postings.changed().await?;
        let regions = postings.borrow_and_update().regions.clone().into_iter();
        let new = regions.filter(|it| known.insert((it.region, it.changed)));
        let questions = Vec::from_iter(new.map(|it| it.region));
        if !questions.is_empty() {
            link.openings(questions).await?;
        }
    }
}

/// Joins and follows its orders. Each seat that it is given in a repair catches up within seconds.
pub async fn node(link: Arc<Link>, profile: Profile) -> Result<()> {
    let mut member = Member::join(link.clone(), profile, None, false).await?;
    let (mut owned, mut seats) = (BTreeSet::new(), BTreeSet::new());
    let postings = watch::Sender::default();
    spawn(board(link.clone(), postings.subscribe()));
    loop {
        let orders = member.next_orders(false, Activity::default(), Recency::Usual);
        let orders = orders.await?;
        if let Some(new) = orders.postings {
            postings.send_replace(new);
        }
        for ownership in orders.assignment.circuits {
            if owned.insert((ownership.fence.circuit, ownership.fence.epoch)) {
                spawn(owner(link.clone(), ownership));
            }
        }
        for (group, holding) in orders.assignment.groups {
            if let Duty::Serve(seat) = holding.duty
                && let holder = holding.seats[seat.index()]
                && holder.behind_since_ms.is_some()
                && seats.insert((group, holder.generation))
            {
                let (link, reporter) = (link.clone(), member.reporter());
                spawn(async move {
                    link.locate_with(&[group], Recency::Confirmed).await?;
                    sleep_ms(200..5_000).await;
                    commit(&link, reporter.report(group, seat, holder.generation, true)).await
                });
            }
        }
    }
}
