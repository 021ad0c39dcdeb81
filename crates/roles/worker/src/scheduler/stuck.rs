//! A worker among stewards that are stuck, on a node that is well.

use std::sync::atomic::Ordering::Relaxed;

use regraft_job::protocol::LeaseTerms;
use regraft_node::{BoxFuture, Bytes, GroupHandle, Host, Reading, Service};
use regraft_rules::Library;
use regraft_search::Memory;
use regraft_steward::Stewards;
use regraft_store::{GroupId, Wire};
use tokio::sync::watch;

use super::*;
use crate::fixture::opening;
use crate::job::OpenJob;

const SMALL: GroupId = GroupId([1; 16]);

fn offer(grant: Grant) -> Bytes {
    let offer = Offer {
        grant,
        is_frugal: false,
        feed: None,
        quote: Quote::default(),
    };
    Answer::Offer(offer.into()).to_bytes().into()
}

fn asker(is_downloading: fn(&Client) -> bool) -> Asker {
    Asker {
        worker: 0,
        only: None,
        priority: None,
        core_share: None,
        has_peers: true,
        is_downloading,
        asks: Arc::default(),
    }
}

/// Grants a first pass of the small circuit at once, and of any other once the flag is set.
struct Stuck(watch::Receiver<bool>);

impl Service for Stuck {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, group: GroupId, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            let mut flag = self.0.clone();
            flag.wait_for(|&it| it || group == SMALL).await.unwrap();
            let grant = Grant::New {
                lease: Default::default(),
                tile: Default::default(),
                terms: LeaseTerms {
                    is_fresh: true,
                    ..LeaseTerms::default()
                },
                effort: Default::default(),
            };
            offer(grant)
        })
    }

    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

/// The pool of a job with a small circuit, and three that are a billion times as likely to be drawn.
async fn pool(host: &Host) -> Arc<WorkerPool> {
    let client = host.client();
    let job = Arc::new(OpenJob::new(&client, &opening("a", 1)));
    let circuit = |id: u8| {
        let mut opening = opening(&id.to_string(), id);
        opening.region.cost = Cost::new(0, i64::from(id > 1) << 30);
        (opening.job_gates, opening.job_circuits) = (u64::MAX, 4);
        Arc::new(CircuitHandle::new(&client, job.clone(), &opening))
    };
    let pool = WorkerPool::new(host, Stewards::new(host.client(), 0).unwrap().into(), 1);
    pool.set_circuits(Some([1, 2, 3, 4].map(circuit).into()));
    let setting = Setting {
        checker: regraft_check::Checker::new(Library::builtin()).into(),
        memory: Memory::new(Library::builtin()).into(),
        coupling: None,
    };
    for circuit in pool.circuits().iter() {
        assert!(circuit.setting.set(setting.clone()).is_ok());
    }
    pool
}

#[tokio::test]
async fn stuck_stewards_keep_no_worker_idle_for_ten_seconds_and_their_late_first_passes_are_taken()
{
    let (host, (flag, is_free)) = (Host::in_process(), watch::channel(false));
    host.set_service(Arc::new(Stuck(is_free)));
    let (pool, asks) = (pool(&host).await, Arc::default());
    let next = async || {
        let asker = Asker {
            asks: Arc::clone(&asks),
            ..asker(|_| false)
        };
        let leased = pool.next_lease(asker, Standpoint::Idle);
        let leased = timeout(Duration::from_secs(10), leased).await;
        leased.expect("the worker idles").unwrap().circuit.clone()
    };
    assert_eq!(next().await.group, SMALL);

    flag.send_replace(true);
    while pool.circuits().iter().any(|it| it.has_arrivals()) {
        sleep(IDLE).await;
    }
    let mut late = Vec::new();
    for _ in 0..3 {
        late.push(next().await.name.clone());
    }
    late.sort();
    assert_eq!(late, ["2", "3", "4"]);
}

/// How many stewards a worker has asked after so many `seconds` on a node that keeps receiving long answers,
/// or `None` if it has a tile by then.
async fn asked_while_downloading(seconds: u64) -> Option<usize> {
    let (host, (_flag, is_free)) = (Host::in_process(), watch::channel(false));
    host.set_service(Arc::new(Stuck(is_free)));
    let pool = pool(&host).await;
    tokio::time::pause();
    let asker = asker(|_| true);
    let leased = pool.next_lease(asker, Standpoint::Idle);
    timeout(Duration::from_secs(seconds), leased).await.err()?;
    let circuits = pool.circuits();
    Some(circuits.iter().filter(|it| it.has_arrivals()).count())
}

#[tokio::test]
async fn a_worker_behind_a_slow_link_asks_for_one_first_pass_at_a_time() {
    assert_eq!(asked_while_downloading(6).await, Some(1));
}

#[tokio::test]
async fn a_stuck_steward_does_not_hold_a_worker_whose_node_is_downloading() {
    assert_eq!(asked_while_downloading(10).await, None, "the worker idles");
}

#[tokio::test]
async fn a_first_pass_that_came_late_is_left_to_the_worker_that_has_it() {
    let (host, (flag, is_free)) = (Host::in_process(), watch::channel(false));
    host.set_service(Arc::new(Stuck(is_free)));
    let pool = pool(&host).await;
    let circuit = pool.circuits().last().unwrap().clone();
    assert!(circuit.group != SMALL && circuit.prospect(1, false).is_some());
    circuit.note_arrival();
    let answer = async {
        sleep(STEWARD_PATIENCE.0 + IDLE).await;
        flag.send_replace(true);
    };
    let asking = pool.clone().ask(circuit.clone(), LeaseAsk::default(), None);
    assert!(tokio::join!(asking, answer).0.is_some());
    assert!(circuit.prospect(1, false).is_none(), "another asks for it");
    assert!(circuit.prospect(0, true).is_some());
}

#[tokio::test]
async fn a_first_pass_that_is_arriving_is_left_to_the_worker_that_asked() {
    let pool = pool(&Host::in_process()).await;
    let circuit = pool.circuits()[0].clone();
    circuit.is_slow.store(true, Relaxed);
    assert!(circuit.prospect(1, false).is_none(), "another asks for it");
    circuit.is_slow.store(false, Relaxed);
    assert!(circuit.prospect(1, false).is_some());
}

#[tokio::test]
async fn a_worker_with_a_tile_asks_for_no_other_while_a_first_pass_is_arriving() {
    let (host, (_flag, is_free)) = (Host::in_process(), watch::channel(true));
    host.set_service(Arc::new(Stuck(is_free)));
    let pool = pool(&host).await;
    let [own, arriving] = [0, 1].map(|at| pool.circuits()[at].clone());
    tokio::time::pause();
    arriving.is_slow.store(true, Relaxed);
    let asker = asker(|_| true);
    let (worker, lease) = ((0, Arc::default()), Default::default());
    let held = Held {
        holding: Holding::start(&pool.runtime, worker, own, lease, Vec::new()),
        cost: Cost::ZERO,
        published: None,
    };
    let mut leased = std::pin::pin!(pool.next_lease(asker, Standpoint::Holding(held)));
    let early = timeout(Duration::from_secs(5), &mut leased).await;
    assert!(early.is_err(), "it has taken a share of the link");
    arriving.is_slow.store(false, Relaxed);
    let late = timeout(Duration::from_secs(5), leased).await;
    assert!(late.is_ok_and(|it| it.is_some()));
}

/// Has no tile to lease, as during a first pass.
struct Full;

impl Service for Full {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, _: GroupId, ask: Bytes) -> BoxFuture<'static, Bytes> {
        let grant = match Ask::from_bytes(&ask).unwrap() {
            Ask::Call(Call::Lease(ask)) if ask.wants_standby => Grant::Standby {
                tile: Default::default(),
            },
            _ => Grant::Wait,
        };
        Box::pin(async move {
            sleep(IDLE).await;
            offer(grant)
        })
    }

    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

#[tokio::test]
async fn a_worker_whose_job_has_ended_takes_a_standby_of_another() {
    let host = Host::in_process();
    host.set_service(Arc::new(Full));
    let (pool, client, earlier) = (pool(&host).await, host.client(), opening("e", 9));
    let job = Arc::new(OpenJob::new(&client, &earlier));
    let ended = Arc::new(CircuitHandle::new(&client, job, &earlier));
    ended.end();
    tokio::time::pause();
    let leased = pool.next_lease(asker(|_| false), Standpoint::Waiting(ended));
    let leased = timeout(Duration::from_secs(5), leased).await;
    let grant = leased.expect("the worker idles").unwrap().grant;
    assert!(matches!(grant, Grant::Standby { .. }));
}
