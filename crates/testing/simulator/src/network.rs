//! The packets between machines, and the ends of the connections that they are for.
//!
//! A connection's two ends have the numbers `2n` and `2n + 1`. The packets for one end arrive in order, and
//! once one is lost, that end gets no later one.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::task::Waker;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::MachineId;

/// Latencies are exponential, and the longest is so many times their mean.
const LONGEST_TO_MEAN: f64 = 5.0;

/// What becomes of the packets from one machine to another.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Passage {
    #[default]
    Open,
    Held,
    Lost,
}

pub(crate) enum Packet {
    /// Asks for a connection to this port.
    Open(u16),
    Data(Vec<u8>),
    Close,
    Reset,
}

pub(crate) type EndId = usize;

/// One end of a connection.
pub(crate) struct End {
    pub machine: MachineId,
    pub is_open: bool,
    pub unread: VecDeque<Vec<u8>>,
    /// Whether its peer has closed, so that nothing follows `unread`.
    pub is_at_end: bool,
    pub error: Option<ErrorKind>,
    /// How many of its packets its peer has yet to read.
    pub outstanding: usize,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
    has_lost_a_packet: bool,
    /// When the last packet for it is due.
    due_ms: u64,
}

/// The connections that a port has yet to accept.
#[derive(Default)]
pub(crate) struct Backlog {
    pub ends: VecDeque<EndId>,
    pub acceptor: Option<Waker>,
}

#[derive(Default)]
struct Link {
    passage: Passage,
    held: Vec<(EndId, Packet)>,
}

pub(crate) struct Network {
    pub ports: BTreeMap<(MachineId, u16), Backlog>,
    pub ends: Vec<End>,
    /// By sender and receiver.
    links: BTreeMap<(MachineId, MachineId), Link>,
    /// By when they are due.
    in_flight: BTreeMap<u64, Vec<(EndId, Packet)>>,
    now_ms: u64,
    longest_ms: u64,
    /// What each packet between two machines takes besides.
    pub distance_ms: u64,
    random: Xoshiro256PlusPlus,
}

pub(crate) fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

impl Network {
    pub fn new(seed: u64, longest_latency: Duration) -> Self {
        Self {
            ports: BTreeMap::new(),
            ends: Vec::new(),
            links: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            now_ms: 0,
            longest_ms: longest_latency.as_millis() as u64,
            distance_ms: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Returns the caller's end, which later either is open or has an error.
    pub fn connect(&mut self, caller: MachineId, (callee, port): (MachineId, u16)) -> EndId {
        let id = self.ends.len();
        self.ends.extend([caller, callee].map(|machine| End {
            machine,
            is_open: false,
            unread: VecDeque::new(),
            is_at_end: false,
            error: None,
            outstanding: 0,
            reader: None,
            writer: None,
            has_lost_a_packet: false,
            due_ms: 0,
        }));
        self.send(id, Packet::Open(port));
        id
    }

    pub fn close(&mut self, id: EndId) {
        let end = &mut self.ends[id];
        (end.is_open, end.reader, end.writer) = (false, None, None);
        let has_read_all = std::mem::take(&mut end.unread).is_empty();
        match end.error.replace(ErrorKind::NotConnected) {
            Some(_) => {}
            None if has_read_all => self.send(id, Packet::Close),
            None => self.send(id, Packet::Reset),
        }
    }

    pub fn send(&mut self, from: EndId, packet: Packet) {
        let to = from ^ 1;
        if self.link_to(to).passage == Passage::Lost {
            return self.arrive(to, packet);
        }
        let is_local = self.ends[from].machine == self.ends[to].machine;
        let share = (-(1.0 - self.random.random::<f64>()).ln() / LONGEST_TO_MEAN).min(1.0);
        let latency_ms = self.distance_ms + (share * self.longest_ms as f64) as u64;
        let latency_ms = latency_ms * u64::from(!is_local);
        let due_ms = &mut self.ends[to].due_ms;
        *due_ms = (self.now_ms + latency_ms).max(*due_ms);
        (self.in_flight.entry(*due_ms).or_default()).push((to, packet));
    }

    /// Delivers all that is due by `now`.
    pub fn advance(&mut self, now: Duration) {
        self.now_ms = now.as_millis() as u64;
        while let Some(due) = (self.in_flight.first_entry()).filter(|it| *it.key() <= self.now_ms) {
            for (to, packet) in due.remove() {
                self.arrive(to, packet);
            }
        }
    }

    pub fn set_passage(&mut self, from: MachineId, to: MachineId, passage: Passage) {
        let link = self.links.entry((from, to)).or_default();
        link.passage = passage;
        for (to, packet) in std::mem::take(&mut link.held) {
            self.arrive(to, packet);
        }
    }

    fn link_to(&mut self, to: EndId) -> &mut Link {
        let machines = (self.ends[to ^ 1].machine, self.ends[to].machine);
        self.links.entry(machines).or_default()
    }

    fn arrive(&mut self, to: EndId, packet: Packet) {
        let link = self.link_to(to);
        match (link.passage, packet) {
            (Passage::Held, packet) => link.held.push((to, packet)),
            (Passage::Lost, Packet::Open(_)) => self.fail(to ^ 1, ErrorKind::ConnectionRefused),
            (Passage::Lost, _) => self.ends[to].has_lost_a_packet = true,
            (Passage::Open, packet) => self.deliver(to, packet),
        }
    }

    fn deliver(&mut self, to: EndId, packet: Packet) {
        let end = &mut self.ends[to];
        match packet {
            Packet::Open(port) => return self.open(to, port),
            Packet::Reset => return self.fail(to, ErrorKind::ConnectionReset),
            _ if !end.is_open => return self.send(to, Packet::Reset),
            _ if end.has_lost_a_packet => return,
            Packet::Data(bytes) => end.unread.push_back(bytes),
            Packet::Close => end.is_at_end = true,
        }
        wake(&mut end.reader);
    }

    fn open(&mut self, callee: EndId, port: u16) {
        let Some(backlog) = self.ports.get_mut(&(self.ends[callee].machine, port)) else {
            return self.fail(callee ^ 1, ErrorKind::ConnectionRefused);
        };
        backlog.ends.push_back(callee);
        wake(&mut backlog.acceptor);
        for end in &mut self.ends[callee - 1..=callee] {
            end.is_open = end.error.is_none();
            wake(&mut end.reader);
        }
    }

    fn fail(&mut self, id: EndId, error: ErrorKind) {
        let end = &mut self.ends[id];
        (end.is_open, end.error) = (false, Some(error));
        wake(&mut end.reader);
        wake(&mut end.writer);
    }
}
