//! Chooses the dialect of a file's result, its preamble, and the definitions that it keeps.

use std::sync::Arc;

use super::{Aliasing, Reader};
use crate::definition::{Body, Definition, OWN_SUFFIX, Origin, Wording};
use crate::dialect::{Dialect, Preamble};
use crate::fences::Fences;
use crate::frame::Renamed;
use crate::lexer::Cursor;
use crate::needed::Needed;
use crate::registers::{Form, Holds};
use crate::scope::BRAKET_STANDARD_NAMES;
use crate::standard::STANDARD;
use crate::statement::Statement;
use crate::template::Template;
use crate::version::{Version, is_included};

/// A longer definition is not tried for lowering to one fence.
const MAX_CALLS_FOR_ONE_FENCE: u64 = 100;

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
        (version, dialect): (Version, Dialect),
        has_library_gates: bool,
    ) -> Result<(Preamble, [Gates; 2]), String> {
        let usual = self.definitions(fences, version, dialect, Preamble::Usual)?;
        let wanted = self.wanted_preamble(version, dialect, has_library_gates);
        if matches!(wanted, Preamble::Usual | Preamble::Bare) {
            return Ok((wanted, usual));
        }
        Ok(match self.definitions(fences, version, dialect, wanted) {
            Ok(kept) if self.suits(wanted, &kept[0], version, dialect) => (wanted, kept),
            _ => (Preamble::Usual, usual),
        })
    }

    /// That which every reader of the file takes.
    fn wanted_preamble(
        &self,
        version: Version,
        dialect: Dialect,
        has_library_gates: bool,
    ) -> Preamble {
        if !self.may_need_no_include()
            || version == Version::Three && self.scope.has_used_a_makers_gate()
        {
            return Preamble::Usual;
        }
        let is_for_a_device = self.registers.has_hardware_qubits();
        // A device may take no definition, so what Braket has written gets none.
        let is_exported = self.own_gates.is_empty() && self.has_brakets_registers();
        // Under a stricter aliasing, a definition from `U` does not read back as its standard gate.
        let reads_back = self.aliasing == Aliasing::WithRenamed || !has_library_gates;
        match (dialect, self.scope.has_used_any_outer_gate()) {
            (Dialect::Standard, true) if version == Version::Two => Preamble::Shared,
            (Dialect::Standard, true) if !is_for_a_device => Preamble::Bare,
            (Dialect::Standard, false) if reads_back => Preamble::BuiltIn,
            (Dialect::Braket, true) if !is_for_a_device && !is_exported => Preamble::Shared,
            _ => Preamble::Usual,
        }
    }

    /// Whether a `preamble` that defines gates can do so for the library, beside the `kept` definitions.
    fn suits(&self, preamble: Preamble, kept: &Gates, version: Version, dialect: Dialect) -> bool {
        let mut own = kept.iter().filter(|it| it.origin == Origin::File);
        let is_shared = preamble == Preamble::Shared;
        if dialect == Dialect::Braket {
            return own.all(|it| dialect.gates().get(&it.name).is_none());
        }
        let is_built_in = |name: &str| is_shared && BRAKET_STANDARD_NAMES.contains(&name);
        let mut library = self.gate_set.kinds().map(|it| self.gate_set.name(it));
        let reads_back = |gate: &Arc<Definition>| match is_included(&gate.name, version) {
            // It equals that gate, or it would be renamed.
            true => self.aliasing == Aliasing::WithRenamed,
            false => !matches!(gate.body, Body::Opaque) && !is_built_in(&gate.name),
        };
        own.all(reads_back) && library.all(|it| is_built_in(it) || preamble.body(it).is_some())
    }

    /// The definitions that the fences and the library's gates need, in the file's own wording and in
    /// the standard one.
    fn definitions(
        &self,
        fences: &Fences,
        version: Version,
        dialect: Dialect,
        preamble: Preamble,
    ) -> Result<[Gates; 2], String> {
        let native =
            || (self.gate_set.kinds()).filter_map(|it| STANDARD.get(self.gate_set.name(it)));
        let has_standard_gates =
            dialect != Dialect::Braket && matches!(preamble, Preamble::Usual | Preamble::Bare);
        let kept = || fences.named.iter().chain(&fences.named_by_phases);
        let preferring = |is_wanted: &dyn Fn(&Arc<Definition>) -> bool| {
            let mut needed = Needed::new(version, dialect, Wording::Own);
            let own = self.own_gates.iter().map(|(.., gate)| gate);
            own.filter(|it| is_wanted(it))
                .for_each(|it| needed.prefer(it, has_standard_gates));
            needed
        };
        // A library gate keeps its standard definition unless a fence needs the file's own.
        let of_fences = preferring(&|_| true).of(kept())?;
        let own = preferring(&|gate| is_kept(gate, &of_fences)).of(kept().chain(native()))?;
        let standard = Needed::new(version, dialect, Wording::Standard);
        Ok([own, standard.of(fences.named.iter().chain(native()))?])
    }

    /// The gates of the file at `cursor` that have made way for the included gates of their names.
    pub(super) fn renamed_gates(&self, cursor: &Cursor) -> Vec<Renamed> {
        // Reading the result must rename just these again. If calls are kept, the caller checks that.
        let reads_back = self.aliasing == Aliasing::WithRenamed || self.keeps_calls;
        if !reads_back || cursor.taken_since(0).contains(OWN_SUFFIX) {
            return Vec::new();
        }
        let renamed = self.own_gates.iter().filter(|(_, name, gate)| {
            is_included(name, cursor.version) && gate.worded(Wording::Own).name != *name
        });
        Vec::from_iter(renamed.map(|(_, name, gate)| Renamed {
            name: name.to_string(),
            fence: self.only_fence(gate, cursor.version).unwrap_or_default(),
        }))
    }

    /// See [`Renamed::fence`].
    fn only_fence(&self, gate: &Arc<Definition>, version: Version) -> Option<String> {
        let is_simple = gate.parameters == 0 && !gate.has_gphase;
        (is_simple && gate.calls <= MAX_CALLS_FOR_ONE_FENCE).then_some(())?;
        let mut template = Template::new(false);
        template.fill(self.gate_set, gate, &[]).ok()?;
        let ([], [(_, call)]) = (&template.gates[..], &template.fences[..]) else {
            return None;
        };
        let is_in_order = call.qubits.iter().copied().eq(0..gate.qubits as u32);
        (is_in_order && call.target.without_modifiers().name == "U").then_some(())?;
        let (target, arguments) = (&call.target, &call.arguments);
        let head = Statement::call(target, arguments, Vec::new(), &self.registers, version);
        Some(head.with_single_controls().text.replace(';', ""))
    }
}

/// Whether `gate` is an alias, and the definition that it was written with is among `needed`.
pub(super) fn is_kept(gate: &Definition, needed: &Gates) -> bool {
    matches!(&gate.body, Body::Alias { written, .. } if needed.iter().any(|it| Arc::ptr_eq(it, written)))
}

pub(super) type Gates = Vec<Arc<Definition>>;
