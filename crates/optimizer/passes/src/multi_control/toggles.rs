//! Circuits for gates with many controls, in Clifford and T gates. They borrow `spare` wires in any state.
//!
//! Most of them are right only up to a relative phase, which the caller undoes. The ladders are those of
//! Barenco and others, with the half gates of Iten and others for rungs.

use regraft_circuit::Angle;
use regraft_provers::path_sum::cube::{Cube, Wire, wires_in};
use regraft_provers::path_sum::{EIGHTH, Gate, HALF};

pub(super) type Gates = Vec<Gate>;

pub(super) fn cnots(gates: &[Gate]) -> usize {
    (gates.iter().filter(|gate| matches!(gate, Gate::Cx(..)))).count()
}

/// `inner` between two copies of gates that commute, and each undo themselves.
pub(super) fn around(outer: &[Gate], inner: &[Gate]) -> Gates {
    [outer, inner, outer].concat()
}

/// A circuit and its inverse. That is not just the circuit backwards: in both, each Hadamard that opens
/// a wire has a T gate next, so that the prover does not take two in a row for a pair.
#[derive(Clone, Default)]
pub(super) struct Toggle {
    pub forth: Gates,
    pub back: Gates,
}

impl Toggle {
    /// Of gates that commute, and each undo themselves.
    pub fn plain(gates: impl IntoIterator<Item = Gate>) -> Self {
        let forth = Vec::from_iter(gates);
        Self {
            back: forth.clone(),
            forth,
        }
    }

    pub fn then(mut self, next: Toggle) -> Self {
        self.forth.extend(next.forth);
        self.back.splice(..0, next.back);
        self
    }

    pub fn around(&self, inner: &[Gate]) -> Gates {
        [&self.forth, inner, &self.back].concat()
    }

    fn within(&self, outer: &[Gate]) -> Self {
        Self {
            forth: around(outer, &self.forth),
            back: around(outer, &self.back),
        }
    }
}

fn t(wire: Wire, power: i64) -> Gate {
    Gate::Rz(wire, Angle::from_turns(EIGHTH).times(power))
}

fn cx(control: Wire, target: Wire) -> Toggle {
    Toggle::plain([Gate::Cx(control, target)])
}

/// What makes plain controls of the literals of `cube`.
fn negations(cube: Cube) -> Gates {
    wires_in(cube.negated).map(Gate::X).collect()
}

/// The lowest `count` of the wires.
fn lowest(wires: u64, count: u32) -> u64 {
    (wires_in(wires).take(count as usize)).fold(0, |set, wire| set | 1 << wire)
}

/// A T gate on the target before each of these flips of it, with signs that alternate from `sign`.
fn zigzag(target: Wire, sign: i64, flips: &[&[Gate]]) -> Gates {
    let step = |(flip, power): (&&[Gate], i64)| [&[t(target, power)], *flip].concat();
    let signs = [sign, -sign].into_iter().cycle();
    flips.iter().zip(signs).flat_map(step).collect()
}

/// The four T gates of a Z with the controls of `a` and `b` that depend on their target.
fn phases(target: Wire, a: &Toggle, b: &Toggle) -> Toggle {
    let flips = [&a.forth[..], &b.forth, &a.back, &b.back];
    let [forth, back] = [1, -1].map(|sign| zigzag(target, sign, &flips));
    Toggle { forth, back }
}

/// Flips the target where both `a` and `b` would, up to a phase that does not depend on it.
fn square(target: Wire, a: &Toggle, b: &Toggle) -> Toggle {
    phases(target, a, b).within(&[Gate::H(target)])
}

/// The same up to any phase. It takes `inner` only once, so that may leave other wires changed.
fn margolus(target: Wire, outer: &Toggle, inner: &Toggle) -> Toggle {
    let [forth, back] = [&inner.forth, &inner.back]
        .map(|inner| zigzag(target, 1, &[&outer.forth, inner, &outer.back, &[]]));
    Toggle { forth, back }.within(&[Gate::H(target)])
}

/// The top control's CNOT onto the target, and a ladder of the others that a spare wire carries to it.
fn rung(target: Wire, controls: u64, spare: u64, kept: u64) -> [Toggle; 2] {
    let (top, carrier) = (controls.ilog2() as Wire, spare.ilog2() as Wire);
    let ladder = rough(
        carrier,
        controls ^ 1 << top,
        spare ^ 1 << carrier,
        kept | 1 << top,
    );
    [cx(top, target), ladder.within(&[Gate::Cx(carrier, target)])]
}

/// The CNOTs of [`tidy_toggle`].
pub(super) fn tidy_cost(controls: u32, spare: u32) -> u32 {
    match controls {
        0..=2 => controls * controls,
        _ if takes_ladder(controls, spare) => 8 * controls - 12,
        _ => 2 * (tidy_cost(controls / 2, controls) + tidy_cost(controls.div_ceil(2), controls)),
    }
}

fn takes_ladder(controls: u32, spare: u32) -> bool {
    controls > 4 && spare + 2 >= controls
}

fn tidy(target: Wire, controls: u64, spare: u64) -> Toggle {
    let count = controls.count_ones();
    let [a, b] = match count {
        0 => return Toggle::plain([Gate::X(target)]),
        1 => return cx(controls.ilog2() as Wire, target),
        _ if takes_ladder(count, spare.count_ones()) => rung(target, controls, spare, 0),
        _ => {
            let low = lowest(controls, count.div_ceil(2));
            [low, controls ^ low].map(|half| tidy(target, half, spare | controls ^ half))
        }
    };
    square(target, &a, &b)
}

/// It may change the wires of `spare`, and borrows those of `kept`.
fn rough(target: Wire, controls: u64, spare: u64, kept: u64) -> Toggle {
    let count = controls.count_ones();
    if count > 2 && spare != 0 {
        let [top, ladder] = rung(target, controls, spare, kept);
        return margolus(target, &top, &ladder);
    }
    let free = kept.count_ones() + count;
    let cost = |part: u32| tidy_cost(part, free - part);
    let inner = (1..=count).min_by_key(|&inner| cost(inner) + 2 * cost(count - inner));
    let low = lowest(controls, inner.unwrap_or(0));
    if low == controls {
        return tidy(target, controls, kept);
    }
    let [inner, outer] =
        [low, controls ^ low].map(|part| tidy(target, part, kept | controls ^ part));
    margolus(target, &outer, &inner)
}

/// Flips the target where `cube` holds, with a phase that depends only on that.
pub(super) fn tidy_toggle(target: Wire, cube: Cube, spare: u64) -> Toggle {
    tidy(target, cube.wires, spare).within(&negations(cube))
}

/// The same with any phase, and with any change to the wires of `spare`. It borrows those of `kept`.
pub(super) fn rough_toggle(target: Wire, cube: Cube, spare: u64, kept: u64) -> Toggle {
    rough(target, cube.wires, spare, kept).within(&negations(cube))
}

/// Negates the states where `cube` holds. With over three literals it needs a spare wire.
pub(super) fn sign_flip(cube: Cube, spare: u64) -> Option<Gates> {
    let wires = Vec::from_iter(wires_in(cube.wires));
    let on = |host, a, b| phases(host, &cx(a, host), &cx(b, host));
    let gates = match wires[..] {
        [] => Vec::new(),
        [a] => vec![Gate::Rz(a, Angle::from_turns(HALF))],
        [a, b] => around(&[Gate::H(b)], &[Gate::Cx(a, b)]),
        [a, b, c] => {
            let pair = zigzag(b, 1, &[&[Gate::Cx(a, b)], &[Gate::Cx(a, b)]]);
            [on(c, a, b).forth, pair, vec![t(a, 1)]].concat()
        }
        [.., a, b] => {
            let carrier = spare.checked_ilog2()? as Wire;
            let (rest, others) = (cube.wires ^ 1 << a ^ 1 << b, spare ^ 1 << carrier);
            let (ladder, phases) = (
                rough(carrier, rest, others, 1 << a | 1 << b),
                on(carrier, a, b),
            );
            [phases.forth, ladder.around(&phases.back)].concat()
        }
    };
    Some(around(&negations(cube), &gates))
}

/// Flips the target where `cube` holds, and does nothing else.
pub(super) fn exact_toggle(target: Wire, cube: Cube, spare: u64) -> Option<Gates> {
    if cube.degree() < 2 {
        return Some(tidy_toggle(target, cube, spare).forth);
    }
    let flip = sign_flip(cube.times(Cube::of(target))?, spare)?;
    Some(around(&[Gate::H(target)], &flip))
}
