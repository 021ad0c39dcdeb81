//! The words between the CNOTs of each wire, and what each would weigh between any two frames.

use std::sync::Mutex;

use regraft_circuit::{Angle, Op};
use regraft_diff::graph::Node;
use regraft_tile::recorder::Recorder;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use super::FrameRules;
use super::paulis::CROSSED;
use crate::rules::EIGHTH;
use crate::words::Word;

/// The weight of a rotation or a flip. An `h` weighs half as much again.
pub(super) const GATE: i32 = 16;
/// A word that is longer once it is shortened stays as it is.
const MAX_LETTERS: usize = 7;

/// A word, in four bits for each gate, the last lowest. Zero is no gate.
type Letters = u128;
const H: Letters = 1;
const X: Letters = 2;
/// Rotations by so many more eighths of a turn follow, and then the rotation by any other angle.
const RZ: Letters = 3;
const OTHER_RZ: Letters = RZ + 8;

/// A word, and the sides of the ports around it.
type Between = (Letters, [Option<u8>; 2]);

/// What a gap weighs, by the states of the ports before and after it. A state is four times whether
/// the CNOT is reversed, plus the port's twist.
pub(super) struct Weights {
    pub ops: Vec<Op>,
    /// Of the ports before and after it.
    pub sides: [Option<u8>; 2],
    pub by_states: [[i16; 8]; 8],
    /// The least over all twists, by whether each CNOT is reversed.
    pub by_reversals: [[i32; 2]; 2],
}

/// The words that any tile has had. Each takes 64 shortenings, and circuits have mostly the same ones.
#[derive(Default)]
pub(super) struct Weighed(Mutex<FxHashMap<Between, [[i16; 8]; 8]>>);

impl Weighed {
    /// They take about 5 MB.
    const MAX_WORDS: usize = 28_000;

    fn by_states(&self, rules: &FrameRules, word: &[Op], key: Between) -> [[i16; 8]; 8] {
        let known = || self.0.lock().expect("no holder panics");
        if let Some(&by_states) = known().get(&key) {
            return by_states;
        }
        let by_states = std::array::from_fn(|early| {
            std::array::from_fn(|late| weigh(rules, word, key.1, [early, late]) as i16)
        });
        if known().len() < Self::MAX_WORDS {
            known().insert(key, by_states);
        }
        by_states
    }
}

/// What lies on one side of a port.
#[derive(Clone, Copy, Default)]
pub(super) struct Gap {
    /// Its place among the weights.
    pub weights: u32,
    /// The port at its other end: twice the CNOT's place, plus the side.
    pub far: Option<u32>,
}

/// What has been read on a wire since its last port.
#[derive(Clone, Copy, Default)]
struct Open {
    port: Option<u32>,
    letters: Letters,
}

#[derive(Default)]
pub(super) struct Gaps {
    /// In time order.
    pub cnots: Vec<Node>,
    /// By port: the gap before it, and the gap after.
    pub gaps: Vec<[Gap; 2]>,
    pub weights: Vec<Weights>,
    /// Each word's weights, unless it is too long.
    known: FxHashMap<Between, Option<u32>>,
    open: Vec<Open>,
}

impl Gaps {
    /// Takes the next gate in time order.
    pub fn read(&mut self, rules: &FrameRules, tile: &Tokened, node: Node) {
        if tile.graph.is_placeholder(node) {
            return;
        }
        self.open
            .resize(tile.graph.wire_count() as usize, Open::default());
        let (op, wires) = (tile.graph.op(node), tile.graph.wires(node));
        if let Some(letter) = letter(rules, op)
            && let letters = &mut self.open[wires[0] as usize].letters
            && letters.leading_zeros() >= 4
        {
            *letters = *letters << 4 | letter;
            return;
        }
        let first = (op.kind == rules.kinds[3]).then(|| {
            self.cnots.push(node);
            self.gaps.extend([[Gap::default(); 2]; 2]);
            self.gaps.len() as u32 - 2
        });
        for (side, &wire) in (0..).zip(wires) {
            self.end_gap(rules, wire as usize, first.map(|first| first + side));
        }
    }

    pub fn close(&mut self, rules: &FrameRules) {
        (0..self.open.len()).for_each(|wire| self.end_gap(rules, wire, None));
    }

    fn end_gap(&mut self, rules: &FrameRules, wire: usize, port: Option<u32>) {
        let open = std::mem::replace(&mut self.open[wire], Open { port, letters: 0 });
        if open.port.or(port).is_some()
            && self.link(rules, open.letters, [open.port, port]).is_none()
        {
            self.link(rules, 0, [open.port, None]);
            self.link(rules, 0, [None, port]);
        }
    }

    fn link(
        &mut self,
        rules: &FrameRules,
        letters: Letters,
        ports: [Option<u32>; 2],
    ) -> Option<()> {
        let weights = self.weigh(rules, letters, ports.map(|port| Some(port? as u8 % 2)))?;
        for (end, port) in ports.into_iter().enumerate() {
            if let Some(port) = port {
                let far = ports[1 - end];
                self.gaps[port as usize][1 - end] = Gap { weights, far };
            }
        }
        Some(())
    }

    fn weigh(
        &mut self,
        rules: &FrameRules,
        letters: Letters,
        sides: [Option<u8>; 2],
    ) -> Option<u32> {
        if let Some(&known) = self.known.get(&(letters, sides)) {
            return known;
        }
        let word = shortened(rules, spelt(rules, letters));
        let short = (word.iter()).fold(0, |all, op| {
            all << 4 | letter(rules, op).unwrap_or(OTHER_RZ)
        });
        let place = match word.len() {
            length if length > MAX_LETTERS => None,
            _ if short < letters => self.weigh(rules, short, sides),
            _ => {
                self.weights.push(weights(rules, &word, (letters, sides)));
                Some(self.weights.len() as u32 - 1)
            }
        };
        self.known.insert((letters, sides), place);
        place
    }
}

fn letter(rules: &FrameRules, op: &Op) -> Option<Letters> {
    let eighths = op.angle.as_turns().filter(|turns| turns % EIGHTH == 0);
    let rotation = eighths.map_or(OTHER_RZ, |turns| RZ + Letters::from(turns / EIGHTH));
    let place = rules.kinds.iter().position(|&kind| kind == op.kind)?;
    [H, X, rotation].get(place).copied()
}

fn spelt(rules: &FrameRules, letters: Letters) -> Vec<Op> {
    let [h, x, rz, _] = rules.kinds;
    let op = |place: u32| match letters >> (4 * place) & 15 {
        0 => None,
        H => Some(Op::plain(h)),
        X => Some(Op::plain(x)),
        // Two of these never cancel.
        OTHER_RZ => Some(Op::new(rz, Angle::from_turns(1 << place))),
        letter => Some(Op::new(
            rz,
            Angle::from_turns((letter - RZ) as u64 * EIGHTH),
        )),
    };
    (0..Letters::BITS / 4).rev().filter_map(op).collect()
}

fn shortened(rules: &FrameRules, ops: Vec<Op>) -> Vec<Op> {
    let mut word: Word = ops.into_iter().zip(0..).collect();
    rules.words.shorten_word(&mut word, &mut Recorder::new(0));
    word.into_iter().map(|(op, _)| op).collect()
}

fn weights(rules: &FrameRules, word: &[Op], key @ (_, sides): Between) -> Weights {
    let by_states = rules.weighed.by_states(rules, word, key);
    let least = |early: usize, late: usize| {
        let rows = by_states.iter().skip(4 * early).take(4);
        let all = rows.flat_map(|row: &[i16; 8]| &row[4 * late..][..4]);
        all.min().map_or(0, |&least| least.into())
    };
    Weights {
        by_reversals: [0, 1].map(|early| [0, 1].map(|late| least(early, late))),
        by_states,
        ops: word.to_vec(),
        sides,
    }
}

/// What a word weighs between ports that have these sides and states.
pub(super) fn weigh(
    rules: &FrameRules,
    word: &[Op],
    sides: [Option<u8>; 2],
    [early, late]: [usize; 2],
) -> i32 {
    let [_, first] = made(rules, sides[0], early);
    let [last, _] = made(rules, sides[1], late);
    let word = shortened(rules, [&first[..], word, &last].concat());
    word.iter().map(|op| weight(rules, op)).sum()
}

/// The gates that a state puts before a port, and after it.
fn made(rules: &FrameRules, side: Option<u8>, state: usize) -> [Vec<Op>; 2] {
    let Some(side) = side else {
        return Default::default();
    };
    let (is_crossed, state) = (state >= CROSSED, state % CROSSED);
    let side = usize::from(side) ^ (state / 4);
    let pauli = Vec::from_iter(is_crossed.then(|| rules.crossings[side].1.right[0].gate(&[]).op));
    let h = Vec::from_iter((state >= 4).then(|| Op::plain(rules.kinds[0])));
    let twist = (state % 4)
        .checked_sub(1)
        .map(|turns| &rules.twists[side][turns]);
    let gates = twist.map_or(&[][..], |(_, rule)| &rule.right);
    let mut parts = gates.split(|gate| gate.arity() == 2);
    let [before, after] = [(); 2].map(|()| {
        let part = parts.next().unwrap_or_default();
        Vec::from_iter(part.iter().map(|gate| gate.gate(&[]).op))
    });
    [
        [&h[..], &before, &pauli].concat(),
        [pauli, after, h].concat(),
    ]
}

/// Among equals, the angles of a Toffoli are preferred, in their usual signs: it has more of `tdg`
/// between its CNOTs than of `t`.
fn weight(rules: &FrameRules, op: &Op) -> i32 {
    match letter(rules, op).map(|letter| letter.wrapping_sub(RZ)) {
        _ if op.kind == rules.kinds[0] => GATE + GATE / 2,
        Some(3 | 5) => GATE + 3,
        Some(1) => GATE + 1,
        _ => GATE,
    }
}
