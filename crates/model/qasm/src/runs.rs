//! How often each part of a file runs.
//!
//! A `for` loop through known values runs its block once for each, and a subroutine's runs once for each call.
//! Any other block counts as running once.

use std::sync::Arc;

use regraft_circuit::real::Real;
use rustc_hash::FxHashMap;

use crate::basis::Basis;
use crate::definition::{Body, Definition};
use crate::makeup::ANY_CONTROLLED;
use crate::template::Template;

/// A gate with controls and more calls than this is not lowered to be counted, and counts as at least so many.
const MAX_LOWERED_CALLS: u64 = 1 << 10;

/// The two-qubit gates that one kept call of `gate` counts as: its `cx`, but one for what a device runs as one.
pub(crate) fn two_qubit_gates(gate: &Arc<Definition>) -> u64 {
    let lowered = || {
        let (mut template, zeros) = (Template::new(false), vec![Real::default(); gate.parameters]);
        template.fill(&Basis::nam(), gate, &zeros).ok()?;
        let kept = template.fences.iter().filter(|it| it.1.qubits.len() > 1);
        Some((template.gates.iter().filter(|it| it.arity() == 2).count() + kept.count()) as u64)
    };
    let plain = gate.makeup.cx.saturating_sub(gate.makeup.surplus);
    match gate.body {
        Body::Opaque | Body::Copied(..) => (gate.qubits > 1).into(),
        _ if gate.makeup.standard & ANY_CONTROLLED == 0 => plain,
        _ if gate.calls > MAX_LOWERED_CALLS => plain.max(MAX_LOWERED_CALLS),
        _ => lowered().unwrap_or(plain),
    }
}

/// What the top of a file does, or one call of a subroutine.
#[derive(Default)]
struct Routine {
    /// The two-qubit gates that its kept statements run.
    kept: u64,
    /// The [surplus](crate::Vocabulary::surplus) that its bodies run.
    surplus: u64,
    /// The position of each subroutine that it calls, and how often it does.
    calls: Vec<(usize, u64)>,
}

/// The counts so far.
pub(crate) struct Runs {
    /// The first is the top.
    routines: Vec<Routine>,
    positions: FxHashMap<String, usize>,
    /// The position of the one that is being read.
    current: usize,
    /// How often what is added runs, in that.
    times: u64,
    /// For what follows each edge, those two.
    stretches: Vec<(usize, u64)>,
    written_surplus: u64,
}

/// What the counts come to.
#[derive(Debug, Clone, Default)]
pub(crate) struct Executions {
    /// The two-qubit gates that the kept statements run.
    pub kept: u64,
    /// How often what follows each edge runs.
    pub times: Vec<u64>,
    /// The [surplus](crate::Vocabulary::surplus) of the bodies as they are written, and as they run.
    pub surplus: [u64; 2],
}

/// They are not stored, and a frame equals what it is stored as.
impl PartialEq for Executions {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Executions {}

impl Default for Runs {
    fn default() -> Self {
        Self {
            routines: vec![Routine::default()],
            positions: FxHashMap::default(),
            current: 0,
            times: 1,
            stretches: Vec::new(),
            written_surplus: 0,
        }
    }
}

fn add_product(sum: &mut u64, count: u64, times: u64) {
    *sum = sum.saturating_add(count.saturating_mul(times));
}

impl Runs {
    /// Begins a statement at the top, which `defines` a subroutine or not, and `calls` some so many times.
    pub fn begin(&mut self, defines: Option<&str>, calls: &[(&str, u64)]) {
        let known = |&(name, times): &(&str, u64)| Some((*self.positions.get(name)?, times));
        let calls = Vec::from_iter(calls.iter().filter_map(known));
        if let Some(name) = defines {
            self.current = self.routines.len();
            self.positions.insert(name.into(), self.current);
            self.routines.push(Routine::default());
        }
        self.routines[self.current].calls.extend(calls);
    }

    /// Ends that statement.
    pub fn end(&mut self) {
        self.current = 0;
    }

    /// Counts what is added from now on so many `times`.
    pub fn repeat(&mut self, times: u64) {
        self.times = times;
    }

    pub fn add_kept(&mut self, two_qubit: u64) {
        add_product(&mut self.routines[self.current].kept, two_qubit, self.times);
    }

    pub fn add_surplus(&mut self, surplus: u64) {
        self.written_surplus += surplus;
        add_product(
            &mut self.routines[self.current].surplus,
            surplus,
            self.times,
        );
    }

    /// Notes an edge, after which gates run so many `times`. It may be its statement's last.
    pub fn pass_an_edge(&mut self, times: u64, is_last: bool) {
        (self.stretches).push((if is_last { 0 } else { self.current }, times));
    }

    pub fn finish(self) -> Executions {
        let (mut calls, mut all) = (vec![0; self.routines.len()], Executions::default());
        calls[0] = 1;
        // A subroutine calls only those before it, or itself.
        for caller in std::iter::once(0).chain((1..calls.len()).rev()) {
            let (routine, own) = (&self.routines[caller], calls[caller]);
            for &(called, times) in &routine.calls {
                add_product(&mut calls[called], times, own);
            }
            add_product(&mut all.kept, routine.kept, own);
            add_product(&mut all.surplus[1], routine.surplus, own);
        }
        let times = |&(routine, times): &(usize, u64)| times.saturating_mul(calls[routine]);
        all.times = self.stretches.iter().map(times).collect();
        all.surplus[0] = self.written_surplus;
        all
    }
}
