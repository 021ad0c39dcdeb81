//! Moves between two sites of one product.
//!
//! | From | To | Entanglers |
//! |---|---|--:|
//! | An entangler | Its twin | −2 |
//! | An entangler | One wire, where a quarter turn is a local Clifford | −1 |
//! | An entangler | Two neighbours | 0 |
//! | One wire | Two neighbours | +1 |
//! | A rotation | One wire | 0 |
//! | A rotation | Two neighbours, as a gadget. Those that only it kept apart go in a later sweep. | +2 |

use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use super::Heat;
use super::gate::{Gate, NOWHERE, Site, others};
use super::index::{Index, PAIRS, Quest, SINGLES};
use super::moves::{Moves, Rank, Sort};

/// The share of entanglers after which a new one is sought, for each unit of heat.
const SPAWNS: f32 = 0.1;
/// The share of rotations that are weighed for a gadget. Of those that are worth only one entangler, this
/// share gets one, for each unit of heat.
const WEIGHED: f32 = 0.3;
const DEAR_GADGETS: f32 = 0.3;
/// The share of entanglers that go to a site on their own wires, and on others. The first is mostly a swap
/// turning round, which only gets in the way.
const JUMPS: [f32; 2] = [0.05, 0.7];
/// The share of rotations that go to another site.
const REHOSTED: f32 = 0.7;

/// About this share of the gates, each with its time and some random bits.
pub(super) fn sample<'a>(
    gates: &'a [Gate],
    share: f32,
    rng: &'a mut SmallRng,
) -> impl Iterator<Item = (Gate, u32, usize)> {
    let count = (share * gates.len() as f32 + rng.random::<f32>()) as usize;
    (0..count).map(move |_| {
        let lots = rng.next_u64();
        let at = (((lots >> 32) * gates.len() as u64) >> 32) as usize;
        (gates[at], at as u32 + 1, lots as usize)
    })
}

pub(super) fn seek(index: &mut Index, gates: &[Gate], heat: Heat, rng: &mut SmallRng) {
    for (gate, time, lots) in sample(gates, k!("SPAWNS", SPAWNS) * heat.0, rng) {
        if gate.is_on_two_wires() {
            let (wire, axis) = (
                gate.wires[lots & 1],
                others(gate.axes[lots & 1])[lots >> 1 & 1],
            );
            let print = index.ports(wire, time)[0].plane.of(axis);
            index.seek(print, time, Quest::Spawn(wire, axis), PAIRS);
        }
    }
    for (gate, time, lots) in sample(gates, k!("WEIGHED", WEIGHED), rng).filter(|it| it.0.wires[1] == NOWHERE) {
        let (ports, axis) = (index.ports(gate.wires[0], time - 1), gate.axes[0]);
        let beside = match lots & 1 {
            0 => index.keys[time as usize].home,
            _ => (ports[1..].iter().find(|it| it.axis != axis)).map_or(0, |it| it.time),
        } as usize;
        if beside > 0 && gates[beside - 1].is_on_two_wires() {
            let across = others(axis)[0];
            let own_word = ports[0].plane.of(across) ^ ports[1].plane.of(across);
            index.seek(
                index.keys[beside].print ^ own_word,
                time,
                Quest::Worth,
                SINGLES,
            );
            index.keys[time as usize].wants |= PAIRS;
        }
    }
}

/// What has been found for one key.
#[derive(Clone, Copy, Default)]
struct Finds {
    /// Of its sites on one wire and on two: how many there are, and the place of a random one.
    counts: [u16; 2],
    drawn: [u32; 2],
    /// For a rotation, the entanglers that would go without it, as far as that is known.
    worth: u8,
}

pub(super) fn propose(
    index: &Index,
    gates: &[Gate],
    heat: Heat,
    moves: &mut Moves,
    rng: &mut SmallRng,
) {
    let own = |time: u32| Site {
        time,
        product: gates[time as usize - 1],
    };
    let is_entangler = |key: u32| {
        gates
            .get(key as usize - 1)
            .is_some_and(|it| it.is_on_two_wires())
    };
    let (mut finds, mut lucky) = (vec![Finds::default(); index.keys.len()], Vec::new());
    for &[first, second] in index.twins.iter().filter(|it| is_entangler(it[0])) {
        let key = &index.keys[second as usize];
        if is_entangler(second) {
            moves.propose(Sort::Quarter, Rank::Gain, &[own(first), own(second)], &[]);
        } else if key.quest == Quest::Worth {
            finds[key.time as usize].worth = 2;
        }
    }
    for (at, &(number, site)) in (0..).zip(&index.sites) {
        let key = &index.keys[number as usize];
        if key.quest == Quest::Worth {
            let worth = &mut finds[key.time as usize].worth;
            *worth = 1.max(*worth);
        } else if key.quest != Quest::Hub {
            let (finds, kind) = (
                &mut finds[number as usize],
                usize::from(site.product.is_on_two_wires()),
            );
            lucky.extend((finds.counts == [0; 2]).then_some(number));
            finds.counts[kind] = finds.counts[kind].saturating_add(1);
            let is_drawn = (u64::from(rng.next_u32()) * u64::from(finds.counts[kind])) >> 32 == 0;
            finds.drawn[kind] = std::hint::select_unpredictable(is_drawn, at, finds.drawn[kind]);
        }
    }
    for number in lucky {
        let (key, finds) = (&index.keys[number as usize], finds[number as usize]);
        let drawn = |kind: usize| {
            (finds.counts[kind] > 0).then(|| index.sites[finds.drawn[kind] as usize].1)
        };
        let (mut from, lot) = (own(key.time), rng.random::<f32>());
        let shares = |site: Site, wire| site.product.wires.contains(&wire);
        if let (Quest::Spawn(wire, axis), Some(to)) = (key.quest, drawn(1)) {
            // One beside the same wire mostly just spells an entangler as two.
            if !shares(to, wire) {
                from.product = Gate::single(wire, axis);
                moves.propose(Sort::Quarter, Rank::Far, &[], &[from, to]);
            }
            continue;
        }
        let (to, rank, share) = match (from.product.is_on_two_wires(), drawn(0), drawn(1)) {
            (true, Some(to), _) => (to, Rank::Gain, heat.downhill()),
            (true, _, Some(to)) if from.product.wires.iter().all(|&it| shares(to, it)) => {
                (to, Rank::Near, JUMPS[0])
            }
            (true, _, Some(to)) => (to, Rank::Far, JUMPS[1]),
            (false, Some(to), _) => (to, Rank::Near, REHOSTED),
            (false, _, Some(to)) => (
                to,
                Rank::Far,
                [0.0, DEAR_GADGETS * heat.0, 1.0][usize::from(finds.worth)],
            ),
            (_, None, None) => continue,
        };
        if lot < share && from.product.is_on_two_wires() {
            moves.propose(Sort::Quarter, rank, &[from], &[to]);
        } else if lot < share {
            from.product.axes[1] = 0;
            moves.propose(Sort::Rotation, rank, &[from], &[to]);
        }
    }
}
