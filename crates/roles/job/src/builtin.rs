//! The built-in library, compiled once for the process. None of it ever changes, so the nodes of a
//! simulation can share it too.

use std::sync::{Arc, LazyLock};

use regraft_check::Checker;
use regraft_rules::Library;
use regraft_search::Memory;

/// Its checker.
pub fn checker() -> &'static Arc<Checker> {
    static CHECKER: LazyLock<Arc<Checker>> = LazyLock::new(|| Checker::shared(&Library::builtin()));
    &CHECKER
}

/// A new memory for its search, which knows no rewrite.
pub fn memory() -> Arc<Memory> {
    static EMPTY: LazyLock<Memory> = LazyLock::new(|| Memory::new(Library::builtin()));
    Arc::new(EMPTY.fresh())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use regraft_circuit::Coupling;
    use regraft_diff::{DiffId, Snapshot, Tile};
    use regraft_generate::{Family, Recipe, Shape};
    use regraft_search::{Budget, Effort, Searcher};

    use super::*;

    #[test]
    fn a_shared_memory_routes_and_searches_just_as_a_new_one_does() {
        let recipe = Recipe {
            family: Family::Routed,
            shape: Shape::Balanced,
            gates: 1_000,
            qubits: Some(12),
            seed: 0,
        };
        let search = |memory| {
            let circuit = recipe.build().unwrap();
            let coupling = Arc::new(Coupling::of_circuit(&circuit));
            let gates = Snapshot::of_root(circuit, DiffId::default());
            let mut searcher = Searcher::new(memory, 0);
            let mut search = searcher.open(Tile::from(gates), Some(coupling), Effort::default());
            search.allow_stay(500_000);
            let budget = Budget {
                until: None,
                tries: Some(500_000),
                credits: u32::MAX,
                stop: &AtomicBool::new(false),
            };
            let harvest = search.run(&mut searcher, budget);
            (harvest.stages.0.contains_key("routing"), harvest.gain)
        };
        let (has_routed, gain) = search(Arc::new(Memory::new(Library::builtin())));
        assert!(has_routed);
        assert_eq!([search(memory()), search(memory())], [(true, gain); 2]);
    }
}
