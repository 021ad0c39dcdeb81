//! The libraries of one job. Each is loaded when the first circuit needs it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use regraft_check::Checker;
use regraft_diff::Rewrite;
use regraft_rules::{Library, LibraryId};

use crate::inputs;

/// What the circuits of one library share.
pub(crate) struct JobLibrary {
    pub checker: Arc<Checker>,
    /// Its [`inputs::growth`].
    pub growth: usize,
    /// The checked rewrites to start from, if the job's file of those has any for it.
    pub rewrites: OnceLock<Vec<Arc<Rewrite>>>,
    /// What the searches for a free layout start from.
    pub memory: OnceLock<regraft_search::Memory>,
    /// The job's map, as those route on it.
    pub grid: OnceLock<regraft_layout::Grid>,
    /// How many circuits have been read for it, and how many of those submitted.
    pub circuits: AtomicUsize,
    pub submitted: AtomicUsize,
    /// Set once the replicas in this process have it.
    pub is_stocked: tokio::sync::OnceCell<()>,
}

impl JobLibrary {
    pub fn rewrites(&self) -> &[Arc<Rewrite>] {
        self.rewrites.get().map_or(&[], Vec::as_slice)
    }
}

/// See the module.
#[derive(Default)]
pub(crate) struct JobLibraries(Mutex<BTreeMap<LibraryId, Arc<OnceLock<Arc<JobLibrary>>>>>);

impl JobLibraries {
    /// The first call for a library compiles it, and holds up only the others for that one.
    pub fn get(&self, library: &Arc<Library>) -> Arc<JobLibrary> {
        let slot = self.0.lock().entry(library.id()).or_default().clone();
        let compile = || {
            Arc::new(JobLibrary {
                checker: Arc::new(Checker::new(library.clone())),
                growth: inputs::growth(library),
                rewrites: OnceLock::new(),
                memory: OnceLock::new(),
                grid: OnceLock::new(),
                circuits: AtomicUsize::new(0),
                submitted: AtomicUsize::new(0),
                is_stocked: Default::default(),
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
