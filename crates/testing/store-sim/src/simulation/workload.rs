//! A small circuit, honest diffs for it, and records that must be refused.

use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use regraft_circuit::{Angle, Circuit, Cost, Gate, Kind, NO_WIRE, Op};
use regraft_diff::{
    DiffId, GateId, Placed, Rewrite, Selection, Snapshot, Step, Win, fold_steps, root_id,
};
use regraft_rules::{Library, RuleIx, sample};
use regraft_store::{Batch, GroupId, Input, Record};

const RULES: &str = "\
cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; cx 0 1 -> nothing
cx 0 1; cx 2 1 -> cx 2 1; cx 0 1
cx 0 1; x 1 -> x 1; cx 0 1
x 1; cx 0 1 -> cx 0 1; x 1
h 0; h 0 -> nothing
x 0; x 0 -> nothing
";
const SWAP: RuleIx = RuleIx(0);
const CANCEL: RuleIx = RuleIx(1);
const WIRES: u32 = 4;

static LIBRARY: LazyLock<Arc<Library>> = LazyLock::new(|| sample::library(RULES));

/// One circuit with much to gain. It begins with six gates on which two valid diffs close a cycle.
pub struct Workload {
    /// The rules.
    pub library: Arc<Library>,
    /// The input.
    pub root: Snapshot,
    /// The group that holds it.
    pub group: GroupId,
    /// What to save first.
    pub input: Vec<Batch>,
}

impl Workload {
    /// A circuit of about `gates` gates.
    pub fn new(gates: usize, random: &mut Rng) -> Self {
        let library = LIBRARY.clone();
        let gate = |name, wires| {
            let kind = library
                .gate_set()
                .kind(name)
                .expect("the library declares it");
            Gate {
                op: Op {
                    kind,
                    angle: Angle::ZERO,
                },
                wires,
            }
        };
        let cx = |control, target| gate("cx", [control, target]);
        let [h1, h3] = [1, 3].map(|wire| gate("h", [wire, NO_WIRE]));
        let mut list = vec![cx(0, 1), cx(2, 3), h1, h3, cx(2, 1), cx(0, 3)];
        while list.len() < gates {
            let wire = random.u32(..WIRES);
            let next = match random.u8(..6) {
                0 => gate("h", [wire, NO_WIRE]),
                1 => gate("x", [wire, NO_WIRE]),
                _ => cx(wire, (wire + random.u32(1..WIRES)) % WIRES),
            };
            let place = list.len() - random.usize(..=2.min(list.len() - 6));
            list.insert(place, next.clone());
            list.push(next);
        }
        let circuit = Circuit {
            wires: WIRES,
            gates: list,
        };
        let input = Input {
            library: &library,
            circuit: &circuit,
            frame: &[],
            coupling: None,
        };
        let (group, input) = input.pack(random.u128(..).to_le_bytes());
        let id = root_id(&circuit, library.id());
        Self {
            root: Snapshot::of_root(circuit, id),
            library,
            group,
            input,
        }
    }

    /// A line of at most `count` diffs, parents first. `view` becomes their result.
    pub fn search(&self, view: &mut Snapshot, count: usize, random: &mut Rng) -> Vec<Placed> {
        let attempts = (0..20 * count).filter_map(|_| {
            let rule = RuleIx(random.u32(..self.library.rules().len() as u32));
            let anchor = random.choice(0..view.ids.len() as u32)?;
            let first = self.library.rule(rule)?.left[0].kind;
            (view.circuit.gates[anchor as usize].op.kind == first).then_some(())?;
            self.step(view, Step { rule, anchor })
        });
        attempts.take(count).collect()
    }

    /// Applies one rule to `view`, if it matches there and closes no cycle.
    fn step(&self, view: &mut Snapshot, step: Step) -> Option<Placed> {
        let Win {
            rewrite, consumed, ..
        } = fold_steps(&self.library, &view.circuit, &[step])
            .ok()?
            .pop()?;
        let gates = &view.circuit.gates;
        let mut wires = vec![0; rewrite.before().wires as usize];
        let mut last = vec![None; wires.len()];
        let mut placeholders = Vec::new();
        for (gate, &at) in rewrite.before().gates.iter().zip(&consumed) {
            for (&local, &wire) in gate.wires().iter().zip(gates[at as usize].wires()) {
                wires[local as usize] = wire;
                let from = last[local as usize].replace(at).unwrap_or(at);
                let on_edge =
                    |gate: &Gate| gate.op.kind == Kind::PLACEHOLDER && gate.wires[0] == wire;
                placeholders
                    .extend((from..at).filter(|&between| on_edge(&gates[between as usize])));
            }
        }
        let ids = |places: &[u32]| places.iter().map(|&at| view.ids[at as usize]).collect();
        let placed = Placed::new(Arc::new(rewrite), ids(&consumed), ids(&placeholders));
        let made = placed
            .rewrite
            .made()
            .gates
            .iter()
            .map(|gate| gate.map_wires(|local| wires[local as usize]));
        *view = splice(
            view,
            &[consumed, placeholders].concat(),
            made.zip(placed.made()),
        )?;
        Some(placed)
    }

    /// Two valid diffs that must never both be chosen.
    pub fn cyclic_pair(&self) -> [Placed; 2] {
        [0, 1].map(|anchor| {
            let step = Step { rule: SWAP, anchor };
            self.step(&mut self.root.clone(), step)
                .expect("the circuit begins with this match")
        })
    }

    /// A batch that every replica must refuse as invalid. Its diffs, if any, are valid.
    pub fn forgery(&self, random: &mut Rng) -> Batch {
        let pair = self.cyclic_pair();
        let [first, second] = &pair;
        let cost = self.library.gate_set().cost_of(&self.root.circuit);
        let select = |added: Vec<DiffId>, cost| Record::from(Selection::adding(None, added, cost));
        let forged = match random.u8(..5) {
            0 => select(vec![first.id, second.id], cost),
            1 => select(vec![first.id, first.id], cost),
            2 => select(vec![first.id], Cost::default()),
            3 => {
                let consumed = self.root.ids[..2].to_vec();
                Record::Diff(Placed::new(first.rewrite.clone(), consumed, Vec::new()).diff)
            }
            _ => {
                let before = first.rewrite.before().clone();
                let nothing = Circuit {
                    wires: before.wires,
                    gates: Vec::new(),
                };
                let rewrite = Rewrite::new(
                    before,
                    nothing,
                    vec![Step {
                        rule: CANCEL,
                        anchor: 0,
                    }],
                );
                Record::Rewrite(Arc::new(rewrite.expect("only the proof is wrong")))
            }
        };
        let mut batch = Batch::of_diffs(&pair, |_| false).remove(0);
        batch.records.push(forged);
        batch
    }

    /// A diff whose parent never comes.
    pub fn orphan(&self, random: &mut Rng) -> Placed {
        let diff = DiffId(random.u128(..).to_le_bytes());
        let consumed = (0..2).map(|index| GateId { diff, index }).collect();
        Placed::new(self.cyclic_pair()[0].rewrite.clone(), consumed, Vec::new())
    }
}

/// `view` with `made` in place of the gates at `spent`, unless a path leaves those and comes back.
fn splice(
    view: &Snapshot,
    spent: &[u32],
    made: impl Iterator<Item = (Gate, GateId)>,
) -> Option<Snapshot> {
    // For each wire: whether it has passed a spent gate, and whether a gate that follows one.
    let mut touched = vec![false; view.circuit.wires as usize];
    let mut left = touched.clone();
    let (mut before, mut after) = (Vec::new(), Vec::new());
    for ((gate, &id), at) in view.circuit.gates.iter().zip(&view.ids).zip(0..) {
        let any = |marks: &[bool]| gate.wires().iter().any(|&wire| marks[wire as usize]);
        let is_spent = spent.contains(&at);
        if is_spent && any(&left) {
            return None;
        }
        if !is_spent && !any(&touched) {
            before.push((gate.clone(), id));
            continue;
        }
        for &wire in gate.wires() {
            touched[wire as usize] = true;
            left[wire as usize] = !is_spent;
        }
        after.extend((!is_spent).then(|| (gate.clone(), id)));
    }
    let (gates, ids) = before.into_iter().chain(made).chain(after).unzip();
    Some(Snapshot {
        circuit: Circuit {
            wires: view.circuit.wires,
            gates,
        },
        ids,
    })
}
