//! A circuit as it was read.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use regraft_check::{Checker, Draft};
use regraft_circuit::{Circuit, Coupling, Directions, Gates as _, Held, SlicedCircuit};
use regraft_diff::{DepthBound, DiffId, root_id};
use regraft_qasm::{Frame, KnownZeros, Program};
use regraft_rules::LibraryId;
use regraft_runtime::sync::Mutex;
use regraft_store::Root;

use crate::baseline::Baseline;
use crate::placement::Placement;
use crate::reduction::Reduction;

enum Gates {
    Listed(Arc<Circuit>),
    /// In an eighth of the memory.
    Encoded(Box<[u8]>),
    /// Too many to list.
    Packed(SlicedCircuit),
}

/// What a result must be a result of.
pub struct Original {
    /// Checks by the job's library.
    pub checker: Arc<Checker>,
    /// All that the file holds besides gates.
    pub frame: Frame,
    /// The pairs that its result may use.
    pub coupling: Option<Arc<Coupling>>,
    /// Whether those are a device's map, and not its own. A stored job of an earlier release does not say.
    pub is_on_a_map: Option<bool>,
    /// How deep its result may be.
    pub depth: Option<DepthBound>,
    /// How deep one run of that may be, if some of its gates run more than once.
    pub(crate) executed_depth: Option<u64>,
    /// Whether the user has left that to the default. A result that removes no two-qubit gate must then be no deeper
    /// in those, even if it removes T gates.
    pub has_default_depth: bool,
    /// The gates that the search must leave.
    pub held: Held,
    /// The [blocks](regraft_qasm::kept_blocks) that its result must have, if it was read with fewer of them sealed.
    pub(crate) sealed: Option<Vec<String>>,
    /// What its result must be no worse than.
    pub baseline: Baseline,
    /// How many gates it has, once lowered.
    pub size: usize,
    /// The file that it was read from, unless it came from the store.
    pub source: Option<PathBuf>,
    /// Whether a result may have its qubits elsewhere.
    pub is_layout_free: bool,
    /// How it comes from the [unplaced](Original::unplaced) circuit, if it is not that.
    pub placement: Option<Placement>,
    /// What a result may assume to be 0. Only the [given](Original::given) circuit has any.
    pub known_zeros: KnownZeros,
    pub(crate) reduction: Option<Reduction>,
    /// Whether it is a [piece](crate::huge) of another. Its result is then just what its diffs lead to: it is not
    /// spelt, and its held gates stay fences.
    pub is_piece: bool,
    gates: Mutex<Gates>,
    root_id: OnceLock<DiffId>,
    directions: OnceLock<Directions>,
}

impl Original {
    /// For a lowered `program`.
    pub fn new(
        program: Program<impl Into<SlicedCircuit>>,
        checker: Arc<Checker>,
        coupling: Option<Arc<Coupling>>,
    ) -> Self {
        let circuit: SlicedCircuit = program.circuit.into();
        Self {
            checker,
            frame: program.frame,
            coupling,
            is_on_a_map: None,
            depth: None,
            executed_depth: None,
            has_default_depth: false,
            held: Held::default(),
            sealed: None,
            size: circuit.size(),
            is_piece: false,
            source: None,
            is_layout_free: false,
            placement: None,
            known_zeros: KnownZeros::default(),
            reduction: None,
            baseline: Baseline::default(),
            root_id: OnceLock::new(),
            directions: OnceLock::new(),
            gates: Mutex::new(
                circuit
                    .as_listed()
                    .cloned()
                    .map_or(Gates::Packed(circuit), Gates::Listed),
            ),
        }
    }

    /// The lowered input. After [`Original::put_away`] it is decoded for each call.
    pub fn circuit(&self) -> Arc<Circuit> {
        match &*self.gates.lock() {
            Gates::Listed(circuit) => circuit.clone(),
            Gates::Encoded(bytes) => Arc::new(Root::decode_circuit(bytes).expect("it was encoded")),
            Gates::Packed(circuit) => Arc::new(circuit.whole().into_owned()),
        }
    }

    /// The same in a form that a [huge](Original::is_huge) one can afford.
    pub fn sliced(&self) -> SlicedCircuit {
        if let Gates::Packed(circuit) = &*self.gates.lock() {
            return circuit.clone();
        }
        self.circuit().into()
    }

    /// Whether it was read in slices.
    pub fn is_huge(&self) -> bool {
        matches!(*self.gates.lock(), Gates::Packed(_))
    }

    /// Puts the held gates back into what its search has made of it.
    pub(crate) fn released(&self, mut searched: Circuit) -> Circuit {
        if !self.is_piece {
            Held::release(&mut searched, self.checker.library().gate_set());
        }
        searched
    }

    /// [`Draft::spell`] for one of its results.
    pub(crate) fn spell(
        &self,
        draft: &mut Draft,
        result: impl FnOnce() -> Circuit,
        out: impl std::io::Write,
    ) -> std::io::Result<Option<Circuit>> {
        match self.is_piece {
            true => Ok(None),
            false => draft.spell(&self.checker, result, self.directions(), out),
        }
    }

    /// What is stored and searched: the lowered input, with a fence for each held gate.
    pub fn searched(&self) -> Arc<Circuit> {
        match self.held.is_empty() {
            true => self.circuit(),
            false => Arc::new(self.held.fenced(Arc::unwrap_or_clone(self.circuit()))),
        }
    }

    /// What a proof calls the input.
    pub fn root_id(&self) -> DiffId {
        let hash = || root_id(&self.sliced(), self.checker.library().id());
        *self.root_id.get_or_init(hash)
    }

    /// Whether it is what a proof with these IDs of its `library` and its `input` starts from.
    pub fn is_input_of(&self, (library, input): (LibraryId, DiffId)) -> bool {
        input == self.root_id_in(library)
    }

    /// What a proof by any `library` would call the input.
    pub(crate) fn root_id_in(&self, library: LibraryId) -> DiffId {
        match library == self.checker.library().id() {
            true => self.root_id(),
            false => root_id(&self.sliced(), library),
        }
    }

    /// The directions that its result must not have. There are none unless it keeps to some pairs.
    pub fn directions(&self) -> &Directions {
        self.directions.get_or_init(|| match &self.coupling {
            Some(_) if self.is_piece => Directions::default(),
            // A placed circuit has never run, so its gates show no direction.
            Some(kept) if self.placement.is_some() => kept.directions().clone(),
            Some(kept) => (self.checker.library()).directions_on(kept, &self.sliced(), &self.frame),
            None => Directions::default(),
        })
    }

    /// Takes the directions of `other`, which its own gates may no longer show.
    pub(crate) fn keep_directions_of(&mut self, other: &Self) {
        self.directions = other.directions().clone().into();
    }

    /// Says that the gates will seldom be needed again, since regions have copies of them.
    pub fn put_away(&self) {
        let mut gates = self.gates.lock();
        if let Gates::Listed(circuit) = &*gates {
            let mut bytes = Vec::new();
            circuit.encode(&mut bytes);
            *gates = Gates::Encoded(bytes.into());
        }
    }
}
