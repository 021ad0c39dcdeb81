//! The five replicas of the simulated circuit, and their stewards.

use std::collections::VecDeque;
use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_job::protocol::{Answer, Call, GainCounts, Tally, Term};
use regraft_rules::Library;
use regraft_runtime::collections::HashMap;
use regraft_steward::{Finding, Steward, Succession, Ticket};
use regraft_store::{Batch, Input, Output, Record, Replica, Request, Response, Token};

use super::TICK_MS;
use crate::outbox::load;

const SEATS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Well,
    /// Its node works hard, and its steward has a turn now and then.
    Busy,
    /// Likewise, but its node does nothing meanwhile.
    Starved,
    Dead,
}

pub struct Seat {
    pub health: Health,
    steward: Steward,
    succession: Succession,
    calls: Vec<(Ticket, Call)>,
    /// Its probe, and when that is late.
    probe: Option<(Ticket, u64)>,
}

pub struct Group {
    pub seats: Vec<Seat>,
    /// The latest that is saved.
    pub term: Term,
    pub selected_ms: u64,
    pub answers: HashMap<Ticket, Answer>,
    tickets: Ticket,
    replica: Replica,
    /// The batches that the store has yet to check, the steps that it has done of the first, and
    /// how many it does in a millisecond.
    backlog: VecDeque<(Ticket, Batch)>,
    checked: u64,
    speed: u64,
    /// The gain of the saved diffs, and the input's cost.
    saved_gain: i64,
    input_cost: i64,
}

impl Group {
    pub fn new(circuit: &Circuit, speed: u64) -> Self {
        let library = Library::builtin();
        let input = Input {
            library: &library,
            circuit,
            frame: &[],
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let seat = |seat| Seat {
            health: Health::Well,
            steward: Steward::new(u64::from(seat) << 32),
            succession: Succession::new(seat, SEATS, circuit.gates.len() as u64, 0),
            calls: Vec::new(),
            probe: None,
        };
        let mut group = Self {
            seats: (0..SEATS as u8).map(seat).collect(),
            term: Term::default(),
            selected_ms: 0,
            answers: HashMap::default(),
            tickets: 0,
            replica: Replica::in_memory(id, Arc::default()),
            backlog: VecDeque::new(),
            checked: 0,
            speed,
            saved_gain: 0,
            input_cost: library.gate_set().cost_of(circuit).two_qubit,
        };
        batches
            .into_iter()
            .for_each(|it| save(&mut group.replica, it));
        group
    }

    /// Sends `call` to the steward in office. It is lost if that one is dead or is replaced.
    pub fn call(&mut self, call: Call) -> Ticket {
        self.tickets += 1;
        self.seats[usize::from(self.term.seat)]
            .calls
            .push((self.tickets, call));
        self.tickets
    }

    /// Queues a batch that removes `gain`. It is answered once it is saved.
    pub fn save(&mut self, batch: Batch, gain: i64) -> Ticket {
        self.tickets += 1;
        self.saved_gain += gain;
        self.backlog.push_back((self.tickets, batch));
        self.tickets
    }

    pub fn complain(&mut self, now_ms: u64) {
        for seat in &mut self.seats {
            seat.succession.complain(self.term, now_ms);
        }
    }

    /// What has become of all gain that was sent to the store, by the count of a fresh steward.
    pub fn gain(&mut self) -> GainCounts {
        for (_, batch) in std::mem::take(&mut self.backlog) {
            save(&mut self.replica, batch);
        }
        let mut steward = Steward::new(u64::MAX);
        while let Some(news) = steward.reading(true).news(&mut self.replica).unwrap() {
            steward.absorb(news, 0);
        }
        let mut tally = Tally::default();
        steward.count(&mut tally);
        let saved = self.replica.diffs(0..self.replica.saved_diffs()).unwrap();
        let library = Library::builtin();
        let gains = saved
            .iter()
            .map(|it| it.rewrite.gain(library.gate_set()).two_qubit);
        assert_eq!(
            tally.saved.1,
            gains.sum::<i64>(),
            "it counts its forerunners' diffs"
        );
        let kept = self.input_cost - steward.quote(0).unwrap().cost.two_qubit;
        GainCounts {
            saved: self.saved_gain,
            redone: self.saved_gain - kept,
            undone: 0,
        }
    }

    fn can_save(&self) -> bool {
        self.seats
            .iter()
            .filter(|it| it.health != Health::Dead)
            .count()
            >= 3
    }

    pub fn tick(&mut self, now_ms: u64) {
        self.checked += if self.can_save() {
            self.speed * TICK_MS
        } else {
            0
        };
        while let Some((ticket, batch)) = self
            .backlog
            .pop_front_if(|(_, it)| u64::from(load(it)) <= self.checked)
        {
            self.checked -= u64::from(load(&batch));
            save(&mut self.replica, batch);
            self.answers.insert(ticket, Answer::Done);
        }
        if self.backlog.is_empty() {
            self.checked = 0;
        }
        for at in 0..SEATS {
            let seat = &mut self.seats[at];
            match seat.health {
                Health::Dead => {
                    seat.steward.resign();
                    seat.calls.clear();
                    continue;
                }
                Health::Busy | Health::Starved if !now_ms.is_multiple_of(900) => continue,
                _ => {}
            }
            if seat.succession.learn(self.term, now_ms) {
                seat.steward.resign();
                (seat.calls, seat.probe) = (
                    if seat.succession.leads() {
                        std::mem::take(&mut seat.calls)
                    } else {
                        Vec::new()
                    },
                    None,
                );
            }
            match seat.succession.leads() {
                true => self.lead(at, now_ms),
                false => self.watch(at, now_ms),
            }
        }
    }

    fn lead(&mut self, at: usize, now_ms: u64) {
        let can_save = self.can_save();
        let Seat { steward, calls, .. } = &mut self.seats[at];
        let notes = self.replica.notes(0).unwrap();
        if notes
            .iter()
            .any(|note| note[..] == *Steward::FIRST_PASS_NOTE)
        {
            steward.read_first_pass_note();
        }
        while let Some(news) = steward.reading(true).news(&mut self.replica).unwrap() {
            steward.absorb(news, now_ms);
        }
        for (ticket, call) in calls.drain(..) {
            steward.hear(ticket, call, now_ms);
        }
        if let Some(selection) = steward.propose(now_ms).filter(|_| can_save) {
            let id = selection.id();
            save(&mut self.replica, Record::from(selection).into());
            steward.settle(id, true);
            self.selected_ms = now_ms;
        }
        while let Some((ticket, answer)) = steward.answer(now_ms) {
            self.answers.extend(answer.map(|answer| (ticket, answer)));
        }
        if steward.take_first_pass_note() && can_save {
            let note = Record::Note(Steward::FIRST_PASS_NOTE.into());
            save(&mut self.replica, note.into());
        }
        steward.count(&mut Tally::default());
    }

    fn watch(&mut self, at: usize, now_ms: u64) {
        let (stats, seat) = (self.replica.stats(), &mut self.seats[at]);
        seat.succession
            .observe(stats.saved, stats.selections, now_ms);
        if let Some(probe) = seat.succession.probe(now_ms) {
            let ticket = self.call(Call::Probe { diffs: probe.diffs });
            self.seats[at].probe = Some((ticket, now_ms + probe.patience_ms));
        }
        let Some((ticket, late_ms)) = self.seats[at].probe else {
            return;
        };
        let is_fit = self.seats[at].health == Health::Well && self.can_save();
        let finding = match self.seats[usize::from(self.term.seat)].health {
            _ if self.answers.remove(&ticket).is_some() => Finding::Serving,
            Health::Dead => Finding::Dead,
            _ if now_ms < late_ms => return,
            Health::Busy => Finding::Busy,
            Health::Well | Health::Starved if is_fit => Finding::Slow,
            Health::Well | Health::Starved => Finding::Isolated,
        };
        let (can_save, seat) = (self.can_save(), &mut self.seats[at]);
        seat.probe = None;
        if let Some(term) = seat.succession.conclude(finding, now_ms) {
            if can_save {
                self.term = self.term.max(Term::from_note(&term.to_note()).unwrap());
            }
            seat.succession.end_claim(now_ms);
        }
    }
}

fn save(replica: &mut Replica, batch: Batch) {
    replica.request(Token(0), Request::Save(batch));
    replica.sync().unwrap();
    let reply = replica.take_outputs().pop();
    assert!(
        matches!(reply, Some(Output::Reply(_, Response::Saved(_)))),
        "{reply:?}"
    );
}
