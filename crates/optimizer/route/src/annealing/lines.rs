//! A route as the world lines of its qubits.

use crate::{BRIDGE_COST, Device, Move, Qubit, SWAP_COST, Site, Task, merged_swap_cost};

/// Orders the events of a line. Its size means nothing.
pub(super) type Time = u32;

/// A swap there and back has six CNOTs, but two of them cancel later.
const HOP_TOLL: i32 = 4;
/// In place of an interaction's number: a swap, and either end of a line.
const SWAP: u32 = u32::MAX;
const END: u32 = u32::MAX - 1;

/// A swap or an interaction, as one of its qubits sees it.
#[derive(Clone, Copy)]
pub(super) struct Event {
    pub time: Time,
    pub interaction: u32,
    pub partner: Qubit,
    /// Where the qubit is afterwards.
    pub site: Site,
    /// Where an interaction's run starts on this qubit.
    pub run: u16,
    pub is_gadget: bool,
    /// What a swap of its pair saves by following it. It is 0 but for an interaction.
    pub merging: u8,
}

impl Event {
    pub fn swap(time: Time, partner: Qubit, site: Site) -> Self {
        Self {
            time,
            interaction: SWAP,
            partner,
            site,
            run: 0,
            is_gadget: false,
            merging: 0,
        }
    }

    fn end(time: Time, site: Site) -> Self {
        Self {
            interaction: END,
            ..Self::swap(time, Qubit::MAX, site)
        }
    }

    #[inline]
    pub fn is_swap(&self) -> bool {
        self.interaction == SWAP
    }

    #[inline]
    pub fn is_interaction(&self) -> bool {
        self.interaction < END
    }
}

/// Swaps are on the device's pairs, but an interaction may be at any distance, for a [`toll`].
///
/// Times rise strictly along a line, from an end at zero to one at the greatest time. Every other
/// event is on its partner's line too, at the same time.
pub(super) struct Lines {
    pub of: Vec<Vec<Event>>,
    /// For each site, the qubits that come to it, in time order.
    pub arrivals: Vec<Vec<(Time, Qubit)>>,
    /// For each interaction, the XOR of its sites, so that either gives the other.
    pub sites: Vec<Site>,
}

/// The CNOTs that an interaction adds at a distance: a bridge, and swaps there and back.
#[inline]
pub(super) fn toll(distance: u16, is_gadget: bool) -> i32 {
    let hops = i32::from(distance) - 1;
    { let toll = k!("TOLL", HOP_TOLL) as i32; (toll * hops - i32::from(!is_gadget) * (toll - BRIDGE_COST as i32)).max(0) }
}

impl Lines {
    pub fn new(task: &Task, moves: &[Move]) -> Self {
        let sites = 0..task.goals.len() as Site;
        let mut qubit_at = Vec::from_iter(sites.clone());
        let pairs = Vec::from_iter(moves.iter().map(|&next| match next {
            Move::Swap(a, b) => {
                qubit_at.swap(a.into(), b.into());
                [a, b].map(|site| qubit_at[usize::from(site)])
            }
            Move::Interact(at) | Move::Bridge(at, _) => task.interactions[at as usize].qubits,
        }));
        let mut this = Self {
            of: sites
                .clone()
                .map(|site| vec![Event::end(0, site)])
                .collect(),
            arrivals: sites.map(|qubit| vec![(0, qubit)]).collect(),
            sites: vec![0; task.interactions.len()],
        };
        for ((&next, pair), time) in moves.iter().zip(&pairs).zip(times(&pairs, qubit_at.len())) {
            let sites = pair.map(|qubit| this.line(qubit).last().map_or(0, |it| it.site));
            for side in 0..2 {
                let mut event = Event::swap(time, pair[1 - side], sites[1 - side]);
                if let Move::Interact(at) | Move::Bridge(at, _) = next {
                    let it = &task.interactions[at as usize];
                    (event.interaction, event.site) = (at, sites[side]);
                    (event.run, event.is_gadget) =
                        (it.runs[side].start as u16, it.gadget.is_some());
                    event.merging = (SWAP_COST - merged_swap_cost(it.is_rzz)) as u8;
                    this.sites[at as usize] ^= event.site;
                } else {
                    this.arrivals[usize::from(event.site)].push((time, pair[side]));
                }
                this.of[usize::from(pair[side])].push(event);
            }
        }
        (this.of.iter_mut()).for_each(|line| line.push(Event::end(Time::MAX, 0)));
        this
    }

    #[inline]
    pub fn line(&self, qubit: Qubit) -> &[Event] {
        &self.of[usize::from(qubit)]
    }

    /// The place of a qubit's first event at `time` or later.
    #[inline]
    pub fn place(&self, qubit: Qubit, time: Time) -> usize {
        self.line(qubit).partition_point(|it| it.time < time)
    }

    /// The place of a site's first arrival at `time` or later.
    #[inline]
    pub fn arrival(&self, site: Site, time: Time) -> usize {
        self.arrivals[usize::from(site)].partition_point(|it| it.0 < time)
    }

    /// What is saved if one line has these two events in a row. The partner's line is read as it is.
    #[inline]
    pub fn saving(&self, first: &Event, second: &Event) -> i32 {
        let may_merge =
            (first.partner == second.partner) & first.is_interaction() & second.is_swap();
        let follows = || self.line(first.partner)[self.place(first.partner, first.time) + 1].time;
        i32::from(first.merging) * i32::from(may_merge && follows() == second.time)
    }

    /// What is saved if the lines of both `qubits` go from the `last` events to the `next`.
    #[inline]
    pub fn savings(&self, qubits: [Qubit; 2], last: [&Event; 2], next: [&Event; 2]) -> i32 {
        match [next[0].partner == qubits[1], next[1].partner == qubits[0]] {
            [true, true] => i32::from(next[0].is_swap()) * mutual_saving(qubits, last),
            [true, false] => self.saving(last[1], next[1]),
            [false, true] => self.saving(last[0], next[0]),
            [false, false] => self.saving(last[0], next[0]) + self.saving(last[1], next[1]),
        }
    }

    /// The route, with the swaps and bridges that tolls stand for.
    pub fn moves(&self, device: &Device) -> Vec<Move> {
        let mut events = Vec::new();
        for (qubit, line) in (0..).zip(&self.of) {
            for (last, next) in line
                .iter()
                .zip(&line[1..])
                .filter(|it| it.1.partner < qubit)
            {
                // No bridge may come between a merged swap and its interaction.
                let time = if self.saving(last, next) > 0 {
                    last.time
                } else {
                    next.time
                };
                events.push((time, last.site, next));
            }
        }
        events.sort_by_key(|&(time, ..)| time);
        let mut moves = Vec::new();
        for (_, mut from, event) in events {
            if event.is_swap() {
                moves.push(Move::Swap(from, event.site));
                continue;
            }
            let (first, to) = (moves.len(), self.sites[event.interaction as usize] ^ from);
            let mut done = Move::Interact(event.interaction);
            while let Some(next) = device.hops(from, to).find(|&next| next != to) {
                if !event.is_gadget && device.distance(next, to) == 1 {
                    done = Move::Bridge(event.interaction, next);
                    break;
                }
                moves.push(Move::Swap(std::mem::replace(&mut from, next), next));
            }
            let there = first..moves.len();
            moves.push(done);
            there.rev().for_each(|at| moves.push(moves[at]));
        }
        moves
    }
}

/// What a swap of two qubits saves after these events of their lines.
#[inline]
pub(super) fn mutual_saving(qubits: [Qubit; 2], last: [&Event; 2]) -> i32 {
    let is_mutual = (last[0].partner == qubits[1]) & (last[1].partner == qubits[0]);
    i32::from(last[0].merging) * i32::from(is_mutual)
}

/// For events on these pairs of qubits, times halfway between their earliest and their latest.
fn times(pairs: &[[Qubit; 2]], qubits: usize) -> impl Iterator<Item = Time> {
    let depth = |depths: &mut Vec<u32>, pair: &[Qubit; 2]| {
        let [a, b] = pair.map(usize::from);
        depths[a] = depths[a].max(depths[b]) + 1;
        depths[b] = depths[a];
        Some(depths[a])
    };
    let early = Vec::from_iter(pairs.iter().scan(vec![0; qubits], depth));
    let late = Vec::from_iter(pairs.iter().rev().scan(vec![0; qubits], depth));
    let end = early.iter().max().map_or(1, |depth| depth + 1);
    let both = early.into_iter().zip(late.into_iter().rev());
    both.map(move |(early, late)| (early + end - late) * (Time::MAX / 2 / end))
}
