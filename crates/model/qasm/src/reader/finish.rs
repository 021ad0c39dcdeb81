//! Makes the circuit and the frame of a file that has been read to its end.

use regraft_circuit::Circuit;
use regraft_circuit::limits::MAX_WIRES;
use rustc_hash::FxHashSet;

use super::Reader;
use super::lowered::Lowered;
use super::preamble::{Gates, is_kept};
use super::reading::Reading;
use crate::definition::{Body, Definition, Wording};
use crate::dialect::{Dialect, Preamble};
use crate::era::Era;
use crate::error::Result;
use crate::fences::Fences;
use crate::formals::{Formals, Spelt};
use crate::frame::{Bodies, Findings, Frame, Manner, Program, Texts, Undefined, Unstored};
use crate::lexer::{Cursor, Token};
use crate::pair_finder::PairFinder;
use crate::registers::Register;
use crate::split::Split;
use crate::version::Version;
use crate::words::words;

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
            huge_calls,
        } = std::mem::take(&mut self.lowered);
        let extent = meter.map(|it| it.extent(&gates, &fences));
        let version = cursor.version;
        let mut dialect = self.final_dialect(&fences);
        if dialect == Dialect::Braket
            && let Some((offset, cause)) = self.first_dispute(cursor)
        {
            if cursor.era > Era::First {
                return Err(cursor.error_at(offset, cause));
            }
            dialect = Dialect::Standard;
        }
        let totals = self.registers.totals();
        let wires = totals[0] + totals[1] + u32::from(fences.has_variables);
        let wires = wires + fences.formals;
        if wires > MAX_WIRES {
            let cause = format!("the file is over the limit of {MAX_WIRES} qubits and bits");
            return Err(cursor.error(cause));
        }

        let (preamble, [own, standard]) =
            (self.preamble(&fences, version, dialect)).map_err(|error| cursor.error(error))?;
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
        let relies_on_its_own = |name| dialect.misreads(name) && self.scope.defines(name);
        // PennyLane would misread their usual definitions, and the include that stops it would clash.
        let leaves_library_undefined = version == Version::Three
            && self.registers.list.iter().any(Register::is_qubit_array)
            && self.would_clash_with_the_include(version);
        let is_of_the_library = |gate: &Definition| {
            gate.standard().is_some() && self.gate_set.kind(&gate.name).is_some()
        };
        let unwritten =
            (own.iter().zip(self.declarations.len() as u32..)).filter(|(gate, _)| match preamble {
                Preamble::BuiltIn => gate.standard().is_some(),
                Preamble::Bare => leaves_library_undefined && is_of_the_library(gate),
                _ => dialect.knows(gate) && !relies_on_its_own(&gate.name),
            });
        let unwritten = unwritten.map(|(_, position)| position).collect();

        // Only the readers of OpenQASM 3 with no include tell a statement from its parts.
        let split = (self.dialect == Dialect::Braket).then(|| Split {
            inner_barriers: fences.inner_barriers().cloned().collect(),
            ..std::mem::take(&mut self.split)
        });
        let PairFinder {
            pairs, placements, ..
        } = std::mem::take(&mut fences.pairs);
        let bodies = Bodies {
            formals: std::mem::take(&mut self.opened.formals),
            are_refused: self.opened.is_refused,
            executions: std::mem::take(&mut fences.runs).finish(),
            placements: Unstored(placements),
            have_shallow_seals: Unstored(cursor.era == Era::Fourth),
        };
        let [mut statements, standard_statements] =
            fences.finish((&mut packed, &mut gates), totals);
        let kept_gates = self.kept_gates();
        // Lowering leaves such a fence where the library cannot express `cx`, or the file keeps the gate.
        for name in std::iter::once("cx").chain(kept_gates.names()) {
            if dialect == Dialect::Braket && !self.scope.defines(name) {
                for statement in statements.iter_mut().filter(|it| is_call_of(name, it)) {
                    *statement = statement.replacen(name, dialect.spelling(name), 1);
                }
            }
        }
        let texts = Texts {
            declarations: own_declarations,
            statements,
        };
        let all_words =
            || (texts.declarations.iter().chain(&texts.statements)).flat_map(|it| words(it));
        if dialect == Dialect::Qibo && !all_words().any(|it| dialect.misreads(it)) {
            dialect = Dialect::Standard;
        }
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

        let nameless = (cursor.era == Era::First).then(|| self.unkept_rivals(&own));
        let own_names = self.own_names(cursor, preamble);
        let clash = self.first_clash(cursor, (dialect, preamble), &own);
        let drops_idle_qubits = dialect == Dialect::Braket || preamble != Preamble::Usual;
        let ([busy, mut phased], uses) = match self.may_be_for_braket() && drops_idle_qubits {
            true => (self.used.finish(), self.used.uses(totals[0] + totals[1])),
            false => Default::default(),
        };
        if preamble == Preamble::Bare {
            phased.clear();
        }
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
                uses: Unstored(uses),
                phased,
                annotations: self.annotations,
                split: split.unwrap_or_default(),
                own_names,
                kept_gates,
            },
            findings,
            bodies,
            huge_calls: Unstored(huge_calls),
            undefined: Undefined::Known {
                gates: self.scope.undefined_gates(),
                has_include: self.has_include,
            },
        };
        let circuit = Circuit { wires, gates };
        Ok(Reading {
            packed,
            program: Program { circuit, frame },
            phase: phase.total(),
            vocabulary,
            extent: extent.unwrap_or_default(),
            clash: clash.map(|(offset, cause)| cursor.error_at(offset, cause)),
            nameless: nameless.unwrap_or_default(),
        })
    }

    /// The offsets of the file's gates that are not `kept`, if one that is has had to take another name.
    fn unkept_rivals(&self, kept: &Gates) -> Vec<usize> {
        let names = FxHashSet::from_iter(kept.iter().map(|it| &it.name));
        let has_rival = kept.iter().any(|it| it.is_displaced);
        let gates = self.own_gates.iter().filter(|_| has_rival);
        let unkept = gates.filter(|(.., gate)| !names.contains(&gate.worded(Wording::Own).name));
        unkept.map(|(offset, ..)| *offset).collect()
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

fn is_call_of(name: &str, statement: &str) -> bool {
    let mut cursor = Cursor::new(statement);
    cursor.accept_word(name) && matches!(cursor.peek(), Token::Name | Token::HardwareQubit)
}

fn is_kept_with_a_phase(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { phase, .. } if !phase.is_zero()) && is_kept(gate, needed)
}
