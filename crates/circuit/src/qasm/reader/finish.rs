//! Makes the circuit and the frame of a file that has been read to its end.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::{
    Cursor, Definition, Dialect, Era, Lowered, Program, Reader, Reading, Result, Token, Version,
};
use crate::Circuit;
use crate::qasm::definition::{Body, Wording};
use crate::qasm::dialect::Preamble;
use crate::qasm::fences::Fences;
use crate::qasm::formals::{Formals, Spelt};
use crate::qasm::frame::{Findings, Frame, Manner, Texts};
use crate::qasm::limits::MAX_WIRES;
use crate::qasm::needed::Needed;
use crate::qasm::registers::{Form, Holds};
use crate::qasm::split::Split;
use crate::qasm::standard::STANDARD;

type Gates = Vec<Arc<Definition>>;

impl Reader<'_> {
    pub(super) fn finish(mut self, cursor: &Cursor, minor_version: u8) -> Result<Reading> {
        let Lowered {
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
        if wires > MAX_WIRES {
            let cause = format!("the file is over the limit of {MAX_WIRES} qubits and bits");
            return Err(cursor.error(cause));
        }

        let ([own, standard], preamble) = match self.built_in(&fences, version, dialect) {
            Some(definitions) => (definitions, Preamble::BuiltIn),
            None => {
                let definitions = self.definitions(&fences, version, (dialect, Preamble::Usual));
                let definitions = definitions.map_err(|error| cursor.error(error))?;
                let preamble = self.preamble(&definitions[0], dialect, version);
                (definitions, preamble)
            }
        };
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
        let unwritten =
            (own.iter().zip(self.declarations.len() as u32..)).filter(|(gate, _)| match preamble {
                Preamble::BuiltIn => gate.standard().is_some(),
                _ => dialect.knows(gate) && !relies_on_its_own(&gate.name),
            });
        let unwritten = unwritten.map(|(_, position)| position).collect();

        // Only the readers of OpenQASM 3 with no include tell a statement from its parts.
        let split = (self.dialect == Dialect::Braket).then(|| Split {
            inner_barriers: fences.inner_barriers().cloned().collect(),
            ..std::mem::take(&mut self.split)
        });
        let pairs = std::mem::take(&mut fences.pairs).pairs;
        let [mut statements, standard_statements] = fences.finish(&mut gates, totals);
        if dialect == Dialect::Braket && !self.scope.defines("cx") {
            // Lowering leaves such a fence where the library cannot express `cx`.
            for statement in statements.iter_mut().filter(|it| is_call_of_cx(it)) {
                statement.replace_range(.."cx".len(), dialect.spelling("cx"));
            }
        }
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

        let nameless = (cursor.era == Era::First).then(|| self.unkept_rivals(&own));
        let clash = self.first_clash(cursor, (dialect, preamble), &own);
        let [busy, phased] = match (dialect, preamble, self.used.finish()) {
            _ if !self.may_be_for_braket() => Default::default(),
            (_, Preamble::Bare, [busy, _]) => [busy, Vec::new()],
            (Dialect::Braket, _, both) | (_, Preamble::BuiltIn | Preamble::Shared, both) => both,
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
                annotations: self.annotations,
                split: split.unwrap_or_default(),
            },
            findings,
        };
        let circuit = Circuit { wires, gates };
        Ok(Reading {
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

    pub(super) fn final_dialect(&self, fences: &Fences) -> Dialect {
        match self.dialect {
            Dialect::Braket if !self.is_brakets(fences) => Dialect::Standard,
            dialect => dialect,
        }
    }

    /// Whether Braket or PennyLane may read the file so far. They leave out a qubit with no gate.
    pub(super) fn may_be_for_braket(&self) -> bool {
        self.dialect == Dialect::Braket || !self.has_include && self.scope.has_used_only_brakets()
    }

    /// Whether a file with no include is Braket's.
    fn is_brakets(&self, fences: &Fences) -> bool {
        if self.scope.has_used_any_outer_gate() {
            return self.scope.needs_just_the_outer_scope();
        }
        // Any reader takes what is left.
        let needs_no_gate = self.used.is_empty() && fences.named.is_empty();
        self.own_gates.is_empty() && (self.has_brakets_registers() || needs_no_gate)
    }

    /// The files that Braket writes have `bit[n] b`, and `q` or hardware qubits.
    fn has_brakets_registers(&self) -> bool {
        let registers = || self.registers.list.iter();
        registers().any(|it| it.name == "b" && it.form == Form::Array)
            && registers().all(|it| it.holds == Holds::Bits || matches!(&*it.name, "q" | "$"))
    }

    /// The [definitions](Self::definitions) for [`Preamble::BuiltIn`], if a result can have that.
    fn built_in(&self, fences: &Fences, version: Version, dialect: Dialect) -> Option<[Gates; 2]> {
        let has_body = |kind| {
            Preamble::BuiltIn
                .body(self.gate_set.name(kind), version)
                .is_some()
        };
        if self.has_include
            || dialect != Dialect::Standard
            || self.scope.needs_outer_gates(version)
            || !self.gate_set.kinds().all(has_body)
        {
            return None;
        }
        let definitions = self
            .definitions(fences, version, (dialect, Preamble::BuiltIn))
            .ok()?;
        let own = || definitions[0].iter().filter(|it| it.standard().is_none());
        let defined = FxHashSet::from_iter(own().map(|it| &*it.name));
        let is_at_hand = |gate: &Arc<Definition>| {
            let name = &*gate.without_modifiers().worded(Wording::Own).name;
            matches!(
                (name, version),
                ("U" | "gphase" | "barrier", _) | ("CX", Version::Two)
            ) || defined.contains(name)
        };
        let needs_no_other = |gate: &Arc<Definition>| match &gate.body {
            Body::Calls(calls) => calls.iter().all(|it| is_at_hand(&it.target)),
            _ => false,
        };
        let suits = own().all(needs_no_other)
            && (fences.named.iter().chain(&fences.named_by_phases)).all(is_at_hand);
        suits.then_some(definitions)
    }

    /// The preamble of any other result in `dialect`, which needs the `kept` definitions.
    fn preamble(&self, kept: &Gates, dialect: Dialect, version: Version) -> Preamble {
        if self.has_include
            || version == Version::Three && self.scope.has_used_a_makers_gate()
            || !self.scope.needs_outer_gates(version)
        {
            return Preamble::Usual;
        }
        let is_for_a_device = self.registers.has_hardware_qubits();
        let brakets = Dialect::Braket;
        let hides_a_gate = (kept.iter())
            .any(|gate| !brakets.knows(gate) && brakets.gates().get(&gate.name).is_some());
        let can_be_shared = |kind| {
            let name = self.gate_set.name(kind);
            brakets.gates().defines(name) || Preamble::Shared.body(name, version).is_some()
        };
        let (preamble, suits) = match (dialect, version) {
            (_, Version::Two) => (
                Preamble::Shared,
                self.scope.has_used_only_brakets()
                    && !hides_a_gate
                    && self.gate_set.kinds().all(can_be_shared),
            ),
            (Dialect::Standard, _) => (Preamble::Bare, !is_for_a_device),
            _ => {
                // A device may take no definition, so what Braket has written gets none.
                let is_exported = self.own_gates.is_empty()
                    && self.has_brakets_registers()
                    && self.split.measurements.is_empty();
                (
                    Preamble::Shared,
                    !(is_for_a_device || is_exported || hides_a_gate),
                )
            }
        };
        if suits { preamble } else { Preamble::Usual }
    }

    /// The definitions that the fences and the library's gates need, in the file's own wording and in
    /// the standard one.
    fn definitions(
        &self,
        fences: &Fences,
        version: Version,
        (dialect, preamble): (Dialect, Preamble),
    ) -> Result<[Gates; 2], String> {
        let native =
            || (self.gate_set.kinds()).filter_map(|it| STANDARD.get(self.gate_set.name(it)));
        let kept = || fences.named.iter().chain(&fences.named_by_phases);
        let preferring = |is_wanted: &dyn Fn(&Arc<Definition>) -> bool| {
            let mut needed = Needed::new(version, dialect, Wording::Own);
            let own = self.own_gates.iter().map(|(.., gate)| gate);
            own.filter(|it| is_wanted(it))
                .for_each(|it| needed.prefer(it, preamble));
            needed
        };
        // A library gate keeps its standard definition unless a fence needs the file's own.
        let of_fences = preferring(&|_| true).of(kept())?;
        let own = preferring(&|gate| is_kept(gate, &of_fences)).of(kept().chain(native()))?;
        let standard = Needed::new(version, dialect, Wording::Standard);
        Ok([own, standard.of(fences.named.iter().chain(native()))?])
    }
}

fn is_call_of_cx(statement: &str) -> bool {
    let mut cursor = Cursor::new(statement);
    cursor.accept_word("cx") && matches!(cursor.peek(), Token::Name | Token::HardwareQubit)
}

/// Whether `gate` is an alias, and the definition that it was written with is among `needed`.
fn is_kept(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { written, .. } if needed.iter().any(|it| Arc::ptr_eq(it, written)))
}

fn is_kept_with_a_phase(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { phase, .. } if !phase.is_zero()) && is_kept(gate, needed)
}
