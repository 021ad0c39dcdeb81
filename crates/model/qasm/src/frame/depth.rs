//! The two-qubit depth of one run of a file, in which a body counts as often as it [runs](crate::runs).

use regraft_circuit::{BodyKind, Gates};

use super::Frame;
use crate::ladders::Ladders;
use crate::nesting::Nesting;

/// Loops are unrolled for about so many steps in all. Each later turn is taken to be as deep as the last.
const MOST_STEPS: usize = 1 << 22;

enum Step {
    Gate([u32; 2]),
    /// A kept statement, which makes its wires wait for each other.
    Fence(Vec<u32>),
    /// A body, how often it runs there, and whether it is a subroutine's.
    Body(Vec<Step>, u64, bool),
}

struct Run {
    /// By wire.
    depths: Vec<u64>,
    /// The sum of the depths of the subroutines, each as often as it is called.
    in_subroutines: u64,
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

    /// Takes these `steps` at the top of the file, so that they need not be kept. Only loops count towards the limit.
    fn finish(&mut self, steps: &mut Vec<Step>) {
        for step in steps.drain(..) {
            let spent = self.steps;
            match &step {
                Step::Gate(wires) => self.meet(wires, 1),
                Step::Fence(wires) => self.meet(wires, 0),
                Step::Body(..) => {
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
                Step::Body(steps, times, false) => used.extend(self.repeat(steps, *times)),
                Step::Body(steps, times, true) => {
                    let fresh = vec![0; self.depths.len()];
                    let outer = std::mem::replace(&mut self.depths, fresh);
                    self.repeat(steps, *times);
                    let depth = std::mem::replace(&mut self.depths, outer).into_iter().max();
                    self.in_subroutines = self.in_subroutines.saturating_add(depth.unwrap_or(0));
                }
            }
        }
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

    /// The two-qubit depth of one run of `circuit`. Gates of one turn of a loop may overlap those of the next. The calls of
    /// a subroutine count as following each other and all other gates.
    pub fn two_qubit_depth_executed(&self, circuit: &impl Gates) -> u64 {
        let (effects, mut times) = (self.effects(), self.bodies.executions.times.iter());
        let (mut nesting, mut ladders) =
            (Nesting::new(&effects, circuit.width()), Ladders::default());
        // By depth, the steps so far, how often they run in all, and whether they are a subroutine's.
        let mut open = vec![(Vec::new(), 1_u64, false)];
        let mut run = Run {
            depths: vec![0; circuit.width() as usize],
            in_subroutines: 0,
            steps: 0,
        };
        circuit.each_gate(|gate| {
            run.finish(&mut open[0].0);
            let ((depth, effect), fence) = (nesting.step(gate), ladders.step(gate));
            let Some(edge) = effect.filter(|it| it.ends || it.begins.is_some()) else {
                let is_a_pair = gate.op.kind.is_gate() && gate.arity() == 2;
                let step = fence.map(|it| Step::Fence(it.1));
                let level = depth.min(open.len() - 1);
                return (open[level].0)
                    .extend(step.or(is_a_pair.then_some(Step::Gate(gate.wires))));
            };
            let next = times.next().copied().unwrap_or(1);
            if edge.ends && open.len() > 1 {
                let (steps, in_all, is_a_subroutine) = open.pop().expect("it was begun");
                let (outer, outer_times, _) = open.last_mut().expect("the top stays");
                let there = in_all.checked_div(*outer_times).unwrap_or(0);
                outer.push(Step::Body(steps, there, is_a_subroutine));
            }
            open.extend((edge.begins).map(|it| (Vec::new(), next, it == BodyKind::Subroutine)));
        });
        run.finish(&mut open[0].0);
        let top = run.depths.iter().take(self.qubits() as usize).max();
        top.map_or(0, |&it| it).saturating_add(run.in_subroutines)
    }
}
