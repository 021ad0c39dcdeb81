//! A simulated worker: the real cycle and search, with its requests as plain data.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_circuit::Cost;
use regraft_diff::{GateId, Placed, Tile};
use regraft_job::pace::{OVERDUE_MS, turn_ms};
use regraft_job::protocol::{
    Answer, Beat, Call, Claim, Grant, LeaseAsk, LeaseName, LeaseTerms, Progress, Shipment, Term,
};
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Memory, Searcher, TileSearch};
use regraft_steward::Ticket;
use regraft_store::{Batch, Record};

use super::group::Group;
use super::{JOB_MS, WORKERS};
use crate::cycle::{Cycle, Facts, Step};
use crate::outbox::load;

/// Tries in a millisecond. Walks are slowed, since the test has one core for all workers.
const FIRST_PASS_SPEED: u64 = 300;
const WALKING_SPEED: u64 = 15;
/// A search is taken in slices of this length.
const SLICE_MS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Lease,
    Publish,
    Beat,
}

/// A call that has no answer yet.
struct Pending {
    call: Call,
    ticket: Ticket,
    term: Term,
    overdue_ms: u64,
}

struct Run {
    search: TileSearch,
    cycle: Cycle,
    lease: Option<(LeaseName, LeaseTerms)>,
    cost: Cost,
    unreported_ms: u64,
}

pub struct Worker {
    id: u64,
    searcher: Searcher,
    run: Option<Run>,
    /// Every lease that it has had, with the tile's gates.
    holdings: BTreeMap<LeaseName, (LeaseTerms, Vec<GateId>)>,
    last_steward: Option<u64>,
    pending: BTreeMap<Action, Pending>,
    /// Harvests with their gains, and the saving of the first.
    outbox: VecDeque<(Progress, Batch, i64)>,
    saving: Option<Ticket>,
    busy_until_ms: u64,
    beat_ms: u64,
    pub longest_idle_ms: u64,
    /// When each of its leases began, with its terms and the size of its tile.
    pub tiles: Vec<(u64, LeaseTerms, usize)>,
}

impl Worker {
    pub fn new(id: u64, memory: Arc<Memory>, seed: u64) -> Self {
        Self {
            id,
            searcher: Searcher::new(memory, seed << 16 | id),
            run: None,
            holdings: BTreeMap::new(),
            last_steward: None,
            pending: BTreeMap::new(),
            outbox: VecDeque::new(),
            saving: None,
            busy_until_ms: 0,
            beat_ms: 0,
            longest_idle_ms: 0,
            tiles: Vec::new(),
        }
    }

    pub fn tick(&mut self, group: &mut Group, now_ms: u64) {
        for (action, pending) in std::mem::take(&mut self.pending) {
            match group.answers.remove(&pending.ticket) {
                Some(Answer::Unclaimed(lease)) => {
                    let (terms, gates) = self.holdings[&lease].clone();
                    let (worker, gates) = (self.id, Claim::pack(gates));
                    group.call(Call::Claim(Claim {
                        lease,
                        worker,
                        terms,
                        gates,
                    }));
                    self.send(group, action, pending.call, now_ms);
                }
                Some(answer) => self.take(group, answer, pending.call, now_ms),
                None if pending.term != group.term => {
                    self.send(group, action, pending.call, now_ms)
                }
                None => {
                    if now_ms >= pending.overdue_ms {
                        group.complain(now_ms);
                    }
                    self.pending.insert(action, pending);
                }
            }
        }
        self.ship(group, now_ms);
        if let Some((lease, terms)) = self.run.as_ref().and_then(|run| run.lease)
            && now_ms >= self.beat_ms + terms.beat_ms
            && !self.pending.contains_key(&Action::Beat)
        {
            self.beat_ms = now_ms;
            self.send(
                group,
                Action::Beat,
                Call::Beat(Beat {
                    lease,
                    core_share: None,
                }),
                now_ms,
            );
        }
        while now_ms >= self.busy_until_ms && self.step(group, now_ms) {}
        self.longest_idle_ms =
            (self.longest_idle_ms).max(now_ms.saturating_sub(self.busy_until_ms));
    }

    fn send(&mut self, group: &mut Group, action: Action, call: Call, now_ms: u64) {
        let pending = Pending {
            ticket: group.call(call.clone()),
            call,
            term: group.term,
            overdue_ms: now_ms + turn_ms(WORKERS as usize) + OVERDUE_MS,
        };
        self.pending.insert(action, pending);
    }

    fn take(&mut self, group: &mut Group, answer: Answer, call: Call, now_ms: u64) {
        match (answer, &mut self.run) {
            (Answer::Admission(true, _), _) => {
                let (_, batch, gain) = &self.outbox[0];
                self.saving = Some(group.save(batch.clone(), *gain));
            }
            (Answer::Admission(false, _), _) => {
                if let Call::Publish(_, shipment) = call {
                    self.send(
                        group,
                        Action::Publish,
                        Call::Publish(Vec::new(), shipment),
                        now_ms,
                    );
                }
            }
            (Answer::Revoked, Some(run)) => {
                run.lease = None;
                run.cycle.revoke();
            }
            (Answer::Offer(offer), run) => {
                self.last_steward = Some(offer.quote.steward);
                match (offer.grant, run) {
                    (
                        Grant::New {
                            lease,
                            tile,
                            terms,
                            effort,
                        },
                        _,
                    ) => {
                        self.begin(tile, Some((lease, terms)), effort, now_ms);
                    }
                    (Grant::Standby { tile }, _) => {
                        self.begin(tile, None, Effort::default(), now_ms)
                    }
                    (Grant::Extend { search_ms }, Some(run)) => {
                        let (is_behind, is_exhausted) =
                            (offer.quote.backlog_ms > 0, run.search.is_exhausted());
                        run.cycle.extend(search_ms, is_behind, is_exhausted, now_ms);
                    }
                    (Grant::Recall, Some(run)) => run.cycle.recall(),
                    _ => self.ask(group, now_ms),
                }
            }
            _ => {}
        }
    }

    fn begin(
        &mut self,
        tile: Tile,
        lease: Option<(LeaseName, LeaseTerms)>,
        effort: Effort,
        now_ms: u64,
    ) {
        if self
            .run
            .as_ref()
            .is_some_and(|run| run.cycle.must_release(true))
        {
            self.publish(true);
        }
        self.holdings
            .extend(lease.map(|(name, terms)| (name, (terms, tile.gates.ids.clone()))));
        (self.tiles).extend(lease.map(|(_, terms)| (now_ms, terms, tile.gates.ids.len())));
        self.beat_ms = now_ms;
        self.run = Some(Run {
            cost: Library::builtin().gate_set().cost_of(&tile.gates.circuit),
            search: self.searcher.open(tile, None, effort),
            cycle: Cycle::new(lease.map(|(_, terms)| terms), now_ms),
            lease,
            unreported_ms: 0,
        });
    }

    fn ask(&mut self, group: &mut Group, now_ms: u64) {
        let ask = LeaseAsk {
            worker: self.id,
            held: self
                .run
                .as_ref()
                .and_then(|run| Some((run.lease?.0, run.cost))),
            wants_standby: self.run.is_none(),
            would_wait: true,
            has_unsaved: !self.outbox.is_empty(),
            last_steward: self.last_steward,
            expected_workers: WORKERS as u32,
            left_ms: JOB_MS - now_ms,
            ..LeaseAsk::default()
        };
        self.send(group, Action::Lease, Call::Lease(ask.into()), now_ms);
    }

    /// Takes the cycle's next step, and tells whether another follows at once.
    fn step(&mut self, group: &mut Group, now_ms: u64) -> bool {
        let Some(run) = &mut self.run else {
            if !self.pending.contains_key(&Action::Lease) {
                self.ask(group, now_ms);
            }
            return false;
        };
        let facts = Facts {
            is_open: true,
            is_exhausted: run.search.is_exhausted(),
            has_had_first_pass: run.search.has_had_first_pass(),
            is_clear: self.outbox.is_empty(),
            ..Facts::default()
        };
        match run.cycle.next(facts, now_ms) {
            Step::Search(ms) => {
                let ms = ms.min(SLICE_MS);
                let speed = if facts.has_had_first_pass {
                    WALKING_SPEED
                } else {
                    FIRST_PASS_SPEED
                };
                let budget = Budget {
                    until: None,
                    tries: Some(ms * speed),
                    credits: u32::MAX,
                    stop: &AtomicBool::new(false),
                };
                run.search.improve(&mut self.searcher, budget);
                run.unreported_ms += ms;
                self.busy_until_ms = now_ms + ms;
            }
            Step::Wait(_) | Step::Rest(_) => return false,
            Step::Publish => self.publish(false),
            Step::Release => self.publish(true),
            Step::Ask => {
                self.ship(group, now_ms);
                self.ask(group, now_ms);
            }
        }
        true
    }

    fn publish(&mut self, released: bool) {
        let run = self.run.as_mut().unwrap();
        let (lease, _) = run.lease.unwrap();
        let harvest = run.search.harvest(&mut self.searcher, u32::MAX);
        let progress = Progress {
            lease,
            released,
            ..Progress::of(
                &harvest,
                std::mem::take(&mut run.unreported_ms) as f64 / 1e3,
            )
        };
        run.cost -= harvest.gain;
        run.lease.take_if(|_| released);
        let (_, gates) = self.holdings.get_mut(&lease).unwrap();
        gates.extend(harvest.diffs.iter().flat_map(Placed::made));
        let batches = Batch::of_diffs(&harvest.diffs, |_| false).into_iter();
        let records = batches.flat_map(|batch| batch.records).collect();
        self.outbox
            .push_back((progress, Batch { records }, harvest.gain.two_qubit));
    }

    /// Takes the first harvest a stage further.
    fn ship(&mut self, group: &mut Group, now_ms: u64) {
        if self
            .saving
            .take_if(|it| group.answers.remove(it).is_some())
            .is_some()
        {
            self.outbox.pop_front();
        }
        if let Some((progress, batch, gain)) = self.outbox.front()
            && self.saving.is_none()
            && !self.pending.contains_key(&Action::Publish)
        {
            let last = batch.records.iter().rev().find_map(Record::as_diff);
            let shipment = last.map(|last| Shipment {
                worker: self.id,
                last: last.id(),
                load: load(batch),
                density: 1e3 * *gain as f32 / load(batch) as f32,
                waited_ms: 0,
            });
            self.send(
                group,
                Action::Publish,
                Call::Publish(vec![progress.clone()], shipment),
                now_ms,
            );
        }
    }
}
