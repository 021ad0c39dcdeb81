//! A group on a perfect network, for tests that tell one story each.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use regraft_store::{
    Batch, Config, Digest, Generations, GroupId, Limits, Message, Output, Receipt, Refusal,
    Replica, Request, Response, StartId, Token, Wire,
};
use regraft_store_sim::simulation::{SimDisk, config, open};

pub struct Group {
    pub id: GroupId,
    pub limits: Limits,
    pub replicas: Vec<Option<Replica>>,
    pub disks: Vec<SimDisk>,
    pub starts: Vec<StartId>,
    /// What each start is told of moves.
    pub generations: Generations,
    pub are_seats_confirmed: bool,
    pub holds_files: bool,
    /// Seats that run but can neither send nor hear.
    pub cut_off: Vec<usize>,
    /// A seat whose answers to fetches are lost.
    pub loses_pages: Option<usize>,
    pub messages: usize,
    pub message_bytes: usize,
    replies: BTreeMap<Token, Response>,
    serial: u64,
    now_ms: u64,
}

impl Group {
    /// A group with no machine running.
    pub fn new(id: GroupId, size: usize, limits: Limits) -> Self {
        Self {
            id,
            limits,
            replicas: (0..size).map(|_| None).collect(),
            disks: (0..size).map(|_| SimDisk::default()).collect(),
            starts: vec![StartId(0); size],
            generations: Generations::default(),
            are_seats_confirmed: true,
            holds_files: false,
            cut_off: Vec::new(),
            loses_pages: None,
            messages: 0,
            message_bytes: 0,
            replies: BTreeMap::new(),
            serial: 0,
            now_ms: 0,
        }
    }

    /// A running group that has saved its input.
    pub fn running((id, input): (GroupId, Vec<Batch>), size: usize, limits: Limits) -> Self {
        let mut group = Self::new(id, size, limits);
        (0..size).for_each(|seat| group.start(seat));
        group.wait(100);
        for batch in input {
            group.save(0, batch).unwrap();
        }
        group
    }

    pub fn start(&mut self, seat: usize) {
        self.serial += 1;
        self.starts[seat] = StartId(self.serial);
        self.replicas[seat] = None;
        let config = config(
            self.id,
            seat,
            self.replicas.len(),
            self.serial,
            &self.limits,
        );
        let config = Config {
            generations: self.generations,
            are_seats_confirmed: self.are_seats_confirmed,
            holds_files: self.holds_files,
            ..config
        };
        self.replicas[seat] = Some(open(config, &self.disks[seat]).unwrap());
    }

    pub fn cut_power(&mut self, seat: usize) {
        self.replicas[seat] = None;
        self.disks[seat].lose_power(&mut Rng::with_seed(self.serial));
    }

    pub fn destroy(&mut self, seat: usize) {
        self.replicas[seat] = None;
        self.disks[seat] = SimDisk::default();
    }

    pub fn replica(&mut self, seat: usize) -> &mut Replica {
        self.replicas[seat].as_mut().unwrap()
    }

    /// Delivers messages until there are none, with the clock standing still.
    pub fn settle(&mut self) {
        let mut flying: VecDeque<(usize, Vec<u8>)> = VecDeque::new();
        loop {
            for (from, replica) in self.replicas.iter_mut().enumerate() {
                let Some(replica) = replica else { continue };
                replica.tick(self.now_ms);
                replica.sync().unwrap();
                for output in replica.take_outputs() {
                    match output {
                        Output::Reply(token, response) => {
                            assert!(self.replies.insert(token, response).is_none())
                        }
                        Output::Send(to, message) => {
                            let bytes = message.to_bytes();
                            self.messages += 1;
                            self.message_bytes += bytes.len();
                            let is_lost = self.loses_pages == Some(from)
                                && format!("{message:?}").contains("Fetched");
                            let passes = !is_lost
                                && !self.cut_off.contains(&from)
                                && !self.cut_off.contains(&to.index());
                            flying.extend(passes.then_some((to.index(), bytes)));
                        }
                    }
                }
            }
            if flying.is_empty() {
                return;
            }
            for (to, bytes) in flying.drain(..) {
                if let Some(replica) = &mut self.replicas[to] {
                    replica.receive(Message::from_bytes(&bytes).unwrap());
                }
            }
        }
    }

    pub fn wait(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now_ms += 10;
            self.settle();
        }
    }

    pub fn send(&mut self, seat: usize, request: Request) -> Token {
        self.serial += 1;
        let token = Token(self.serial);
        self.replica(seat).request(token, request);
        self.settle();
        token
    }

    pub fn reply(&mut self, token: Token) -> Option<Response> {
        self.replies.remove(&token)
    }

    pub fn ask(&mut self, seat: usize, request: Request) -> Result<Response, Refusal> {
        let token = self.send(seat, request);
        for _ in 0..1_000 {
            match self.reply(token) {
                Some(Response::Refused(refusal)) => return Err(refusal),
                Some(response) => return Ok(response),
                None => self.wait(10),
            }
        }
        panic!("a request was never answered");
    }

    pub fn save(&mut self, seat: usize, batch: Batch) -> Result<Receipt, Refusal> {
        match self.ask(seat, Request::Save(batch))? {
            Response::Saved(receipt) => Ok(receipt),
            other => panic!("{other:?}"),
        }
    }

    pub fn digest(&mut self, seat: usize) -> Result<Digest, Refusal> {
        match self.ask(seat, Request::Digest)? {
            Response::Digest(digest) => Ok(digest),
            other => panic!("{other:?}"),
        }
    }

    /// The digest on which all replicas agree.
    pub fn agreed(&mut self) -> Digest {
        self.wait(500);
        let digests: Vec<_> = (0..self.replicas.len())
            .map(|seat| self.digest(seat).unwrap())
            .collect();
        assert!(
            digests.iter().all(|digest| *digest == digests[0]),
            "{digests:?}"
        );
        digests[0]
    }
}
