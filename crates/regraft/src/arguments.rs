//! Values and files that several commands take.

use std::path::Path;

use anyhow::anyhow;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use regraft_circuit::Angle;
use regraft_client::{CouplingChoice, LayoutChoice, bytes_of};
use regraft_qasm::{Basis, Program, read_qasm_with_phase};
use regraft_rules::Library;

/// A count such as `5000`, `200k` or `2M`.
pub fn parse_count(text: &str) -> Result<usize, &'static str> {
    let (digits, unit) = match text.split_at_checked(text.len().saturating_sub(1)) {
        Some((digits, "k" | "K")) => (digits, 1_000),
        Some((digits, "m" | "M")) => (digits, 1_000_000),
        _ => (text, 1),
    };
    let count = digits
        .parse::<usize>()
        .ok()
        .and_then(|count| count.checked_mul(unit));
    count.ok_or("expected a whole number, which may end in k or M")
}

/// A lowered file, and the phase `p` for which `file = exp(i * p) * circuit`.
pub fn read_program(path: &Path, library: &Library) -> anyhow::Result<(Program, Angle)> {
    lower(path, &bytes_of(path)?, library.gate_set())
}

/// As [`read_program`], for the `text` of `path` and one gate set.
pub fn lower(path: &Path, text: &[u8], gates: &Basis) -> anyhow::Result<(Program, Angle)> {
    read_qasm_with_phase(text, gates).map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// Reads a `--layout` argument.
pub fn layout_parser() -> impl TypedValueParser<Value = LayoutChoice> {
    PossibleValuesParser::new(["keep", "free"]).map(|word| match &*word {
        "free" => LayoutChoice::Free,
        _ => LayoutChoice::Keep,
    })
}

/// What a `--coupling` argument stands for.
pub fn read_coupling(path: &Path) -> anyhow::Result<CouplingChoice> {
    CouplingChoice::read(path, "".as_ref())
}
