//! Takes harvests as a replica would, and compares the result with the input by simulation.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_check::{Checker, Chosen, Ledger, MemoryShelf};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::{Selection, Tile};
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Harvest, Memory, Searcher, TileSearch};

static NEVER: AtomicBool = AtomicBool::new(false);

/// A budget of tries alone.
pub fn tries(tries: u64) -> Budget<'static> {
    Budget {
        until: None,
        tries: Some(tries),
        credits: u32::MAX,
        stop: &NEVER,
    }
}

pub fn memory() -> Arc<Memory> {
    Arc::new(Memory::new(Library::builtin()))
}

/// The checked history of one circuit.
pub struct Judge {
    pub ledger: Ledger<MemoryShelf>,
    pub chosen: Chosen,
}

impl Judge {
    pub fn new(circuit: Circuit) -> Self {
        Self::with(Library::builtin(), circuit, None)
    }

    pub fn with(library: Arc<Library>, circuit: Circuit, coupling: Option<Coupling>) -> Self {
        let checker = Arc::new(Checker::new(library));
        let ledger = Ledger::new(
            checker,
            Arc::new(circuit),
            coupling.map(Arc::new),
            MemoryShelf::default(),
        );
        Self {
            chosen: Chosen::new(&ledger),
            ledger,
        }
    }

    pub fn cost(&self) -> Cost {
        self.chosen.cost()
    }

    /// The whole of the best graph.
    pub fn tile(&self) -> Tile {
        Tile {
            depth: None,
            gates: self.chosen.snapshot(&self.ledger).unwrap(),
        }
    }

    pub fn open(&self, searcher: &mut Searcher) -> TileSearch {
        searcher.open(
            self.tile(),
            self.ledger.coupling().cloned(),
            Effort::default(),
        )
    }

    /// One lease on the whole graph, with its harvest taken.
    pub fn lease(&mut self, searcher: &mut Searcher, budget: Budget<'_>) -> Harvest {
        let harvest = self.open(searcher).run(searcher, budget);
        self.take(&harvest);
        harvest
    }

    /// The first pass over the whole graph, a few diffs at a time.
    pub fn first_pass(&mut self) {
        self.first_pass_by(5000);
    }

    /// The same in such short runs that no walk comes after it.
    pub fn first_pass_alone(&mut self) {
        self.first_pass_by(1);
    }

    fn first_pass_by(&mut self, tries_a_run: u64) {
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = self.open(&mut searcher);
        while !search.has_had_first_pass() {
            let budget = Budget {
                credits: 5,
                ..tries(tries_a_run)
            };
            self.take(&search.run(&mut searcher, budget));
        }
        self.take(&search.harvest(&mut searcher, u32::MAX));
    }

    /// Checks every diff, and that choosing them all gives the gain that the harvest claims.
    pub fn take(&mut self, harvest: &Harvest) {
        for placed in &harvest.diffs {
            self.ledger.add_placed(placed).unwrap();
        }
        let added = harvest.diffs.iter().map(|placed| placed.id).collect();
        let selection = Selection::adding(self.chosen.head(), added, self.cost() - harvest.gain);
        self.chosen.apply(&self.ledger, &selection).unwrap();
    }

    pub fn assert_equal_to_input(&self) {
        let result = self.chosen.circuit(&self.ledger);
        assert!(equal_up_to_phase(
            self.ledger.library().gate_set(),
            self.ledger.root(),
            &result
        ));
    }
}
