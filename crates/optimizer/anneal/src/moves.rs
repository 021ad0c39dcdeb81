//! A move: a rule in the form that a window applies.

use arrayvec::ArrayVec;
use regraft_circuit::{Cost, Kind};
use regraft_rules::{AngleExpr, Library, MAX_VARIABLES, MAX_WIRES, Pattern, Rule, RuleIx};
use serde::{Deserialize, Serialize};

use crate::kinds::Kinds;
use crate::side::{MAX_LEFT, ports_on};
use crate::trace::Trace;

/// A port of a matched gate: twice the gate's place in the order of matching, plus 1 if it is not
/// the port by which the gate is found.
pub(crate) type MatchedPort = u8;

/// What a move does on one of its wires.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// The first and the last port of the left side.
    pub ends: [MatchedPort; 2],
    /// Whether both sides lie within one run, which then need not be split.
    pub keeps_run: bool,
}

/// Two ports that follow each other on a wire of a left side.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Joint {
    pub ports: [MatchedPort; 2],
    /// The most gates that the run of the first may hold.
    pub most: u16,
}

/// A rule whose left gates are numbered in the order in which the trie matches them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Move {
    pub rule: RuleIx,
    pub gain: Cost,
    /// For each gate of the rule's left side, its port 0.
    pub left: ArrayVec<MatchedPort, MAX_LEFT>,
    pub stretches: ArrayVec<Stretch, MAX_WIRES>,
    pub joints: Vec<Joint>,
    /// For each variable, the place of the gate that binds it.
    pub binders: [u8; MAX_VARIABLES],
    /// The angles that the trie has not tested, by place.
    pub tests: Vec<(u8, AngleExpr)>,
    /// A copy of the rule's, which an image need not hold twice.
    #[serde(skip)]
    pub right: Vec<Pattern>,
}

impl Move {
    /// `order` lists the left gates as they are matched, each with the port by which it is found.
    pub fn new(
        library: &Library,
        kinds: &Kinds,
        index: RuleIx,
        trace: &Trace,
        order: &[(u8, u8)],
    ) -> Self {
        let (rule, gates) = (&library.rules()[index.0 as usize], library.gate_set());
        let mut left: ArrayVec<MatchedPort, MAX_LEFT> = order.iter().map(|_| 0).collect();
        let mut binders = [None; MAX_VARIABLES];
        let mut tests = Vec::new();
        for (place, &(gate, port)) in (0..).zip(order) {
            left[usize::from(gate)] = 2 * place + port;
            let pattern = &rule.left[usize::from(gate)];
            match pattern.angle.as_variable() {
                Some(variable) if binders[variable].is_none() => binders[variable] = Some(place),
                _ if !gates.has_angle(pattern.kind) || kinds.detail_of(pattern) != 0 => {}
                _ => tests.push((place, pattern.angle)),
            }
        }
        Self {
            rule: index,
            gain: rule.gain(gates),
            stretches: (0..rule.wires)
                .map(|wire| stretch(rule, wire, &left, kinds))
                .collect(),
            joints: (0..rule.wires)
                .flat_map(|wire| joints(trace, wire, &left))
                .collect(),
            left,
            binders: binders.map(Option::unwrap_or_default),
            tests,
            right: rule.right.clone(),
        }
    }
}

fn stretch(rule: &Rule, wire: u8, matched: &[MatchedPort], kinds: &Kinds) -> Stretch {
    let left: ArrayVec<_, MAX_LEFT> = ports_on(&rule.left, wire).collect();
    let ends = [left[0], left[left.len() - 1]].map(|(gate, port, _)| matched[gate] ^ port as u8);
    let colour = |&(_, port, kind): &(usize, usize, Kind)| kinds[kind].colours[port];
    let mut both = left.iter().copied().chain(ports_on(&rule.right, wire));
    let keeps_run = both.all(|port| colour(&port).mixes_with(colour(&left[0])));
    Stretch { ends, keeps_run }
}

fn joints(left: &Trace, wire: u8, matched: &[MatchedPort]) -> Vec<Joint> {
    let port =
        |(gate, port, _): (usize, usize, Kind)| (matched[gate] ^ port as u8, left.runs[gate][port]);
    let ports: ArrayVec<_, MAX_LEFT> = ports_on(left.gates, wire).map(port).collect();
    let ends = [ports[0].1, ports[ports.len() - 1].1];
    let joint = |&[(first, run), (second, _)]: &[(MatchedPort, u8); 2]| Joint {
        ports: [first, second],
        most: match ends.contains(&run) {
            true => u16::MAX,
            false => left.run(wire, run).count() as u16,
        },
    };
    ports.array_windows().map(joint).collect()
}
