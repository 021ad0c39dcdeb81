//! Chooses the dialect of a file's result, its preamble, and the definitions that it keeps.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::{Aliasing, Reader};
use crate::definition::{Body, Definition, OWN_SUFFIX, Wording};
use crate::dialect::{Dialect, Preamble};
use crate::fences::Fences;
use crate::frame::{OwnName, OwnNames};
use crate::lexer::Cursor;
use crate::needed::Needed;
use crate::registers::{Form, Holds};
use crate::standard::STANDARD;
use crate::statement::Statement;
use crate::template::Template;
use crate::version::{Version, is_included};

/// A gate with more calls is not lowered to see whether it is one fence.
const MAX_CALLS_FOR_ONE_FENCE: u64 = 16;

impl Reader<'_> {
    pub(super) fn final_dialect(&self, fences: &Fences) -> Dialect {
        match self.dialect {
            Dialect::Braket if !self.is_brakets(fences) => Dialect::Standard,
            dialect => dialect,
        }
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

    /// The preamble of a result in `dialect`, and the [definitions](Self::definitions) that go with it.
    pub(super) fn preamble(
        &self,
        fences: &Fences,
        version: Version,
        dialect: Dialect,
    ) -> Result<(Preamble, [Gates; 2]), String> {
        if let Some(definitions) = self.built_in(fences, version, dialect) {
            return Ok((Preamble::BuiltIn, definitions));
        }
        let definitions = self.definitions(fences, version, (dialect, Preamble::Usual))?;
        let preamble = match self.other_preamble(&definitions[0], dialect, version) {
            Preamble::Usual
                if dialect == Dialect::Standard && self.would_clash_with_the_include(version) =>
            {
                Preamble::Bare
            }
            Preamble::Shared if dialect == Dialect::Standard => {
                // With no include, a fence needs the file's own definition of a gate that Braket lacks.
                let shared = self.definitions(fences, version, (dialect, Preamble::Shared));
                match shared
                    .ok()
                    .filter(|it| self.other_preamble(&it[0], dialect, version) == Preamble::Shared)
                {
                    Some(shared) => return Ok((Preamble::Shared, shared)),
                    None => Preamble::Usual,
                }
            }
            preamble => preamble,
        };
        Ok((preamble, definitions))
    }

    /// Whether the file calls standard gates with no include, and has a name that the include declares.
    pub(super) fn would_clash_with_the_include(&self, version: Version) -> bool {
        !self.has_include
            && self.scope.needs_outer_gates(version)
            && self
                .namespace
                .globals()
                .any(|(name, ..)| is_included(name, version))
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

    /// The gates that a result with this `preamble` may call as the file at `cursor` does.
    pub(super) fn own_names(&self, cursor: &Cursor, preamble: Preamble) -> OwnNames {
        // Reading the result must rename just these again.
        let reads_back = preamble == Preamble::BuiltIn
            && self.aliasing == Aliasing::WithRenamed
            && !self.own_gates.iter().any(|it| it.1.ends_with(OWN_SUFFIX));
        let renamed = self.own_gates.iter().filter(|(_, name, gate)| {
            reads_back && gate.worded(Wording::Own).name.strip_suffix(OWN_SUFFIX) == Some(name)
        });
        OwnNames(Vec::from_iter(renamed.map(|(_, name, gate)| OwnName {
            name: name.to_string(),
            head: self.only_fence(gate, cursor.version),
            qubits: gate.qubits as u32,
        })))
    }

    /// The [head](OwnName::head) of `gate`.
    fn only_fence(&self, gate: &Arc<Definition>, version: Version) -> Option<String> {
        let is_simple = gate.parameters == 0 && !gate.has_gphase;
        (is_simple && gate.calls <= MAX_CALLS_FOR_ONE_FENCE).then_some(())?;
        let mut template = Template::new(false);
        template.fill(self.gate_set, gate, &[]).ok()?;
        let ([], [(_, call)]) = (&template.gates[..], &template.fences[..]) else {
            return None;
        };
        let (target, arguments) = (&call.target, &call.arguments);
        let is_in_order = call.qubits.iter().copied().eq(0..gate.qubits as u32);
        (is_in_order && target.without_modifiers().name == "U").then_some(())?;
        let call = Statement::call(target, arguments, Vec::new(), &self.registers, version);
        Some(call.text.replace(';', ""))
    }

    /// The preamble of any other result in `dialect`, which needs the `kept` definitions.
    fn other_preamble(&self, kept: &Gates, dialect: Dialect, version: Version) -> Preamble {
        if self.has_include
            || version == Version::Three && self.scope.has_used_a_makers_gate()
            || !self.scope.needs_outer_gates(version)
        {
            return Preamble::Usual;
        }
        let is_for_a_device = self.registers.has_hardware_qubits();
        let brakets = Dialect::Braket;
        let is_taken = |name: &str| match version {
            Version::Two => brakets.gates().defines(name),
            Version::Three => brakets.gates().get(name).is_some(),
        };
        let hides_a_gate = (kept.iter()).any(|gate| !brakets.knows(gate) && is_taken(&gate.name));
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

/// Whether `gate` is an alias, and the definition that it was written with is among `needed`.
pub(super) fn is_kept(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { written, .. } if needed.iter().any(|it| Arc::ptr_eq(it, written)))
}

pub(super) type Gates = Vec<Arc<Definition>>;
