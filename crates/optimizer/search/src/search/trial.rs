//! The whole search, run on a circuit of its own whose wins are never published. It makes no `rzz`
//! until it is [contracted](Trial::contract).

use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{DiffId, Snapshot};
use regraft_passes::{PassRules, rzz};
use regraft_provers::Proposal;
use regraft_provers::Propose;
use regraft_provers::clifford::Outline;
use regraft_provers::clifford::scouted::for_prover;
use regraft_scout::Part;
use regraft_tile::backlog::Trail;
use regraft_tile::budget::Meter;
use regraft_tile::draft::Draft;
use regraft_tile::draft::Standing;
use regraft_tile::reuse::Placer;
use regraft_tile::window::cut_out;

use super::{Run, Searcher, TileSearch};
use crate::effort::Effort;

pub(crate) struct Trial {
    search: TileSearch,
    /// The work done.
    pub tries: u64,
    /// The steps of the wins so far.
    pub steps: usize,
    wins: usize,
}

impl Trial {
    pub fn new(searcher: &Searcher, circuit: Circuit, coupling: Option<Arc<Coupling>>) -> Self {
        let nodes: Vec<Node> = (0..circuit.gates.len() as u32).map(Node).collect();
        // Nothing is published, so the gates need no true IDs.
        let gates = Snapshot::of_root(circuit, DiffId::default());
        let mut draft = Draft::new(searcher.memory.library.clone(), gates, &nodes, coupling);
        draft.expanded = searcher.memory.pass_rules.rzz.as_ref().map(|it| it.kind);
        let mut search = TileSearch::new(draft, Effort::default());
        searcher.memory.news(&mut search.heard);
        Self {
            search,
            tries: nodes.len() as u64 / 2,
            steps: 0,
            wins: 0,
        }
    }

    /// The same for an unrouted circuit. The scout's results would route no better and take long to prove.
    pub fn unrouted(mut self, is_compiled: bool) -> Self {
        self.search.may_scout = false;
        self.search.draft.routing = Standing {
            is_unrouted: true,
            is_compiled,
            ..Standing::default()
        };
        self
    }

    /// Makes it the search of an expanded slice, which goes on from `effort` and has so much `time` in tries.
    pub fn resume(&mut self, effort: Effort, time: u64, may_scout: bool) {
        let search = &mut self.search;
        (search.effort, search.time, search.may_scout) = (effort, Some(time), may_scout);
        (search.is_whole, search.draft.keeps_gadgets) = (may_scout, true);
    }

    /// Gives the circuit other `parts`, whether or not that gains. `None` if it takes too many `steps`.
    pub fn replan(
        &mut self,
        parts: Vec<Part>,
        steps: usize,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        let draft = &mut self.search.draft;
        let mut region = draft.tile.graph.order();
        region.retain(|&node| !draft.tile.graph.is_placeholder(node));
        let ends = cut_out(&draft.tile, &region).ends;
        let mut wire_of = vec![0; draft.tile.graph.wire_count() as usize];
        for (wire, (first, _)) in (0..).zip(&ends) {
            wire_of[draft.tile.graph.wires(first.node())[first.side()] as usize] = wire;
        }
        let renamed = |part: Part| part.renamed(|qubit, axis| (wire_of[qubit as usize], axis));
        let proposal = Proposal {
            region: &region,
            replacement: Outline {
                wires: ends.len(),
                parts: parts.into_iter().map(renamed).map(for_prover).collect(),
            },
            most_steps: steps,
            is_instalment: true,
        };
        let mut placer = Placer {
            draft,
            cache: &mut searcher.instances,
            meter: &mut { *meter },
        };
        let placed = placer.propose(&searcher.memory.pass_rules, &proposal);
        (meter.tries, meter.unproved) = (placer.meter.tries, placer.meter.unproved);
        (!placed.wins.is_empty()).then_some(())
    }

    /// Writes each `rzz` in CNOTs.
    pub fn expand(&mut self, searcher: &mut Searcher, meter: &mut Meter<'_>) {
        self.at_each_gate(rzz::expand, searcher, meter);
        self.at_each_gate(rzz::shorten, searcher, meter);
    }

    pub fn is_expanded(&self) -> bool {
        self.search.draft.expanded.is_some()
    }

    /// Makes an `rzz` of each gadget, and leaves the rest of the trial to walks, which start afresh.
    /// Returns the effort so far.
    pub fn contract(&mut self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Effort {
        self.search.draft.expanded = None;
        self.at_each_gate(rzz::contract, searcher, meter);
        let search = &mut self.search;
        (search.scouting, search.tidying, search.until_tidying) = (None, None, u64::MAX);
        (search.may_scout, search.draft.is_engaged) = (false, false);
        (search.has_had_first_pass, search.tally.exhausted) = (true, false);
        std::mem::take(&mut search.effort)
    }

    fn at_each_gate(
        &mut self,
        take: fn(&PassRules, Node, &mut Placer<'_, '_>),
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) {
        let mut placer = Placer {
            draft: &mut self.search.draft,
            cache: &mut searcher.instances,
            meter: &mut { *meter },
        };
        for node in placer.draft.tile.graph.order() {
            if placer.draft.tile.graph.is_live(node) {
                take(&searcher.memory.pass_rules, node, &mut placer);
            }
        }
        self.tries += placer.meter.tries - meter.tries;
        meter.tries = placer.meter.tries;
    }

    pub fn cost(&self) -> Cost {
        self.search.draft.cost
    }

    /// Whether the first pass has merged rotations. Its next stages rebuild gadgets.
    pub fn has_merged_rotations(&self) -> bool {
        self.search.is_contracted()
    }

    /// Whether the first pass is through, and nothing is half built.
    pub fn is_settled(&self) -> bool {
        let search = &self.search;
        search.has_had_first_pass && !search.draft.is_engaged && search.scouting.is_none()
    }

    /// Whether something is half built, with no `overtime` left to finish it.
    pub fn is_stranded(&self, overtime: u64) -> bool {
        self.search.has_had_first_pass && self.search.draft.is_engaged && overtime == 0
    }

    pub fn is_exhausted(&self) -> bool {
        self.search.tally.exhausted
    }

    /// Does the next piece of work. The trial may go on for `stay` more tries, or for `overtime`
    /// to finish a network.
    pub fn advance(
        &mut self,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
        [stay, overtime]: [u64; 2],
    ) {
        let is_tidying = self.search.until_tidying == 0 && self.search.scouting.is_none();
        self.search.draft.stay = if is_tidying { overtime } else { stay.max(1) };
        let mut run = Run {
            tile: &mut self.search,
            searcher,
            meter: *meter,
        };
        (run.meter.wins, run.meter.unproved) = (0, 0);
        run.advance_and_account();
        run.tile.draft.routing.is_unrouted &= !run.tile.has_had_first_pass;
        self.tries += run.meter.tries - meter.tries;
        meter.tries = run.meter.tries;
        let stages = std::mem::take(&mut self.search.tally.stages);
        meter.unproved += stages.0.values().map(|work| work.unproved).sum::<u64>();
        let (steps, wins) = self.search.draft.backlog.steps_since(self.wins);
        (self.steps, self.wins) = (self.steps + steps, wins);
    }

    /// The circuit as it stands, and the way to it.
    pub fn outcome(&self) -> (Circuit, Trail) {
        let Draft { tile, backlog, .. } = &self.search.draft;
        let mut nodes = tile.graph.order();
        nodes.retain(|&node| !tile.graph.is_placeholder(node));
        (tile.graph.circuit_of(&nodes), backlog.trail(&nodes))
    }
}
