//! An endless supply of valid diffs for benchmarks, at a small part of what checking them costs.
//!
//! The circuit is a set of *regions*, each a row of cx with one control, which commute. A writer
//! shuffles its own copy of a region, two to four gates at a time, so its diffs form deep lines with
//! several parents each, and writers that share a region conflict. Now and then a writer cancels a
//! pair from a stock of its own, which gives an extractor something to select.

use std::collections::HashMap;
use std::sync::Arc;

use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_diff::{DiffId, GateId, Placed, Rewrite, Step, root_id};
use regraft_rules::{Library, RuleIx, sample};
use regraft_store::{Batch, GroupId, Input, Record};

const RULES: &str = "\
cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; cx 0 1 -> nothing
";

/// The shape of a load.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    /// How many writers there are.
    pub writers: u32,
    /// How many regions. Each writer has one as its home.
    pub regions: u32,
    /// The gates in each region: four or more.
    pub region_gates: u32,
    /// How many of the regions are hot. They get half of all diffs.
    pub hot_regions: u32,
    /// How many pairs each writer may cancel.
    pub gains: u32,
    /// One diff in this many cancels a pair, while the stock lasts.
    pub gain_every: u64,
}

impl Default for Shape {
    /// 400 writers, with gains for 20 minutes at 100,000 diffs a second.
    fn default() -> Self {
        Self {
            writers: 400,
            regions: 400,
            region_gates: 200,
            hot_regions: 4,
            gains: 150,
            gain_every: 2_000,
        }
    }
}

/// A circuit, and the rewrites that its writers place.
pub struct Load {
    /// The rules.
    pub library: Arc<Library>,
    /// The input.
    pub circuit: Circuit,
    shape: Shape,
    root: DiffId,
    /// Each moves the first of two, three or four gates behind the rest.
    rotations: [Arc<Rewrite>; 3],
    cancellation: Arc<Rewrite>,
}

impl Load {
    /// Builds the circuit for `shape`.
    pub fn new(shape: Shape) -> Arc<Self> {
        let library = sample::library(RULES);
        let kind = library
            .gate_set()
            .kind("cx")
            .expect("the library declares it");
        let cx = |a, b| Gate {
            op: Op {
                kind,
                angle: Angle::ZERO,
            },
            wires: [a, b],
        };
        let mut circuit = Circuit::default();
        for _ in 0..shape.regions {
            let control = circuit.wires;
            circuit
                .gates
                .extend((1..=shape.region_gates).map(|target| cx(control, control + target)));
            circuit.wires += shape.region_gates + 1;
        }
        for _ in 0..shape.writers {
            circuit
                .gates
                .extend((0..2 * shape.gains).map(|_| cx(circuit.wires, circuit.wires + 1)));
            circuit.wires += 2;
        }
        let rewrite = |wires, before: &[u32], after: &[u32], steps| {
            let row = |targets: &[u32]| Circuit {
                wires,
                gates: targets.iter().map(|&to| cx(0, to)).collect(),
            };
            Arc::new(Rewrite::new(row(before), row(after), steps).expect("the form is right"))
        };
        let rotations = [2, 3, 4].map(|gates: u32| {
            let before: Vec<u32> = (1..=gates).collect();
            let after: Vec<u32> = (2..=gates).chain([1]).collect();
            let anchors = [0]
                .into_iter()
                .chain((1..gates - 1).map(|done| gates + 2 * done - 1));
            let steps = anchors
                .map(|anchor| Step {
                    rule: RuleIx(0),
                    anchor,
                })
                .collect();
            rewrite(gates + 1, &before, &after, steps)
        });
        let cancellation = rewrite(
            2,
            &[1, 1],
            &[],
            vec![Step {
                rule: RuleIx(1),
                anchor: 0,
            }],
        );
        let root = root_id(&circuit, library.id());
        Arc::new(Self {
            library,
            circuit,
            shape,
            root,
            rotations,
            cancellation,
        })
    }

    /// The group's name, and what to save in it before any diff: the input and the rewrites.
    pub fn pack(&self, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        let input = Input {
            library: &self.library,
            circuit: &self.circuit,
            frame: &[],
            coupling: None,
        };
        let (group, mut batches) = input.pack(salt);
        let rewrites = self.rotations.iter().chain([&self.cancellation]).cloned();
        batches.extend(Batch::split(rewrites.map(Record::Rewrite)));
        (group, batches)
    }

    /// The writer with this number, which is less than [`Shape::writers`].
    pub fn writer(self: &Arc<Self>, number: u32) -> Writer {
        let random = fastrand::Rng::with_seed(number.into());
        Writer {
            load: self.clone(),
            number,
            random,
            regions: HashMap::new(),
            gains: 0,
        }
    }

    fn root_gates(&self, first: u32, count: u32) -> Vec<GateId> {
        (first..first + count)
            .map(|index| GateId {
                diff: self.root,
                index,
            })
            .collect()
    }
}

/// Makes diffs without end, each after its parents. Only the first few are ever duplicates.
pub struct Writer {
    load: Arc<Load>,
    number: u32,
    random: fastrand::Rng,
    regions: HashMap<u32, Vec<GateId>>,
    gains: u32,
}

impl Writer {
    /// The next `count` diffs.
    pub fn batch(&mut self, count: usize) -> Batch {
        Batch {
            records: (0..count).map(|_| Record::Diff(self.diff().diff)).collect(),
        }
    }

    /// The next diff.
    pub fn diff(&mut self) -> Placed {
        let (load, shape) = (&self.load, self.load.shape);
        if self.gains < shape.gains && self.random.u64(..shape.gain_every) == 0 {
            let pair = self.number * shape.gains + self.gains;
            self.gains += 1;
            let consumed = load.root_gates(shape.regions * shape.region_gates + 2 * pair, 2);
            return Placed::new(load.cancellation.clone(), consumed, Vec::new());
        }
        let hot = shape.hot_regions > 0 && self.random.bool();
        let region = if hot {
            self.random.u32(..shape.hot_regions)
        } else {
            self.number % shape.regions
        };
        let fresh = || load.root_gates(region * shape.region_gates, shape.region_gates);
        let row = self.regions.entry(region).or_insert_with(fresh);
        let rewrite = &load.rotations[self.random.usize(..load.rotations.len())];
        let length = rewrite.before().gates.len();
        let first = self.random.usize(..=row.len() - length);
        let gates = &mut row[first..first + length];
        let placed = Placed::new(rewrite.clone(), gates.to_vec(), Vec::new());
        gates
            .iter_mut()
            .zip(placed.made())
            .for_each(|(gate, made)| *gate = made);
        placed
    }
}
