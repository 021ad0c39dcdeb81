//! A network that loses, delays, reorders and repeats, and can be cut one way.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use regraft_store::Token;

/// A machine. The replicas are the first five; each client has one of its own. Later holders
/// of the seats come after those.
pub type Host = usize;

/// What crosses the network, in its real encoding.
#[derive(Clone)]
pub enum Packet {
    Peer(Vec<u8>),
    Request(Token, Vec<u8>),
    Reply(Token, Vec<u8>),
}

/// How badly the network behaves. The rates are in hundredths.
#[derive(Debug, Clone, Copy, Default)]
pub struct Weather {
    pub loss: u8,
    pub repeats: u8,
    /// The share of packets that are held for up to seconds, and so outlive their senders.
    pub stragglers: u8,
    pub delay_ms: u64,
}

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// The pairs (from, to) between which nothing passes.
    pub cuts: BTreeSet<(Host, Host)>,
    /// By time of arrival, then by order of sending.
    flying: BTreeMap<(u64, u64), (Host, Host, Packet)>,
    sent: u64,
}

impl Network {
    pub fn send(&mut self, from: Host, to: Host, packet: Packet, now_ms: u64, random: &mut Rng) {
        let Weather {
            loss,
            repeats,
            stragglers,
            delay_ms,
        } = self.weather;
        if self.cuts.contains(&(from, to)) || random.u8(..100) < loss {
            return;
        }
        let copies = 1 + usize::from(random.u8(..100) < repeats);
        for packet in std::iter::repeat_n(packet, copies) {
            let longest_ms = if random.u8(..100) < stragglers {
                3_000
            } else {
                delay_ms
            };
            self.sent += 1;
            let arrival = (now_ms + 1 + random.u64(..=longest_ms), self.sent);
            self.flying.insert(arrival, (from, to, packet));
        }
    }

    /// The next packet that is due, after its sender and its receiver.
    pub fn arrival(&mut self, now_ms: u64) -> Option<(Host, Host, Packet)> {
        self.flying
            .first_entry()
            .filter(|first| first.key().0 <= now_ms)
            .map(|first| first.remove())
    }
}
