//! The two-qubit depth of one run of a file, in which a body counts as often as it [runs](crate::runs).

use std::ops::Range;
use std::rc::Rc;

use regraft_circuit::{BodyKind, Gates};

use super::Frame;
use super::calls::Signature;
use crate::ladders::Ladders;
use crate::nesting::Nesting;

/// Loops are unrolled for about so many steps in all. Each later turn is taken to be as deep as the last.
const MOST_STEPS: usize = 1 << 22;

enum Step {
    Gate([u32; 2]),
    /// A kept statement, which makes its wires wait for each other.
    Fence(Vec<u32>),
    /// A body, and how often it runs there.
    Body(Vec<Step>, u64),
    /// A subroutine, and the wire that each of its own stands for.
    Call(Rc<Subroutine>, Vec<u32>),
}

struct Subroutine {
    steps: Vec<Step>,
    wires: Range<u32>,
    /// That of one call by itself.
    depth: u64,
}

struct Run {
    /// By wire.
    depths: Vec<u64>,
    steps: usize,
}

impl Run {
    fn meet(&mut self, wires: &[u32], layers: u64) {
        let reached = wires.iter().map(|&it| self.depths[it as usize]).max();
        let depth = reached.unwrap_or(0).saturating_add(layers);
        wires
            .iter()
            .for_each(|&it| self.depths[it as usize] = depth);
        self.steps += wires.len();
    }

    /// Takes these `steps` at the top of the file, so that they need not be kept. Only loops and calls count towards the limit.
    fn finish(&mut self, steps: &mut Vec<Step>) {
        for step in steps.drain(..) {
            let spent = self.steps;
            match &step {
                Step::Gate(wires) => self.meet(wires, 1),
                Step::Fence(wires) => self.meet(wires, 0),
                Step::Body(..) | Step::Call(..) => {
                    self.take(&[step], &mut Vec::new());
                    continue;
                }
            }
            self.steps = spent;
        }
    }

    /// Takes these `steps`, and adds the wires of their gates to `used`.
    fn take(&mut self, steps: &[Step], used: &mut Vec<u32>) {
        for step in steps {
            match step {
                Step::Gate(wires) => {
                    self.meet(wires, 1);
                    used.extend(wires);
                }
                Step::Fence(wires) => self.meet(wires, 0),
                Step::Body(steps, times) => used.extend(self.repeat(steps, *times)),
                Step::Call(called, wires) => {
                    self.call(called, wires);
                    used.extend(wires);
                }
            }
        }
    }

    fn call(&mut self, called: &Subroutine, wires: &[u32]) {
        if self.steps > MOST_STEPS {
            return self.meet(wires, called.depth);
        }
        for (own, &given) in called.wires.clone().zip(wires) {
            self.depths[own as usize] = self.depths[given as usize];
        }
        self.take(&called.steps, &mut Vec::new());
        for (own, &given) in called.wires.clone().zip(wires) {
            self.depths[given as usize] =
                self.depths[given as usize].max(self.depths[own as usize]);
        }
        self.steps += 1 + wires.len();
    }

    /// The depth of these `steps` by themselves.
    fn alone(&mut self, steps: &[Step]) -> u64 {
        let fresh = vec![0; self.depths.len()];
        let outer = std::mem::replace(&mut self.depths, fresh);
        self.take(steps, &mut Vec::new());
        let depths = std::mem::replace(&mut self.depths, outer);
        depths.into_iter().max().unwrap_or(0)
    }

    /// Takes them so many `times`, and returns the wires of their gates.
    fn repeat(&mut self, steps: &[Step], times: u64) -> Vec<u32> {
        let (mut used, mut before) = (Vec::new(), Vec::new());
        for turn in 1..=times {
            used.clear();
            let first = self.steps;
            self.take(steps, &mut used);
            used.sort_unstable();
            used.dedup();
            // Even two turns of each are too many for loops that nest deeply. Every step then counts as a layer.
            if turn == 1 && self.steps > 4 * MOST_STEPS {
                self.meet(
                    &used,
                    (times - 1).saturating_mul((self.steps - first) as u64),
                );
                break;
            }
            let reached = Vec::from_iter(used.iter().map(|&it| self.depths[it as usize]));
            if used.is_empty() || turn > 1 && self.steps > MOST_STEPS {
                for ((&wire, reached), before) in used.iter().zip(reached).zip(before) {
                    let rest = (times - turn).saturating_mul(reached - before);
                    self.depths[wire as usize] = reached.saturating_add(rest);
                }
                break;
            }
            before = reached;
        }
        used
    }
}

impl Frame {
    /// The most times that any of its bodies runs, and at least 1.
    pub fn most_turns(&self) -> u64 {
        (self.bodies.executions.times.iter()).fold(1, |most, &it| most.max(it))
    }

    /// The two-qubit depth of one run of `circuit`. Gates of one turn of a loop may overlap those of the next. A call counts
    /// as the gates of its subroutine. If its qubits are not known, those follow all other gates.
    pub fn two_qubit_depth_executed(&self, circuit: &impl Gates) -> u64 {
        let (effects, mut times) = (self.effects(), self.bodies.executions.times.iter());
        let (mut nesting, mut ladders) =
            (Nesting::new(&effects, circuit.width()), Ladders::default());
        // By depth, the steps so far, how often they run in all, and the signature if they are a subroutine's.
        let mut open = vec![(Vec::new(), 1_u64, None::<Signature>)];
        // Each with how many of its calls have not been placed.
        let mut subroutines = Vec::<(Signature, Rc<Subroutine>, u64)>::new();
        let mut next_formal = self.formal_wires().start;
        let mut run = Run {
            depths: vec![0; circuit.width().max(self.formal_wires().end) as usize],
            steps: 0,
        };
        circuit.each_gate(|gate| {
            run.finish(&mut open[0].0);
            let ((depth, effect), fence) = (nesting.step(gate), ladders.step(gate));
            let Some(edge) = effect.filter(|it| it.ends || it.begins.is_some()) else {
                let is_a_pair = gate.op.kind.is_gate() && gate.arity() == 2;
                let level = depth.min(open.len() - 1);
                let step = fence.map(|(number, wires)| {
                    let text = self.texts.statements.get(number).map_or("", String::as_str);
                    let call = subroutines
                        .iter_mut()
                        .find_map(|(signature, called, unplaced)| {
                            let given = signature.arguments(text, &wires, self)?;
                            *unplaced = unplaced.saturating_sub(open[level].1);
                            Some(Step::Call(called.clone(), given))
                        });
                    call.unwrap_or(Step::Fence(wires))
                });
                return (open[level].0)
                    .extend(step.or(is_a_pair.then_some(Step::Gate(gate.wires))));
            };
            let next = times.next().copied().unwrap_or(1);
            if edge.ends && open.len() > 1 {
                let (steps, in_all, signature) = open.pop().expect("it was begun");
                let (outer, outer_times, _) = open.last_mut().expect("the top stays");
                if let Some(signature) = signature {
                    let (depth, wires) = (run.alone(&steps), signature.wires.clone());
                    subroutines.push((
                        signature,
                        Rc::new(Subroutine {
                            steps,
                            wires,
                            depth,
                        }),
                        in_all,
                    ));
                } else {
                    outer.push(Step::Body(
                        steps,
                        in_all.checked_div(*outer_times).unwrap_or(0),
                    ));
                }
            }
            let signature = (edge.begins == Some(BodyKind::Subroutine))
                .then(|| Signature::of(&self.texts.statements[edge.statement], self, next_formal))
                .flatten();
            next_formal = signature.as_ref().map_or(next_formal, |it| it.wires.end);
            open.extend(edge.begins.map(|_| (Vec::new(), next, signature)));
        });
        run.finish(&mut open[0].0);
        let top = run.depths.iter().take(self.qubits() as usize).max();
        let unplaced = subroutines.iter().map(|it| it.1.depth.saturating_mul(it.2));
        unplaced.fold(top.map_or(0, |&it| it), u64::saturating_add)
    }
}
