//! Follows a proof through its cuts and parts, with only a few regions unpacked at a time.
//!
//! The circuit is a row of regions. A cut keeps its graph, and a part puts an equal circuit in the place
//! of one region. Changes that do not wait for each other form a *level*, and are checked side by side.
//!
//! ```text
//! [      input      ]
//! [ a ]  [ b ]  [ c ]     level 0: a cut
//! [ a']  [ b']    │       level 1: two parts
//!   │    [ d ][  e  ]     level 2: a cut of b' and c
//! [      output     ]     is cut like a', d and e, and compared with each
//! ```

use std::ops::Range;
use std::sync::Mutex;

use rayon::prelude::*;
use regraft_circuit::codec::DecodeError;
use regraft_circuit::{Cut, FileBytes, Gates, Miscut, SlicedCircuit};

use super::ProofError;
use super::changes::{Change, Part};
use super::format::{CUT, ProofFile};
use super::rewrites::Rewrites;
use super::verify::{Tally, follow_part};
use crate::error::Difference;

/// So many gates are worked on at once, at about 200 bytes each. Other cores replay their rewrites.
const UNPACKED_GATES: usize = 3_000_000;
/// A larger region is compared in runs of so many gates.
const COMPARED_GATES: usize = 1 << 20;
/// The work of taking one gate through a cut or a part. A long angle is shared, and adds none.
const GATE_WORK: u64 = 256;

enum Work<'a> {
    /// With its number.
    Change(usize, &'a Change<'a>),
    /// The file's own diffs or spelling, on all the regions together.
    Whole(Part<'a>),
}

/// Regions are numbered here in the order in which they are made, and each is taken once.
struct Task<'a> {
    work: Work<'a>,
    takes: Vec<usize>,
    makes: Range<usize>,
}

struct Schedule<'a> {
    levels: Vec<Vec<Task<'a>>>,
    /// For each region, the first level that can take it.
    ready: Vec<usize>,
    /// The regions that the tasks leave, in their order.
    row: Vec<usize>,
}

impl<'a> Schedule<'a> {
    fn of(file: &'a ProofFile) -> Result<Self, DecodeError> {
        let mut schedule = Self {
            levels: Vec::new(),
            ready: vec![0],
            row: vec![0],
        };
        let Part {
            diffs, spelling, ..
        } = file.uncut();
        if !diffs.is_empty() {
            schedule.push(
                Work::Whole(Part {
                    diffs,
                    ..Part::default()
                }),
                0..1,
                1,
            );
        }
        for (number, change) in file.changes.iter().enumerate() {
            schedule.push(
                Work::Change(number, change),
                change.regions.clone(),
                change.made()?,
            );
        }
        if !spelling.is_empty() {
            schedule.push(
                Work::Whole(Part {
                    spelling,
                    ..Part::default()
                }),
                0..schedule.row.len(),
                1,
            );
        }
        Ok(schedule)
    }

    fn push(&mut self, work: Work<'a>, places: Range<usize>, made: usize) {
        let makes = self.ready.len()..self.ready.len() + made;
        let takes = Vec::from_iter(self.row.splice(places, makes.clone()));
        let level = takes.iter().map(|&it| self.ready[it]).fold(0, usize::max);
        self.ready.resize(makes.end, level + 1);
        self.levels
            .resize_with(self.levels.len().max(level + 1), Vec::new);
        self.levels[level].push(Task { work, takes, makes });
    }
}

/// The regions that the proof makes of `input`. `rewrites` are the file's.
pub(super) fn follow(
    file: &ProofFile,
    rewrites: &Rewrites,
    input: SlicedCircuit,
) -> Result<(Vec<SlicedCircuit>, Tally), ProofError> {
    let (schedule, mut tally) = (Schedule::of(file)?, Tally::default());
    let mut regions = vec![input];
    regions.resize_with(schedule.ready.len(), SlicedCircuit::default);
    for level in &schedule.levels {
        let mut take = |&region: &usize| std::mem::take(&mut regions[region]);
        let tasks = level.iter().map(|task| {
            (
                SlicedCircuit::joined(task.takes.iter().map(&mut take)),
                task,
            )
        });
        let outcomes = side_by_side(tasks.collect(), |span, task| task.work.run(span, rewrites))?;
        for (task, (made, more)) in level.iter().zip(outcomes) {
            regions.splice(task.makes.clone(), made);
            tally.add(&more, rewrites.allowance)?;
        }
    }
    let row = (schedule.row.iter()).map(|&region| std::mem::take(&mut regions[region]));
    Ok((row.collect(), tally))
}

impl Work<'_> {
    /// The regions that take the place of `span`.
    fn run(
        &self,
        span: SlicedCircuit,
        rewrites: &Rewrites,
    ) -> Result<(Vec<SlicedCircuit>, Tally), ProofError> {
        // A change of a few bytes goes over all the gates of its regions.
        (rewrites.allowance).spend_work(GATE_WORK * span.size() as u64)?;
        let (number, change) = match *self {
            Self::Whole(ref part) => return run_part(part, span, rewrites),
            Self::Change(number, change) => (number, change),
        };
        let run = || match change.tag {
            CUT => Ok((change.cut(span.size())?.apply(span)?, Tally::default())),
            _ => run_part(&change.part()?, span, rewrites),
        };
        let outcome = run().map_err(|cause| ProofError::Change {
            number,
            cause: cause.into(),
        });
        FileBytes::release(change.body);
        outcome
    }
}

fn run_part(
    part: &Part,
    region: SlicedCircuit,
    shared: &Rewrites,
) -> Result<(Vec<SlicedCircuit>, Tally), ProofError> {
    let (graph, tally) = match &part.rewrites[..] {
        [] => follow_part(part, &region, shared)?,
        blocks => {
            let own = shared.of_part(blocks);
            let (graph, mut tally) = own.prove_during(|| follow_part(part, &region, &own))?;
            tally.add(&own.tally(), own.allowance)?;
            (graph, tally)
        }
    };
    let result = graph
        .circuit()
        .ok_or(ProofError::Output(Difference::Cycle))?;
    let result = if region.is_packed() {
        SlicedCircuit::packed(&result)
    } else {
        result.into()
    };
    Ok((vec![result], tally))
}

/// Checks that `regions`, one after another, have the gates of `whole`, wire by wire. All wires must be in range.
pub fn compare_regions(
    regions: impl IntoIterator<Item = SlicedCircuit>,
    whole: SlicedCircuit,
) -> Result<(), Difference> {
    let mut runs = Vec::new();
    for region in regions {
        if region.width() != whole.width() {
            return Err(Difference::Wires);
        }
        runs.extend(region.into_runs(COMPARED_GATES));
    }
    if runs.is_empty() && whole.size() > 0 {
        return Err(Difference::Gate(0));
    }
    let cut = Cut::between(&runs);
    let pieces = cut.apply(whole.clone()).map_err(|cause| match cause {
        Miscut::Through(position) => Difference::Gate(position),
        Miscut::PastTheEnd => Difference::Missing,
    })?;
    let in_the_whole = |piece, nth| {
        let (mut labels, mut seen, mut position) = (cut.labels(), 0, 0);
        whole.find_gate(|gate| {
            seen += usize::from(labels.next(gate) == Ok(piece));
            position += 1;
            (seen > nth).then_some(())
        });
        Difference::Gate(position - 1)
    };
    let pairs = runs.into_iter().zip(pieces.into_iter().enumerate());
    let compare = |run: SlicedCircuit, (place, piece): (usize, SlicedCircuit)| match crate::compare(
        &run.whole(),
        &piece,
    ) {
        Err(Difference::Gate(nth)) => Err(in_the_whole(place, nth)),
        outcome => outcome,
    };
    side_by_side(pairs.collect(), compare).map(drop)
}

/// Does `work` on each circuit, as many at once as may be unpacked. An error is that of the first to fail
/// in their order. A plain parallel iterator would not bound memory, since a thread that waits begins another.
fn side_by_side<T: Send, R: Send, E: Send>(
    items: Vec<(SlicedCircuit, T)>,
    work: impl Fn(SlicedCircuit, T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let largest = items.iter().map(|(it, _)| it.size()).fold(1, usize::max);
    let lanes = (UNPACKED_GATES / largest).clamp(1, rayon::current_num_threads());
    let queue = Mutex::new(items.into_iter().enumerate());
    let next = || {
        queue
            .lock()
            .expect("it is held only to take an item")
            .next()
    };
    let run = |(place, (circuit, item))| {
        let skip_the_rest = |_: &E| while next().is_some() {};
        (place, work(circuit, item).inspect_err(skip_the_rest))
    };
    let lanes = (0..lanes).into_par_iter().with_max_len(1);
    let mut outcomes: Vec<(usize, _)> = lanes
        .flat_map_iter(|_| std::iter::from_fn(next).map(run))
        .collect();
    outcomes.sort_by_key(|&(place, _)| place);
    outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}
