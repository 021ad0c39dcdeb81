//! Where a result has its declarations: at the top, unless they need a constant that is [declared by a
//! fence](crate::reader).
//!
//! ```text
//! bool seen = c;
//! const float[32] k = 0.1;      a fence on every qubit
//! gate g a { rx(k) a; }         written after it
//! gate f a { g a; }             and so is this
//! ```

use rustc_hash::FxHashMap;

use super::laid_out;
use super::preamble::written_declarations;
use crate::alike::{declared_constant, defined_gate, outer_names};
use crate::frame::Frame;
use crate::version::Version;
use regraft_circuit::Gates;
use regraft_circuit::fence::statement_at;

/// The lines of the written declarations.
#[derive(Default)]
pub(super) struct Declarations {
    pub at_the_top: String,
    /// By the number of the statement that they follow.
    pub later: FxHashMap<usize, String>,
}

/// A constant's place in the order of the circuit, and its statement's number. `None` is the top.
type Place = Option<(usize, usize)>;

impl Declarations {
    pub fn new(frame: &Frame, circuit: &impl Gates) -> Self {
        let (constants, mut gates) = (placed_constants(frame, circuit), FxHashMap::default());
        let (mut all, mut last_other) = (Self::default(), None);
        for text in written_declarations(frame) {
            let names = outer_names(text).filter_map(|name| match name.is_called {
                true => gates.get(name.text),
                false => constants.get(name.text),
            });
            let mut place: Place = names.copied().max().flatten();
            match defined_gate(text) {
                Some(name) => drop(gates.insert(name, place)),
                // Inputs keep their order.
                None => {
                    place = place.max(last_other);
                    last_other = place;
                }
            }
            let lines = match place {
                Some((_, number)) => all.later.entry(number).or_default(),
                None => &mut all.at_the_top,
            };
            lines.extend([&*laid_out(text), "\n"]);
        }
        all
    }
}

fn placed_constants<'a>(frame: &'a Frame, circuit: &impl Gates) -> FxHashMap<&'a str, Place> {
    let statements = (frame.texts.statements.iter()).filter(|_| frame.version == Version::Three);
    let names = statements.enumerate();
    let names = FxHashMap::from_iter(names.filter_map(|it| Some((it.0, declared_constant(it.1)?))));
    let mut places = FxHashMap::default();
    if !names.is_empty() {
        circuit.each_gate(|gate| {
            if let Some((&number, &name)) =
                statement_at(&gate.op).and_then(|it| names.get_key_value(&it))
            {
                places.insert(name, Some((places.len(), number)));
            }
        });
    }
    places
}
