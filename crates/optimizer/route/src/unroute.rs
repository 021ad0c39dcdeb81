//! Taking the swaps out of a circuit.

use regraft_circuit::{Circuit, Gate, Kind};

use crate::{Device, Move, NONE, Route, Site, Task, successors};

/// Some gates of a routed circuit that are taken at once, by the place of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece {
    /// A gate that stays.
    Gate(u32),
    /// Two opposed CNOTs, which are the second of them and a swap.
    Pair(u32),
    /// Three alternating CNOTs.
    Swap(u32),
}

/// A circuit as one without swaps, and then a permutation.
#[derive(Clone, Debug)]
pub struct Unrouted {
    /// The first CNOT of each bridge. Its second stands for the whole in `pieces`.
    pub bridges: Vec<u32>,
    /// All of the original, in a time order that stays with the same wires as long as it can.
    pub pieces: Vec<Piece>,
    /// A gate for each piece that is not a swap, in that order.
    pub circuit: Circuit,
    /// The site on which each qubit ends.
    pub goals: Vec<Site>,
    /// The sites of each swap, after how many of the circuit's gates it comes.
    swaps: Vec<(usize, [Site; 2])>,
}

impl Unrouted {
    /// Unroutes a circuit that has no fence and no placeholder.
    pub fn new(routed: &Circuit, cnot: Kind) -> Self {
        let (unbridged, places, bridges) = unbridge(routed, cnot);
        let (gates, next) = (&unbridged.gates, successors(&unbridged));
        let mut unmet = vec![0_u8; gates.len()];
        for &later in next.as_flattened().iter().filter(|&&it| it != NONE) {
            unmet[later as usize] += 1;
        }
        let opposed = |&at: &u32| {
            let ([later, other], gate) = (next[at as usize], &gates[at as usize]);
            let second = gates.get(later as usize).filter(|_| later == other)?;
            let are_cnots = gate.op.kind == cnot && second.op.kind == cnot;
            (are_cnots && second.wires[0] == gate.wires[1]).then_some(later)
        };
        let mut ready: Vec<u32> = (0..gates.len() as u32).rev().collect();
        ready.retain(|&at| unmet[at as usize] == 0);
        let mut qubit_at: Vec<u32> = (0..routed.wires).collect();
        let (mut pieces, mut circuit) = (Vec::new(), Circuit::new(routed.wires));
        let mut swaps = Vec::new();
        while let Some(at) = ready.pop() {
            let run = std::iter::successors(Some(at), opposed).take(3);
            let (count, last) = (1..).zip(run).last().unwrap_or((1, at));
            let gate = &gates[last as usize];
            pieces.push([Piece::Gate, Piece::Pair, Piece::Swap][count - 1](
                places[at as usize],
            ));
            if count < 3 {
                (circuit.gates).push(gate.map_wires(|wire| qubit_at[wire as usize]));
            }
            if count > 1 {
                swaps.push((circuit.gates.len(), gate.wires.map(|wire| wire as Site)));
                qubit_at.swap(gate.wires[0] as usize, gate.wires[1] as usize);
            }
            let waiting = ready.len();
            for later in next[last as usize].into_iter().filter(|&it| it != NONE) {
                unmet[later as usize] -= 1;
                if unmet[later as usize] == 0 {
                    ready.push(later);
                }
            }
            ready[waiting..].sort_unstable_by(|a, b| b.cmp(a));
        }
        let mut goals = vec![0; qubit_at.len()];
        for (site, qubit) in (0..).zip(qubit_at) {
            goals[qubit as usize] = site;
        }
        Self {
            bridges,
            pieces,
            circuit,
            goals,
            swaps,
        }
    }

    /// The route that the original took through the `task` of its circuit. `None` if it breaks the
    /// device's map.
    pub fn route(&self, task: &Task, device: &Device) -> Option<Route> {
        let mut site_of = Vec::from_iter(0..self.goals.len() as Site);
        let (mut qubit_at, mut moves) = (site_of.clone(), Vec::new());
        let mut swaps = self.swaps.iter().peekable();
        for (number, it) in (0..).zip(&task.interactions) {
            while let Some(&(_, [a, b])) = swaps.next_if(|swap| swap.0 <= it.gate as usize) {
                site_of.swap(
                    qubit_at[usize::from(a)].into(),
                    qubit_at[usize::from(b)].into(),
                );
                qubit_at.swap(a.into(), b.into());
                moves.push(Move::Swap(a, b));
            }
            let [from, to] = it.qubits.map(|qubit| site_of[usize::from(qubit)]);
            let hop = device.hops(from, to).next()?;
            match device.distance(from, to) {
                1 => moves.push(Move::Interact(number)),
                2 if it.gadget.is_none() => moves.push(Move::Bridge(number, hop)),
                2 => moves.extend([
                    Move::Swap(from, hop),
                    Move::Interact(number),
                    Move::Swap(from, hop),
                ]),
                _ => return None,
            }
        }
        moves.extend(swaps.map(|&(_, [a, b])| Move::Swap(a, b)));
        Some(Route::of(task, moves))
    }

    /// A circuit of which nothing is taken out, and that the permutation `goals` follows.
    pub fn plain(circuit: &Circuit, goals: &[Site]) -> Self {
        Self {
            bridges: Vec::new(),
            pieces: (0..circuit.gates.len() as u32).map(Piece::Gate).collect(),
            circuit: circuit.clone(),
            goals: goals.to_vec(),
            swaps: Vec::new(),
        }
    }

    /// Unroutes a circuit that the permutation `goals` follows.
    pub fn before(routed: &Circuit, goals: &[Site], cnot: Kind) -> Self {
        let mut this = Self::new(routed, cnot);
        (this.goals.iter_mut()).for_each(|goal| *goal = goals[usize::from(*goal)]);
        this
    }
}

/// The circuit with one CNOT for each bridge, the old place of each gate, and where bridges began.
fn unbridge(routed: &Circuit, cnot: Kind) -> (Circuit, Vec<u32>, Vec<u32>) {
    let (gates, next) = (&routed.gates, successors(routed));
    // A CNOT has the bridged qubit on `side`, and the one that alternates with it on the other.
    let bridge = |first: usize, side: usize| {
        let (second, third) = (next[first][side] as usize, next[first][1 - side] as usize);
        let (one, other) = (&gates[first], gates.get(second)?);
        let fourth = next[second][side] as usize;
        let is_bridge = (one.op.kind == cnot && other.op.kind == cnot)
            && (other.wires[1 - side] == one.wires[side] && second != third)
            && (gates.get(third) == Some(one) && gates.get(fourth) == Some(other))
            && (next[second][1 - side] as usize == third && next[third][side] as usize == fourth);
        let mut wires = one.wires;
        wires[side] = other.wires[side];
        is_bridge.then_some(([second, third, fourth], wires))
    };
    let mut kept: Vec<Option<Gate>> = gates.iter().cloned().map(Some).collect();
    let (mut bridges, mut is_taken) = (Vec::new(), vec![false; gates.len()]);
    for first in 0..gates.len() {
        let found = (0..2).find_map(|side| bridge(first, side).filter(|_| !is_taken[first]));
        if let Some((rest, [control, target])) =
            found.filter(|(rest, _)| rest.iter().all(|&at| !is_taken[at]))
        {
            for at in [first].into_iter().chain(rest) {
                (kept[at], is_taken[at]) = (None, true);
            }
            kept[rest[0]] = Some(Gate::two(gates[first].op.clone(), control, target));
            bridges.push(first as u32);
        }
    }
    let (places, gates) = (0..)
        .zip(kept)
        .filter_map(|(at, gate)| Some((at, gate?)))
        .unzip();
    let wires = routed.wires;
    (Circuit { wires, gates }, places, bridges)
}
