//! The libraries of one job. Each is loaded when the first circuit needs it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use regraft_check::Checker;
use regraft_circuit::Coupling;
use regraft_diff::Rewrite;
use regraft_layout::Grid;
use regraft_rules::{Library, LibraryId};
use regraft_runtime::sync::Mutex;

use crate::lowering;

/// The distances on a large map take megabytes.
const KEPT_GRIDS: usize = 8;

/// What the circuits of one library share.
pub struct JobLibrary {
    /// Checks by it.
    pub checker: Arc<Checker>,
    /// Its most gates for one, as a result is spelt.
    pub growth: usize,
    /// The checked rewrites to start from, if the job's file of those has any for it.
    pub rewrites: OnceLock<Vec<Arc<Rewrite>>>,
    /// What the searches for a free layout start from.
    pub memory: OnceLock<regraft_search::Memory>,
    /// The latest maps that those have routed on.
    grids: Mutex<VecDeque<Arc<Grid>>>,
    /// How many circuits have been read for it.
    pub circuits: AtomicUsize,
    /// How many of those have been saved.
    pub submitted: AtomicUsize,
}

impl JobLibrary {
    /// The rewrites to start from.
    pub fn rewrites(&self) -> &[Arc<Rewrite>] {
        self.rewrites.get().map_or(&[], Vec::as_slice)
    }

    /// That of `map`. A manifest may give each circuit another.
    pub(crate) fn grid(&self, map: &Arc<Coupling>) -> Arc<Grid> {
        let mut grids = self.grids.lock();
        if let Some(known) = grids
            .iter()
            .find(|it| it.pairs == *map && it.pairs.error_rates() == map.error_rates())
        {
            return known.clone();
        }
        grids.truncate(KEPT_GRIDS - 1);
        grids.push_front(Arc::new(Grid::new(map.clone())));
        grids[0].clone()
    }
}

/// See the module.
#[derive(Default)]
pub struct JobLibraries(Mutex<BTreeMap<LibraryId, Arc<OnceLock<Arc<JobLibrary>>>>>);

impl JobLibraries {
    /// The first call for a library compiles it, and holds up only the others for that one.
    pub fn get(&self, library: &Arc<Library>) -> Arc<JobLibrary> {
        let slot = self.0.lock().entry(library.id()).or_default().clone();
        let compile = || {
            Arc::new(JobLibrary {
                checker: Checker::shared(library),
                growth: lowering::growth(library),
                rewrites: OnceLock::new(),
                memory: OnceLock::new(),
                grids: Mutex::default(),
                circuits: AtomicUsize::new(0),
                submitted: AtomicUsize::new(0),
            })
        };
        slot.get_or_init(compile).clone()
    }

    /// The one that most circuits have.
    pub fn commonest(&self) -> Option<Arc<Library>> {
        let slots = self.0.lock();
        let loaded = slots.values().filter_map(|slot| slot.get());
        Some(
            loaded
                .max_by_key(|it| it.circuits.load(Relaxed))?
                .checker
                .library()
                .clone(),
        )
    }
}
