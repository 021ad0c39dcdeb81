//! OpenQASM in and out.
//!
//! `reader` walks the statements. Gate calls go through `lower`, which expands `definition`s until
//! only the gates of a `basis` are left; whatever cannot be expanded is a `statement` that `fences` keeps
//! as text in the `frame`. Loops and classical code are copied `verbatim`, and kept likewise, but for the gates in a `body`. `writer` puts
//! frame and circuit together again, in the input's `dialect`, and joins what reading has `split`. The
//! `namespace` says what a name stands for, and `integers` finds the calls whose arguments must keep their
//! types. `relocate` moves kept statements onto other qubits, and `audit` confirms that it has.
//!
//! ```
//! use regraft_qasm::{Basis, read_qasm, write_qasm};
//!
//! let (source, gates) = (r#"OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; cz q[0],q[1];"#, Basis::nam());
//! let (program, mut text) = (read_qasm(source.as_bytes(), &gates)?, Vec::new());
//! write_qasm(&program.frame, &program.circuit, &gates, &mut text)?;
//! assert!(text.ends_with(b"h q[1];\ncx q[0],q[1];\nh q[1];\n"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod alike;
mod audit;
mod basis;
mod body;
mod branches;
mod conduct;
mod definition;
mod dialect;
mod early_faults;
mod equivalence;
mod era;
mod error;
mod expression;
mod fences;
mod formals;
mod frame;
mod integers;
mod kept_gates;
mod keywords;
mod ladders;
mod lexer;
mod limits;
mod lower;
mod makeup;
mod modifier;
mod namespace;
mod native_calls;
mod needed;
mod nesting;
mod outline;
mod pair_finder;
mod pairs;
mod read;
mod reader;
mod registers;
mod relocate;
mod routes;
mod runs;
mod scope;
mod shallow;
mod spelling;
mod split;
mod standard;
mod statement;
mod subscript;
mod template;
mod verbatim;
mod version;
mod vocabulary;
mod words;
mod writer;
mod written_directions;
mod zero_list;

pub use audit::{Audit, Misplaced};
pub use basis::Basis;
pub use basis::defining::BasisError;
pub use body::with_blocks_kept;
pub use early_faults::{EarlyFault, early_fault};
pub use era::Era;
pub use error::QasmError;
pub use expression::read_angle;
pub use frame::devices::OffMap;
pub use frame::passages::Passage;
pub use frame::{Frame, Program, WrittenCounts};
pub use kept_gates::{CannotBeKept, KeptGates};
pub use native_calls::NativeCalls;
pub use read::slices::{SlicedFile, read_sliced, read_sliced_as_in, read_sliced_input};
pub use read::{
    read_as_written, read_input, read_input_within, read_qasm, read_qasm_as_in,
    read_qasm_with_phase, read_with_vocabulary, written_extent,
};
pub use relocate::{Immovable, Movable, Relocation};
pub use shallow::{as_of_0_4_0, before_shallow_seals, kept_blocks, with_shallow_seals};
pub use version::Version;
pub use vocabulary::Vocabulary;
pub use writer::write_qasm;
pub use written_directions::WrittenDirections;
pub use zero_list::{KnownZeros, ZeroList, ZeroListError};
