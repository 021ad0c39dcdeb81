//! Reads Quartz's ECC JSON, in both its forms, into classes of circuits with named gates.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::expr::PI;
use crate::meaning::Meaning;
use crate::text::quoted;
use crate::{AngleExpr, MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern};

/// `[name, outputs, inputs]`: a gate, or in the older form also a step of arithmetic.
#[derive(Deserialize)]
struct Operation(String, Vec<String>, Vec<String>);

/// A circuit's summary, which differs between the forms and tells nothing new, and its operations.
#[derive(Deserialize)]
struct Entry(IgnoredAny, Vec<Operation>);

/// A gate whose kind is not settled yet.
pub(super) struct NamedGate {
    pub meaning: &'static Meaning,
    pub wires: [u8; 2],
    pub angle: AngleExpr,
}

/// A circuit, or why it cannot be used.
pub(super) type Member = Result<Vec<NamedGate>, String>;

/// The values of parameters by name. A name that is absent is a free symbol.
#[derive(Clone, Default)]
struct Parameters(BTreeMap<String, Result<AngleExpr, String>>);

impl Parameters {
    /// Reads `[count, "", "", ["add", ["P2"], ["P0", "P1"]], ...]`, which the older form lacks.
    fn shared(header: &Value) -> Self {
        let mut parameters = Self::default();
        let listed = header
            .get(0)
            .and_then(Value::as_array)
            .map_or(&[][..], Vec::as_slice);
        for (number, entry) in listed.iter().skip(1).enumerate() {
            if let Ok(operation) = Operation::deserialize(entry) {
                parameters.compute(&operation);
            } else if entry != "" {
                let cause = "an angle is a fixed decimal, which is not exact".to_owned();
                parameters.0.insert(format!("P{number}"), Err(cause));
            }
        }
        parameters
    }

    fn get(&self, name: &str) -> Result<AngleExpr, String> {
        self.0.get(name).cloned().unwrap_or_else(|| {
            let symbol = numbered(name, 'P', MAX_VARIABLES).map(AngleExpr::variable);
            symbol
                .ok_or_else(|| format!("an angle is not one of the first {MAX_VARIABLES} symbols"))
        })
    }

    fn compute(&mut self, Operation(name, outputs, inputs): &Operation) {
        let sum = |sign| {
            inputs.iter().try_fold(AngleExpr::ZERO, |sum, input| {
                sum.plus(sign, &self.get(input)?)
                    .ok_or("a symbol is added over 127 times".to_owned())
            })
        };
        let value = match name.as_str() {
            "add" => sum(1),
            "neg" => sum(-1),
            _ => Err(format!(
                "arithmetic {} on angles is not supported",
                quoted(name)
            )),
        };
        self.0
            .extend(outputs.first().map(|output| (output.clone(), value)));
    }
}

/// The number in a name such as `Q2`, if it is below `limit`.
fn numbered(name: &str, letter: char, limit: usize) -> Option<usize> {
    name.strip_prefix(letter)?
        .parse()
        .ok()
        .filter(|&number| number < limit)
}

/// Our name for one of Quartz's gates, and the angle that its name implies. Fixed phase gates
/// become `rz`, so that the library can take circuits with any angles.
fn translate(name: &str) -> (&str, u64) {
    match name {
        "z" => ("rz", PI),
        "s" => ("rz", PI / 2),
        "sdg" => ("rz", (PI / 2).wrapping_neg()),
        "t" => ("rz", PI / 4),
        "tdg" => ("rz", (PI / 4).wrapping_neg()),
        "p" | "u1" => ("rz", 0),
        "rx1" => ("sx", 0),
        "rx3" => ("sxdg", 0),
        other => (other, 0),
    }
}

fn read_gate(
    Operation(name, _, inputs): &Operation,
    parameters: &Parameters,
) -> Result<NamedGate, String> {
    let (ours, turns) = translate(name);
    let meaning =
        Meaning::of(ours).ok_or_else(|| format!("gate {} is not supported", quoted(name)))?;
    let angles = usize::from(meaning.has_angle() && turns == 0);
    let malformed = || format!("gate {} has the wrong inputs", quoted(name));
    if inputs.len() != meaning.arity + angles {
        return Err(malformed());
    }
    let mut wires = [Pattern::NO_WIRE; 2];
    for (wire, qubit) in wires.iter_mut().zip(&inputs[..meaning.arity]) {
        let number = numbered(qubit, 'Q', MAX_WIRES);
        *wire = number.ok_or_else(|| format!("a qubit is not one of the first {MAX_WIRES}"))? as u8;
    }
    if wires[0] == wires[1] {
        return Err(malformed());
    }
    let angle = match inputs.get(meaning.arity) {
        Some(parameter) => parameters.get(parameter)?,
        None => AngleExpr::from_turns(turns),
    };
    Ok(NamedGate {
        meaning,
        wires,
        angle,
    })
}

fn read_circuit(operations: &[Operation], shared: &Parameters) -> Member {
    let mut parameters = Cow::Borrowed(shared);
    let mut gates = Vec::new();
    for operation in operations {
        if operation
            .1
            .first()
            .is_some_and(|output| output.starts_with('P'))
        {
            parameters.to_mut().compute(operation);
        } else {
            gates.push(read_gate(operation, &parameters)?);
        }
    }
    if gates.len() > MAX_GATES {
        return Err(format!("there are more than {MAX_GATES} gates"));
    }
    Ok(gates)
}

/// The classes of a file, each under its name.
pub(super) fn read(json: &str) -> serde_json::Result<Vec<(String, Vec<Member>)>> {
    let (header, classes): (Value, BTreeMap<String, Vec<Entry>>) = serde_json::from_str(json)?;
    let shared = Parameters::shared(&header);
    let read_class = |(name, entries): (String, Vec<Entry>)| {
        (
            name,
            entries
                .iter()
                .map(|entry| read_circuit(&entry.1, &shared))
                .collect(),
        )
    };
    Ok(classes.into_iter().map(read_class).collect())
}
