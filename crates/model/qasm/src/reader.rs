//! The state of one reading of a file, which goes statement by statement to a lowered circuit and its frame.

pub(crate) mod attempts;
mod bodies;
mod calls;
mod clashes;
mod declarations;
mod finish;
mod integers;
mod lowered;
mod meter;
mod pieces;
mod preamble;
pub(crate) mod reading;
mod statements;
mod used;
mod values;

use std::sync::Arc;

use regraft_circuit::limits::{MAX_GATES, MAX_SLICED_GATES};
use regraft_circuit::{Circuit, FileBytes};
use rustc_hash::FxHashSet;

use self::bodies::Opened;
use self::lowered::Lowered;
use self::used::UsedQubits;
use self::values::Values;
use crate::basis::Basis;
use crate::definition::Definition;
use crate::dialect::Dialect;
use crate::integers::Integers;
use crate::kept_gates::KeptGates;
use crate::limits::{MAX_CALLS_IN_FILE, MAX_CALLS_IN_SLICED_FILE};
use crate::namespace::Namespace;
use crate::registers::Registers;
use crate::scope::Scope;
use crate::split::Split;
use crate::template::Template;
use crate::version::Version;

/// One gate for each statement, up to `most`. Growing to that size would touch twice the memory.
fn likely_gates(source: &[u8], most: usize) -> usize {
    // Sums of bytes are several times quicker than sums of words.
    let ends = |piece: &[u8]| piece.iter().map(|&byte| u8::from(byte == b';')).sum::<u8>();
    let most = most
        .min(source.len() / "h q[0];".len())
        .min(MAX_RESERVED_GATES);
    let (mut statements, mut windows) = (0, FileBytes::windows(source));
    while statements < most
        && let Some(window) = windows.next()
    {
        statements += window
            .chunks(128)
            .map(|it| usize::from(ends(it)))
            .sum::<usize>();
    }
    statements.min(most)
}

const BYTES_FOR_EACH_SLOT: usize = 16;
const MAX_SLOTS: usize = 1 << 10;
const MAX_RESERVED_GATES: usize = 1 << 24;

/// The lowering of a recent call. Files repeat a few calls, such as `rz(pi/4)`, on many qubits.
#[derive(Clone)]
struct Recent<'a> {
    /// The name and the arguments, as written.
    head: &'a str,
    /// The hash of `head`, which saves looking far back in the file to tell that it differs.
    hash: u64,
    gate: Option<Arc<Definition>>,
    template: Template,
}

/// Which of a file's own gates are taken for the standard gates that they equal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aliasing {
    /// Those with its name and its phase.
    Exact,
    /// Also those with another phase that keep their names in a result.
    Unrenamed,
    /// Also all others with another phase, and those such as `rz_custom`, which a result may have renamed.
    WithRenamed,
}

struct Reader<'a> {
    gate_set: &'a Basis,
    /// What the file has included. OpenQASM 3 that includes nothing may be Braket's.
    dialect: Dialect,
    scope: Scope<'a>,
    has_include: bool,
    /// The gates that the file defines, each with its offset and its name there.
    own_gates: Vec<(usize, &'a str, Arc<Definition>)>,
    /// The names that those have in a result.
    written_names: FxHashSet<String>,
    /// The offsets, in order, of the gates that leave their names to others. In [`Era::First`](crate::Era::First)
    /// those that no result kept did so.
    nameless: Vec<usize>,
    aliasing: Aliasing,
    integers: Integers<'a>,
    /// Whether a gate such as `rz_custom` has been taken for a standard one.
    has_undone_a_renaming: bool,
    /// The first name in a definition that Braket resolves in its own way, and its offset.
    disputed_name: Option<(usize, &'a str)>,
    has_bits_named_as_a_gate: bool,
    /// Whether a block has had a name that a later register has.
    has_hidden_register: bool,
    registers: Registers<'a>,
    /// The annotations of registers, by name.
    annotations: Vec<(String, String)>,
    namespace: Namespace<'a>,
    declarations: Vec<String>,
    split: Split,
    values: Values<'a>,
    opened: Opened<'a>,
    /// Indexed by a hash of the head.
    recent: Vec<Recent<'a>>,
    /// Whether calls stay as they are written.
    keeps_calls: bool,
    calls_expanded: u64,
    /// How many of the last statements were calls that made no fence.
    calls_in_a_row: u64,
    /// The limits, which are lower for the reader of a [piece](pieces).
    most_gates: usize,
    most_calls: u64,
    most_calls_in_gate: u64,
    most_long_angle_bytes: usize,
    /// For how many gates there is memory.
    room: usize,
    /// The qubits that gates were called on, while the result may need no include.
    used: UsedQubits,
    lowered: Lowered,
}

impl<'a> Reader<'a> {
    fn new(
        source: &[u8],
        version: Version,
        gate_set: &'a Basis,
        tracks_phase: bool,
        (room, most_listed): (usize, Option<usize>),
    ) -> Self {
        let slots = (source.len() / BYTES_FOR_EACH_SLOT).next_power_of_two();
        let mut empty = Recent {
            hash: 0,
            head: "",
            gate: None,
            template: Template::new(tracks_phase),
        };
        // A call's zero rotations are dropped only once it is lowered.
        empty.template.room = room.saturating_mul(2);
        let dialect = match version {
            Version::Two => Dialect::Standard,
            Version::Three => Dialect::Braket,
        };
        Reader {
            gate_set,
            dialect,
            scope: Scope::inside(dialect.gates()),
            has_include: false,
            own_gates: Vec::new(),
            written_names: FxHashSet::default(),
            nameless: Vec::new(),
            aliasing: Aliasing::WithRenamed,
            integers: Integers::new(true),
            has_undone_a_renaming: false,
            disputed_name: None,
            has_bits_named_as_a_gate: false,
            has_hidden_register: false,
            registers: Registers::default(),
            annotations: Vec::new(),
            namespace: Namespace::default(),
            declarations: Vec::new(),
            split: Split::default(),
            values: Values::default(),
            opened: Opened::default(),
            recent: vec![empty; slots.min(MAX_SLOTS)],
            keeps_calls: false,
            calls_expanded: 0,
            calls_in_a_row: 0,
            most_gates: most_listed.map_or(MAX_GATES, |_| MAX_SLICED_GATES),
            most_calls: most_listed.map_or(MAX_CALLS_IN_FILE, |_| MAX_CALLS_IN_SLICED_FILE),
            most_calls_in_gate: u64::MAX,
            most_long_angle_bytes: usize::MAX,
            room,
            used: UsedQubits::default(),
            lowered: Lowered {
                gates: Circuit::room_for(likely_gates(source, most_listed.unwrap_or(room))),
                most_listed,
                ..Lowered::default()
            },
        }
    }

    /// Whether Braket or PennyLane may read the file so far. They leave out a qubit with no gate.
    #[inline]
    fn may_be_for_braket(&self) -> bool {
        self.dialect == Dialect::Braket || !self.has_include && self.scope.has_used_only_brakets()
    }

    fn keep_gates(&mut self, gates: KeptGates) {
        (self.recent.iter_mut()).for_each(|recent| recent.template.kept_gates = gates);
    }

    fn kept_gates(&self) -> KeptGates {
        self.recent[0].template.kept_gates
    }

    fn limit_long_angles(&mut self, bytes: usize) {
        self.most_long_angle_bytes = bytes;
        (self.recent.iter_mut()).for_each(|recent| recent.template.most_long_angle_bytes = bytes);
    }
}
