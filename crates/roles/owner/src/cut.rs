//! Cuts consecutive parts of a circuit into new regions.

use std::borrow::Cow;
use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_extract::{cut_edges, partition, split};
use regraft_job::Plan;
use regraft_search::repeats;

/// How far a round's cuts lie from even ones, as a share of a region, so that no two rounds of a
/// deep circuit have the same seams.
const SHIFTS: [f64; 6] = [0.0, 0.4, -0.3, 0.2, -0.45, 0.3];
/// So many of a circuit's first gates tell whether it repeats.
const SAMPLE_GATES: usize = 200_000;

/// How one round is cut.
pub(crate) struct Cut<'a> {
    pub plan: &'a Plan,
    /// That of the round, from 1.
    pub number: u32,
    pub seed: u64,
}

impl Cut<'_> {
    /// After how many of its `gates` each of `count` regions ends.
    fn ends(&self, gates: usize, count: usize) -> Vec<usize> {
        let shift = SHIFTS[(self.number as usize - 1) % SHIFTS.len()];
        let end = |region| ((region as f64 + shift) * gates as f64 / count as f64) as usize;
        (1..count).map(end).chain([gates]).collect()
    }

    /// The roots of the regions that take the place of `parts`, of which there is at least one.
    pub fn of(&self, parts: &[&Arc<Circuit>]) -> Vec<Arc<Circuit>> {
        let (gates, mut span) = (
            parts.iter().map(|it| it.gates.len()).sum::<usize>(),
            Cow::Borrowed(&**parts[0]),
        );
        for part in &parts[1..] {
            let joined = &mut span.to_mut().gates;
            joined.reserve_exact(gates - joined.len());
            joined.extend_from_slice(&part.gates);
        }
        let sample = || Circuit {
            wires: span.wires,
            gates: span.gates[..gates.min(SAMPLE_GATES)].to_vec(),
        };
        let is_first = self.number == 1;
        let count = (self.plan).regions(gates, is_first, is_first && repeats(&sample()));
        if count > 1 {
            let labels = partition(
                &span,
                &self.ends(gates, count),
                self.seed ^ u64::from(self.number) << 20,
            );
            let cut_edges = cut_edges(&span, &labels);
            tracing::debug!(gates, count, cut_edges, "a span is cut");
            if !(is_first && self.plan.refuses_first_cut(gates, cut_edges)) {
                return split(&span, &labels, count)
                    .into_iter()
                    .map(Arc::new)
                    .collect();
            }
        }
        vec![match span {
            Cow::Borrowed(_) => parts[0].clone(),
            Cow::Owned(joined) => joined.into(),
        }]
    }
}
