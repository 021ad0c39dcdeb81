//! Reads the gate modifiers of OpenQASM 3: `ctrl`, `negctrl`, `inv` and `pow`.

use std::sync::Arc;

use regraft_circuit::limits::MAX_WIRES;

use crate::definition::{Body, Definition, Modifier, Wording};
use crate::error::Result;
use crate::expression::{Names, arguments, whole_number};
use crate::lexer::{Cursor, Token};
use crate::version::Version;

impl Modifier {
    /// Reads a modifier and its `@`, if one is next.
    pub fn read(cursor: &mut Cursor, names: Names) -> Result<Option<Modifier>> {
        let modifier = match cursor.text() {
            "inv" => {
                cursor.take();
                Modifier::Inverse
            }
            "ctrl" | "negctrl" => {
                let on_zero = cursor.take() == "negctrl";
                let count = match cursor.bracketed(|cursor| whole_number(cursor, names))?[..] {
                    [] => 1,
                    [count] if (1..=MAX_WIRES.into()).contains(&count) => count as usize,
                    _ => return Err(cursor.error("expected a number of controls above zero")),
                };
                Modifier::Control { count, on_zero }
            }
            "pow" => {
                cursor.take();
                let [exponent] = &arguments(cursor, names)?[..] else {
                    return Err(cursor.error("`pow` takes one exponent"));
                };
                if !exponent.is_constant() {
                    return Err(cursor.not_flat("an exponent must be a constant here"));
                }
                (exponent.as_whole()).map_or(Modifier::Root(exponent.clone()), Modifier::Power)
            }
            _ => return Ok(None),
        };
        cursor.expect(Token::At, "`@`")?;
        Ok(Some(modifier))
    }

    /// The gate that this makes of `target`. Its name is what a file writes for it.
    pub fn apply(self, target: Arc<Definition>) -> Arc<Definition> {
        let (text, controls) = match &self {
            &Modifier::Control { count, on_zero } => {
                let prefix = if on_zero { "neg" } else { "" };
                (format!("{prefix}ctrl({count})"), count)
            }
            Modifier::Inverse => ("inv".into(), 0),
            Modifier::Power(times) => (format!("pow({times})"), 0),
            Modifier::Root(exponent) => (format!("pow({})", Version::Three.text(exponent)), 0),
        };
        let name = format!("{text} @ {}", target.name);
        let (parameters, qubits) = (target.parameters, target.qubits + controls);
        let is_for_a_device = target.own_wording.is_some()
            || matches!(&target.body, Body::Alias { written, .. } if written.is_for_a_device);
        let own_wording = (is_for_a_device && !target.hides_a_phase)
            .then(|| self.clone().apply(target.worded(Wording::Own).clone()));
        let body = Body::Modified {
            modifier: self,
            target,
        };
        let mut gate = Definition::new(&name, parameters, qubits, body);
        gate.own_wording = own_wording;
        Arc::new(gate)
    }

    /// What stands for `gate` where copied text names it. Under a modifier its phase counts.
    pub fn mark(gate: &Arc<Definition>, is_modified: bool) -> Arc<Definition> {
        match is_modified {
            true => Modifier::Power(1).apply(gate.clone()),
            false => gate.clone(),
        }
    }
}
