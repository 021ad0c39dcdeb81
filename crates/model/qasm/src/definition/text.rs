//! The text of a definition, and of a call, in an output file.

use regraft_circuit::real::{Real, RealError};

use super::{Body, Definition, Origin, Wording};
use crate::formals::{Formals, Spelt};
use crate::standard::{STANDARD, WRITTEN_ECR};
use crate::version::Version;
use crate::words::comma_list;

impl Definition {
    /// A call as a statement.
    pub fn call_text(
        &self,
        arguments: &[Real],
        operands: &str,
        (version, wording): (Version, Wording),
    ) -> String {
        let arguments = match wording {
            Wording::Own => comma_list(arguments.iter().map(|it| version.portable_text(it))),
            Wording::Standard => comma_list(arguments.iter().map(|it| version.text(it))),
        };
        match arguments {
            arguments if arguments.is_empty() => self.spelt_call("", operands),
            arguments => self.spelt_call(&format!("({arguments})"), operands),
        }
    }

    fn spelt_call(&self, in_brackets: &str, operands: &str) -> String {
        let space = if operands.is_empty() { "" } else { " " };
        format!("{}{in_brackets}{space}{operands};", self.name)
    }

    /// The statement that defines the gate. That of a standard gate uses included gates only.
    pub fn text(&self, version: Version, wording: Wording) -> Result<String, RealError> {
        self.text_with(Formals::default(), version, wording)
    }

    /// The same with other names.
    pub fn text_with(
        &self,
        mut formals: Formals,
        version: Version,
        wording: Wording,
    ) -> Result<String, RealError> {
        if let Body::Copied(text, _) = &self.body {
            return Ok(format!("gate {}{text}", self.name));
        } else if self.is_plain {
            formals = Formals::default();
        }
        // Qiskit binds parameters in the order of their names, so all have as many digits. The standard
        // wording has no such zeros, like the frames that earlier releases stored.
        let digits = match wording {
            Wording::Own => self.parameters.saturating_sub(1).to_string().len(),
            Wording::Standard => 1,
        };
        let parameters = formals.angles(self.parameters, digits);
        let qubits: Vec<u32> = (0..self.qubits as u32).collect();
        let signature = self.call_text(&parameters, &formals.qubits(&qubits), (version, wording));
        if let Body::Opaque = self.body {
            return Ok(format!("opaque {signature}"));
        }
        let mut text = format!("gate {} {{ ", signature.trim_end_matches(';'));
        let is_ecr = self.standard().is_some() && self.name == WRITTEN_ECR.name;
        let written = match wording {
            Wording::Own if is_ecr => &WRITTEN_ECR,
            _ => self,
        };
        written.write_body(&parameters, &qubits, (version, wording, formals), &mut text)?;
        Ok(text + "}")
    }

    fn write_body(
        &self,
        parameters: &[Real],
        qubits: &[u32],
        style @ (version, wording, formals): (Version, Wording, Formals),
        text: &mut String,
    ) -> Result<(), RealError> {
        let Body::Calls(calls) = &self.body else {
            return Ok(());
        };
        // OpenQASM 2 has no `gphase`, but has `p` under another name.
        if (version, wording) == (Version::Two, Wording::Own)
            && self.standard().is_some()
            && self.name == "p"
        {
            let u1 = STANDARD.get("u1").expect("it is standard");
            text.extend([
                &u1.call_text(parameters, &formals.qubits(qubits), (version, wording)),
                " ",
            ]);
            return Ok(());
        }
        for call in calls {
            let target = call.target.worded(wording);
            let arguments = call.bound_arguments(parameters)?;
            let qubits: Vec<u32> = call.bound_qubits(qubits);
            if self.standard().is_some() && !target.is_included(version) {
                target.write_body(&arguments, &qubits, style, text)?;
            } else if version == Version::Three || !matches!(target.body, Body::GlobalPhase) {
                let qubits = formals.qubits(&qubits);
                let is_spelt = match formals.spelt {
                    Spelt::None => false,
                    Spelt::ToCopies => target.has_copied_part,
                    // An alias has the name of its standard gate, but Braket runs the file's body.
                    Spelt::ForBraket => {
                        call.spelling.has_parameter()
                            || call.target.without_modifiers().origin == Origin::File
                    }
                };
                let line = match is_spelt && self.origin == Origin::File {
                    true => target.spelt_call(&call.spelling.text(parameters), &qubits),
                    false => target.call_text(&arguments, &qubits, (version, wording)),
                };
                text.extend([&line, " "]);
            }
        }
        Ok(())
    }
}
