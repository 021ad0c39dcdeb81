//! A circuit as it was read.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use regraft_check::Checker;
use regraft_circuit::{
    Angle, Circuit, Coupling, Directions, Frame, GateSet, Held, Program, QasmError,
    read_qasm_as_released, read_qasm_with_phase,
};
use regraft_diff::{DiffId, root_id};
use regraft_rules::Turning;
use regraft_store::Root;

enum Gates {
    Listed(Arc<Circuit>),
    /// In an eighth of the memory.
    Encoded(Box<[u8]>),
}

/// What a result must be a result of.
pub struct Original {
    /// Checks by the job's library.
    pub checker: Arc<Checker>,
    /// All that the file holds besides gates.
    pub frame: Frame,
    /// The pairs that its result may use.
    pub coupling: Option<Arc<Coupling>>,
    /// The gates that the search must leave.
    pub held: Held,
    /// How many gates it has, once lowered.
    pub size: usize,
    /// The file that it was read from, unless it came from the store.
    pub source: Option<PathBuf>,
    /// Whether a release up to `e74ece1` read it.
    pub is_read_as_released: bool,
    /// The frame as today's reader words it, if it was stored in another wording.
    pub reworded_frame: Option<Frame>,
    /// How the gates of its result may be turned round.
    pub turning: Turning,
    /// The directions that the device may lack, if the order of its map was not stored.
    pub doubtful: Directions,
    /// Those that it lacks if that map was one-way. They turn gates round, and refuse nothing.
    pub guessed: Directions,
    gates: Mutex<Gates>,
    root_id: OnceLock<DiffId>,
    directions: OnceLock<Directions>,
}

impl Original {
    /// For a lowered `program`.
    pub fn new(program: Program, checker: Arc<Checker>, coupling: Option<Arc<Coupling>>) -> Self {
        Self {
            checker,
            frame: program.frame,
            coupling,
            held: Held::default(),
            size: program.circuit.gates.len(),
            source: None,
            is_read_as_released: false,
            reworded_frame: None,
            turning: Turning::Clifford,
            doubtful: Directions::default(),
            guessed: Directions::default(),
            root_id: OnceLock::new(),
            directions: OnceLock::new(),
            gates: Mutex::new(Gates::Listed(Arc::new(program.circuit))),
        }
    }

    /// The lowered input. After [`Original::put_away`] it is decoded for each call.
    pub fn circuit(&self) -> Arc<Circuit> {
        match &*self.gates.lock() {
            Gates::Listed(circuit) => circuit.clone(),
            Gates::Encoded(bytes) => Arc::new(Root::decode_circuit(bytes).expect("it was encoded")),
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
        let hash = || root_id(&self.circuit(), self.checker.library().id());
        *self.root_id.get_or_init(hash)
    }

    /// The directions that its result must not have. There are none unless it keeps to some pairs.
    pub fn directions(&self) -> &Directions {
        self.directions.get_or_init(|| match &self.coupling {
            // The map was given the input's directions when that was read.
            Some(map) if self.checker.library().hides_directions() => map.directions().clone(),
            Some(map) => Directions::on_map(&self.circuit(), &self.frame, map),
            None => Directions::default(),
        })
    }

    /// How the gates of a `circuit` are turned: to the guessed directions, if all of them can be.
    pub fn way_for(&self, circuit: impl FnOnce() -> Arc<Circuit>) -> (&Directions, Turning) {
        let (known, guessed) = (self.directions(), &self.guessed);
        let is_reached = || {
            let way = (guessed, self.turning);
            let turned = self.checker.library().spell(&circuit(), way, |_, _| {});
            guessed.first_against(&turned).is_none()
        };
        let is_guessed = !guessed.is_empty() && guessed != known && is_reached();
        (if is_guessed { guessed } else { known }, self.turning)
    }

    /// What to say of a `result` in these `gates`, if it has a doubtful direction.
    pub fn doubt_about(&self, result: &Circuit, gates: &GateSet) -> Option<String> {
        let [a, b] = self.doubtful.first_asymmetric_against(result, gates)?;
        Some(format!(
            "has a gate from qubit {a} to {b}, and an earlier release did not store whether the device \
             runs that direction"
        ))
    }

    /// The frame that `verify` will find in the input.
    pub fn frame_to_match(&self) -> &Frame {
        self.reworded_frame.as_ref().unwrap_or(&self.frame)
    }

    /// Reads the `text` of a result in the way that its input was read, as `verify` will.
    pub fn read_result(&self, text: &[u8], gates: &GateSet) -> Result<(Program, Angle), QasmError> {
        let read = read_qasm_with_phase(text, gates);
        let fits = |(result, _): &(Program, Angle)| self.frame_to_match().matches(&result.frame);
        let may_be_earlier = || self.is_read_as_released || self.frame.shadows_one_of(gates);
        if !may_be_earlier() || read.as_ref().is_ok_and(fits) {
            return read;
        }
        read_qasm_as_released(text, gates)
            .ok()
            .filter(fits)
            .map_or(read, Ok)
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
