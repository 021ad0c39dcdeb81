//! The bounded queues in front of one replica.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_runtime::sync::{Condvar, Mutex};
use regraft_runtime::time::Instant;
use regraft_store::{Message, Refusal, Request, Response, Seat};
use tokio::sync::oneshot;

use crate::Error;

/// Something for a replica to handle.
pub(super) enum Input {
    Request(Request, oneshot::Sender<Response>),
    Message(Message),
    /// The peer in this seat has become reachable.
    Nudge(Seat),
    /// The replica's timers must run again.
    Woken,
}

/// How much a lane may hold, and how much of it one round takes, by weight. Each is passed by at
/// most one input, so an input of any size gets through.
struct Quota {
    held: usize,
    per_round: usize,
}

/// The lanes in the order in which a round takes them: selections and short reads, long reads,
/// peers, and writers. Peers get more of a round than writers, so overload stops at the door.
const LANES: [Quota; 4] = [
    Quota {
        held: 32 << 20,
        per_round: 1 << 20,
    },
    Quota {
        held: 4_096 * PAGE_WEIGHT,
        per_round: 4 * PAGE_WEIGHT,
    },
    Quota {
        held: 32 << 20,
        per_round: 512 << 10,
    },
    Quota {
        held: 16 << 20,
        per_round: 128 << 10,
    },
];
const URGENT: usize = 0;
const PAGES: usize = 1;
const PEERS: usize = 2;
const BULK: usize = 3;
/// The weight of a read that may be answered with a full page.
const PAGE_WEIGHT: usize = 64 << 10;
/// A replica this far behind its peers' messages turns writers away, and they move to the others.
/// Their acknowledgements would have to wait behind that backlog.
const MAX_LAG: Duration = Duration::from_millis(100);
/// The weight of an input beside its records.
const OVERHEAD: usize = 256;

impl Input {
    fn lane(&self) -> usize {
        match self {
            Self::Request(request, _) if request.is_urgent() => URGENT,
            Self::Message(_) | Self::Nudge(_) | Self::Woken => PEERS,
            Self::Request(Request::Save(_), _) => BULK,
            Self::Request(..) => PAGES,
        }
    }

    /// The size of the records that it brings.
    pub fn record_bytes(&self) -> u64 {
        match self {
            Self::Request(Request::Save(_), _) | Self::Message(_) => {
                (self.weight() - OVERHEAD) as u64
            }
            _ => 0,
        }
    }

    fn weight(&self) -> usize {
        OVERHEAD
            + match self {
                Self::Request(Request::Save(batch), _) => batch.weight(),
                Self::Request(Request::Adopt(adoption), _) => adoption.weight(),
                Self::Request(
                    Request::Blob(_)
                    | Request::Follow(_)
                    | Request::Rewrite(_)
                    | Request::Contents(_)
                    | Request::Merges,
                    _,
                ) => PAGE_WEIGHT,
                Self::Message(message) => message.weight(),
                Self::Request(..) | Self::Nudge(_) | Self::Woken => 0,
            }
    }
}

#[derive(Default)]
struct Lane {
    inputs: VecDeque<Queued>,
    weight: usize,
}

struct Queued {
    input: Input,
    weight: usize,
    since: Instant,
}

pub(super) struct Inbox {
    /// `None` once closed.
    lanes: Mutex<Option<[Lane; 4]>>,
    filled: Condvar,
    has_status: Condvar,
    /// What to do at the next input, while no thread waits for it.
    stirred: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    pushed_back: AtomicU64,
}

fn is_idle(lanes: &Option<[Lane; 4]>) -> bool {
    lanes
        .as_ref()
        .is_some_and(|lanes| lanes.iter().all(|lane| lane.inputs.is_empty()))
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            lanes: Mutex::new(Some(Default::default())),
            filled: Condvar::default(),
            has_status: Condvar::default(),
            stirred: Mutex::new(None),
            pushed_back: AtomicU64::new(0),
        }
    }

    /// Queues `input`, unless it must be pushed back or the inbox is closed.
    pub fn push(&self, input: Input) -> Result<(), Error> {
        self.push_at(input, Instant::now())
    }

    fn push_at(&self, input: Input, now: Instant) -> Result<(), Error> {
        let (index, weight) = (input.lane(), input.weight());
        let mut guard = self.lanes.lock();
        let lanes = guard.as_mut().ok_or(Error::Deleted)?;
        let lags = lanes[PEERS]
            .inputs
            .front()
            .is_some_and(|oldest| now > oldest.since + MAX_LAG);
        let lane = &mut lanes[index];
        if lane.weight >= LANES[index].held || (lags && index == BULK) {
            let is_request = matches!(input, Input::Request(..));
            self.pushed_back.fetch_add(is_request.into(), Relaxed);
            return Err(Refusal::Busy.into());
        }
        let is_status = matches!(&input, Input::Message(it) if it.is_status());
        lane.weight += weight;
        lane.inputs.push_back(Queued {
            input,
            weight,
            since: now,
        });
        drop(guard);
        if is_status {
            self.has_status.notify_one();
        }
        self.notify();
        Ok(())
    }

    /// Takes one round's inputs, waiting for the first until `deadline`. `None` once closed.
    pub fn take_round(&self, deadline: Instant) -> Option<Vec<Input>> {
        let mut lanes = self.lanes.lock();
        self.filled
            .wait_while_until(&mut lanes, |lanes| is_idle(lanes), deadline);
        let mut round = Vec::new();
        for (lane, quota) in lanes.as_mut()?.iter_mut().zip(&LANES) {
            let before = lane.weight;
            while before - lane.weight < quota.per_round
                && let Some(Queued { input, weight, .. }) = lane.inputs.pop_front()
            {
                lane.weight -= weight;
                round.push(input);
            }
        }
        Some(round)
    }

    /// Takes the peers' statuses ahead of their turn, waiting for the first until `deadline`.
    pub fn take_statuses(&self, deadline: Instant) -> Vec<Input> {
        let is_status = |it: &Queued| matches!(&it.input, Input::Message(it) if it.is_status());
        let has_none = |lanes: &mut Option<[Lane; 4]>| {
            (lanes.as_ref()).is_some_and(|lanes| !lanes[PEERS].inputs.iter().any(is_status))
        };
        let mut lanes = self.lanes.lock();
        self.has_status
            .wait_while_until(&mut lanes, has_none, deadline);
        let Some(lane) = lanes.as_mut().map(|lanes| &mut lanes[PEERS]) else {
            return Vec::new();
        };
        let (statuses, others): (VecDeque<_>, _) = lane.inputs.drain(..).partition(is_status);
        lane.inputs = others;
        lane.weight -= statuses.iter().map(|it| it.weight).sum::<usize>();
        statuses.into_iter().map(|it| it.input).collect()
    }

    /// Whether it is open and nothing waits.
    pub fn is_empty(&self) -> bool {
        is_idle(&self.lanes.lock())
    }

    pub fn is_closed(&self) -> bool {
        self.lanes.lock().is_none()
    }

    /// Does `act`, which must be brief, once there is an input or the inbox is closed.
    pub fn when_stirred(&self, act: impl FnOnce() + Send + 'static) {
        let mut lanes = self.lanes.lock();
        if is_idle(&lanes) {
            // Gives back the queues' memory.
            *lanes = Some(Default::default());
            *self.stirred.lock() = Some(Box::new(act));
        } else {
            drop(lanes);
            act();
        }
    }

    /// Whether some lane holds more than the next round will take.
    pub fn is_backed_up(&self) -> bool {
        let lanes = self.lanes.lock();
        let mut quotas = lanes.iter().flatten().zip(&LANES);
        quotas.any(|(lane, quota)| lane.weight > quota.per_round)
    }

    /// How many requests have been pushed back.
    pub fn pushed_back(&self) -> u64 {
        self.pushed_back.load(Relaxed)
    }

    /// Drops all that waits, and ends the driver's loop.
    pub fn close(&self) {
        *self.lanes.lock() = None;
        self.notify();
    }

    fn notify(&self) {
        self.filled.notify_one();
        let act = self.stirred.lock().take();
        act.into_iter().for_each(|act| act());
    }
}

#[cfg(test)]
mod tests {
    use regraft_store::Record;

    use super::*;

    fn request(request: Request) -> Input {
        Input::Request(request, oneshot::channel().0)
    }

    #[test]
    fn a_flood_is_pushed_back_and_does_not_delay_urgent_requests() {
        let inbox = Inbox::new();
        let blob = || request(Request::Save(Record::Blob(vec![0; 1 << 20]).into()));
        let taken = (0..100).take_while(|_| inbox.push(blob()).is_ok()).count();
        assert_eq!(taken, LANES[BULK].held >> 20);
        assert_eq!(inbox.pushed_back(), 1);

        inbox.push(request(Request::Root)).unwrap();
        inbox.push(request(Request::Best)).unwrap();
        let round = inbox.take_round(Instant::now()).unwrap();
        assert!(matches!(
            round[..],
            [
                Input::Request(Request::Best, _),
                Input::Request(Request::Root, _),
                Input::Request(Request::Save(_), _)
            ]
        ));
        inbox.push(blob()).unwrap();
    }

    #[test]
    fn taking_statuses_leaves_all_else_in_its_order() {
        let (inbox, now) = (Inbox::new(), Instant::now());
        let inputs = [Input::Nudge(Seat(1)), request(Request::Best), Input::Woken];
        inputs
            .into_iter()
            .for_each(|input| inbox.push(input).unwrap());
        assert!(inbox.take_statuses(now).is_empty());
        let round = inbox.take_round(now).unwrap();
        assert!(matches!(
            round[..],
            [Input::Request(..), Input::Nudge(_), Input::Woken]
        ));
    }

    #[test]
    fn a_replica_that_lags_its_peers_turns_away_only_writers() {
        let (inbox, start) = (Inbox::new(), Instant::now());
        let write = || request(Request::Save(Record::Blob(vec![1]).into()));
        inbox.push_at(Input::Nudge(Seat(1)), start).unwrap();
        inbox.push_at(write(), start + MAX_LAG / 2).unwrap();

        let late = start + 2 * MAX_LAG;
        assert_eq!(inbox.push_at(write(), late), Err(Refusal::Busy.into()));
        inbox.push_at(request(Request::Best), late).unwrap();
        inbox.take_round(start).unwrap();
        inbox.push_at(write(), late).unwrap();
    }
}
