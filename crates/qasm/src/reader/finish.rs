//! Makes the circuit and the frame of a file that has been read to its end.

use regraft_circuit::Circuit;
use regraft_circuit::limits::MAX_WIRES;

use super::Reader;
use super::lowered::Lowered;
use super::preamble::{Gates, is_kept};
use super::reading::Reading;
use crate::definition::{Body, Definition, Wording};
use crate::dialect::{Dialect, Preamble};
use crate::error::Result;
use crate::fences::{Fences, is_barrier};
use crate::formals::{Formals, Spelt};
use crate::frame::{Findings, Frame, Manner, Program, Texts};
use crate::lexer::{Cursor, Token};
use crate::statement::join_controls;
use crate::version::Version;

impl Reader<'_> {
    pub(super) fn finish(mut self, cursor: &Cursor, minor_version: u8) -> Result<Reading> {
        let Lowered {
            mut packed,
            packed_gates: _,
            most_listed: _,
            mut gates,
            mut fences,
            phase,
            written,
            has_wide_gate,
            vocabulary,
            meter,
            long_angle_bytes: _,
        } = std::mem::take(&mut self.lowered);
        let extent = meter.map(|it| it.extent(&gates, &fences));
        let version = cursor.version;
        let dialect = self.final_dialect(&fences);
        if dialect == Dialect::Braket
            && let Some((offset, cause)) = self.first_dispute(cursor)
        {
            return Err(cursor.error_at(offset, cause));
        }
        let totals = self.registers.totals();
        let wires = totals[0] + totals[1] + u32::from(fences.has_variables);
        if wires > MAX_WIRES {
            let cause = format!("the file is over the limit of {MAX_WIRES} qubits and bits");
            return Err(cursor.error(cause));
        }

        let used = self.used.finish();
        let has_library_gates = !used[0].is_empty()
            || !packed.is_empty()
            || gates.iter().any(|it| it.op.kind.is_gate());
        let (preamble, [own, standard]) =
            (self.preamble(&fences, (version, dialect), has_library_gates))
                .map_err(|error| cursor.error(error))?;
        let has_own_preamble = matches!(preamble, Preamble::Shared | Preamble::BuiltIn);
        let own_formals = self.formals(&fences, &own, version, dialect);
        let declarations = |gates: &Gates, wording, formals| -> Result<Vec<String>> {
            let texts = gates
                .iter()
                .map(|gate| gate.text_with(formals, version, wording));
            let all = self.declarations.iter().cloned().map(Ok).chain(texts);
            (all.collect::<Result<_, _>>()).map_err(|error| cursor.error(error))
        };
        let mut own_declarations = declarations(&own, Wording::Own, own_formals)?;
        let has_own_phases = !fences.phases.is_empty()
            || (self.own_gates.iter()).any(|(.., gate)| is_kept_with_a_phase(gate, &own));
        for (text, gate) in own_declarations[self.declarations.len()..]
            .iter_mut()
            .zip(&own)
        {
            text.insert_str(0, &gate.annotations);
        }
        own_declarations.append(&mut fences.phases);
        let relies_on_its_own = |name: &str| dialect.misreads(name) && self.scope.defines(name);
        let is_unwritten = |gate: &Definition| {
            dialect.knows(gate) && !relies_on_its_own(&gate.name)
                || has_own_preamble && gate.standard().is_some()
        };
        let unwritten = (own.iter().zip(self.declarations.len() as u32..))
            .filter(|(gate, _)| is_unwritten(gate));
        let unwritten = unwritten.map(|(_, position)| position).collect();

        let pairs = std::mem::take(&mut fences.pairs).pairs;
        let ([mut statements, standard_statements], are_lowered) =
            fences.finish((&mut packed, &mut gates), totals);
        if dialect == Dialect::Braket && !self.scope.defines("cx") {
            // Lowering leaves such a fence where the library cannot express `cx`.
            for statement in statements.iter_mut().filter(|it| is_call_of_cx(it)) {
                statement.replace_range(.."cx".len(), dialect.spelling("cx"));
            }
        }
        if (dialect, preamble) == (Dialect::Standard, Preamble::Usual) {
            // The result has an include, and so is read with no single controls.
            let lowered = statements.iter_mut().zip(&are_lowered).filter(|it| *it.1);
            lowered.for_each(|(text, _)| join_controls(text));
        }
        let may_be_for_braket = dialect == Dialect::Braket || has_own_preamble;
        let renamed = match (preamble, version) {
            (Preamble::BuiltIn, Version::Three) => self.renamed_gates(cursor),
            _ => Vec::new(),
        };
        let is_in_a_gate = |&number: &u32| {
            let text = &statements[number as usize];
            may_be_for_braket
                && are_lowered[number as usize]
                && (is_barrier(text) || renamed.iter().any(|it| it.operands_in(text).is_some()))
        };
        let in_gates = (0..statements.len() as u32).filter(is_in_a_gate).collect();
        let texts = Texts {
            declarations: own_declarations,
            statements,
        };
        let standard_texts = Texts {
            declarations: declarations(&standard, Wording::Standard, Formals::default())?,
            statements: standard_statements,
        };
        let findings = Findings {
            minor_version,
            standard_texts: (standard_texts != texts).then_some(standard_texts),
            has_own_phases,
            has_wide_gate,
            is_spelt: dialect == Dialect::Braket && own.iter().any(|gate| !dialect.knows(gate)),
            pairs,
        };

        let clash = self.first_clash(cursor, dialect, &own);
        let [busy, phased] = match (preamble, used) {
            (Preamble::Bare, [busy, _]) => [busy, Vec::new()],
            (_, both) if may_be_for_braket => both,
            _ => Default::default(),
        };
        gates.shrink_to_fit();
        let frame = Frame {
            version,
            registers: self.registers.list,
            texts,
            written,
            manner: Manner {
                dialect,
                preamble,
                unwritten,
                busy,
                phased,
                renamed,
                in_gates,
                annotations: self.annotations,
            },
            findings,
        };
        let circuit = Circuit { wires, gates };
        Ok(Reading {
            packed,
            program: Program { circuit, frame },
            phase: phase.total(),
            vocabulary,
            extent: extent.unwrap_or_default(),
            clash: clash.map(|(offset, cause)| cursor.error_at(offset, cause)),
        })
    }

    /// The names inside the `kept` definitions, in the file's own wording.
    fn formals(
        &self,
        fences: &Fences,
        kept: &Gates,
        version: Version,
        dialect: Dialect,
    ) -> Formals {
        if version == Version::Two {
            return Default::default();
        }
        let registers = || self.registers.list.iter();
        let of_gates = kept.iter().flat_map(|gate| match &gate.body {
            Body::Copied(text, _) => [&*gate.name, text],
            _ => [&*gate.name, ""],
        });
        let texts = self
            .declarations
            .iter()
            .map(|it| &**it)
            .chain(fences.texts());
        let mut own =
            Formals::avoiding(registers().map(|it| &*it.name).chain(texts).chain(of_gates));
        own.spelt = match dialect {
            Dialect::Braket => Spelt::ForBraket,
            _ => Spelt::ToCopies,
        };
        own
    }
}

fn is_call_of_cx(statement: &str) -> bool {
    let mut cursor = Cursor::new(statement);
    cursor.accept_word("cx") && matches!(cursor.peek(), Token::Name | Token::HardwareQubit)
}

fn is_kept_with_a_phase(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { phase, .. } if !phase.is_zero()) && is_kept(gate, needed)
}
