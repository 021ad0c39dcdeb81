//! What an earlier release's clients and readers have noted of one circuit's results.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_control::Pick;
use regraft_store::BlobId;
use serde::{Deserialize, Serialize};

use crate::catalogue::{Job, WrittenBest};
use crate::lineage::{Lineage, is_possible};

/// One graph of a circuit: a cut, and a selection of each of its regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Graph {
    /// The place of the cut in its [`Lineage`].
    pub cut: usize,
    pub picks: Vec<Pick>,
}

/// See the module.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The least cost, as searched, that was written or called fresh. A dearer result is stale.
    pub least: Option<Cost>,
    /// What its client has called final.
    pub final_best: Option<Graph>,
    /// The result that `fetch` has written cheapest, with its cost as written. A better graph may be spelt in more gates.
    pub fetched: Option<(Graph, Cost)>,
    /// The two-qubit gain that it began with, from an earlier result.
    pub carried: i64,
}

impl Record {
    /// That of the circuit `name` of `job`. `places` has the place in `lineage` of each round's cut. Also tells
    /// whether the rounds of all noted results are known.
    pub fn new(
        job: &Job,
        (name, lineage): (&str, &Lineage),
        places: &BTreeMap<Option<BlobId>, Option<usize>>,
    ) -> (Self, bool) {
        let graph = |best: &WrittenBest| {
            // The bare input of a circuit that was cut from the start is the roots of a first round.
            let first = (!lineage.cuts.is_empty()).then_some(0);
            let cut = places.get(&best.round)?.or(first)?;
            let pick = |group| {
                best.selections
                    .iter()
                    .find(|it| it.0 == group)
                    .map(|it| it.1)
            };
            let picks = Vec::from_iter(lineage.cuts[cut].groups().map(pick));
            Some(Graph { cut, picks }).filter(|it| it.fits(lineage))
        };
        let last = job.finals.get(&lineage.home);
        let fetched = last.map_or(job.written.get(name), |it| it.fetched.as_ref());
        let carried = lineage
            .groups()
            .into_iter()
            .find_map(|it| job.carried.get(&it));
        let record = Self {
            least: job.least.get(&lineage.home).copied(),
            final_best: last.and_then(|it| graph(&it.best)),
            fetched: fetched.and_then(|it| Some((graph(it)?, it.cost))),
            carried: carried
                .filter(|it| it.two_qubit <= i64::from(u32::MAX))
                .map_or(0, |it| it.two_qubit.max(0)),
        };
        let is_whole = record.final_best.is_some() == last.is_some()
            && record.fetched.is_some() == fetched.is_some();
        (record, is_whole)
    }

    pub fn graphs(&self) -> impl Iterator<Item = &Graph> {
        (self.final_best.iter()).chain(self.fetched.iter().map(|it| &it.0))
    }
}

impl Graph {
    pub fn fits(&self, lineage: &Lineage) -> bool {
        let regions = lineage.cuts.get(self.cut).map(|it| it.regions.len());
        regions == Some(self.picks.len())
            && self.picks.iter().flatten().all(|it| is_possible(it.cost))
    }
}
