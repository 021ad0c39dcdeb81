//! The part of a library that comes before its rules: gates, costs and definitions.

use std::fmt::{self, Write};

use regraft_circuit::{GateSet, Kind, Part};
use regraft_qasm::Basis;

use crate::meaning::Meaning;
use crate::rule::display_side;
use crate::sound::{phase_between, phase_counting};
use crate::text::{MAGIC, VERSION};
use crate::{MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern, Phase, Rule};

/// The gates that have no direction, and are lowered to gates in both.
const SWAPS: [&str; 2] = ["swap", "iswap"];

/// The gates that the search works in. Rules may name those of them that are only defined.
pub(crate) const SEARCH_GATES: [&str; 4] = ["h", "x", "rz", "cx"];

/// How inputs reach `rzz`, where the search works in that too.
const BY_RZZ: &str = "gate rxx(a) c,q { h c; h q; rzz(a) c,q; h c; h q; }";

/// How a standard gate outside the gate set is written in it.
#[derive(Clone, Debug)]
pub struct Definition {
    meaning: &'static Meaning,
    /// Its gates, on wires 0 and 1, with variable `a` for the defined gate's angle.
    pub body: Vec<Pattern>,
    /// `matrix(gate) = exp(i * phase) * matrix(body)`.
    pub phase: Phase,
}

impl Definition {
    /// The defined gate's name.
    pub fn name(&self) -> &str {
        self.meaning.name
    }

    fn parameters(&self) -> &'static str {
        if self.meaning.has_angle() { "(a)" } else { "" }
    }
}

/// A library's gates and definitions. Rules are admitted against it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Header {
    /// By kind: the declared gates and then, once a rule names one, the defined [`SEARCH_GATES`].
    pub meanings: Vec<&'static Meaning>,
    /// Of the declared gates.
    costs: Vec<u32>,
    /// The declared gates that [have a range](GateSet::has_range).
    pub ranged: Vec<Kind>,
    pub definitions: Vec<Definition>,
}

impl Header {
    /// The kind of the declared gate with this name.
    pub fn kind(&self, name: &str) -> Option<Kind> {
        let position = self
            .meanings
            .iter()
            .position(|meaning| meaning.name == name)?;
        Some(Kind(position as u8))
    }

    pub fn meaning(&self, kind: Kind) -> &'static Meaning {
        self.meanings[usize::from(kind.0)]
    }

    /// Whether `kind` is a declared gate, and so one that a result may hold.
    pub fn is_declared(&self, kind: Kind) -> bool {
        usize::from(kind.0) < self.costs.len()
    }

    /// The definitions of [`SEARCH_GATES`], in the order of the kinds that they get. That of `rzz` comes
    /// last, if it is one two-qubit gate.
    fn nameable(&self) -> impl Iterator<Item = &Definition> {
        let all = self.definitions.iter();
        let is_one_gate =
            |it: &Definition| it.body.iter().filter(|it| it.arity() == 2).count() == 1;
        let rzz = (all.clone()).filter(move |it| it.name() == "rzz" && is_one_gate(it));
        all.filter(|it| SEARCH_GATES.contains(&it.name()))
            .chain(rzz)
    }

    /// Gives the defined [`SEARCH_GATES`] kinds, or takes those away.
    pub fn name_defined_gates(&mut self, are_named: bool) {
        let defined = self.nameable().filter(|_| are_named);
        let defined: Vec<_> = defined.map(|definition| definition.meaning).collect();
        self.meanings.truncate(self.costs.len());
        self.meanings.extend(defined);
    }

    /// Keeps the defined gates' kinds only if one of `rules` needs them.
    pub fn fit(&mut self, rules: &[Rule]) {
        self.name_defined_gates(!rules.iter().all(|rule| self.is_native(rule)));
    }

    /// Whether `rule` names only declared gates.
    pub fn is_native(&self, rule: &Rule) -> bool {
        rule.gates().all(|gate| self.is_declared(gate.kind))
    }

    /// For each defined gate that has a kind, the rule that replaces it by its body.
    pub fn unfoldings(&self) -> impl Iterator<Item = Rule> {
        self.nameable().filter_map(|definition| {
            let meaning = definition.meaning;
            Some(Rule {
                wires: meaning.arity as u8,
                left: vec![meaning.pattern(self.kind(meaning.name)?, 0)],
                right: definition.body.clone(),
                phase: definition.phase,
            })
        })
    }

    /// The meaning of a gate that is neither declared nor defined yet.
    fn fresh(&self, name: &str) -> Result<&'static Meaning, String> {
        if self.meanings.len() > self.costs.len() {
            return Err(
                "`gate` and `define` come before any rule that names a defined gate".into(),
            );
        }
        if self.kind(name).is_some() || self.definitions.iter().any(|old| old.name() == name) {
            return Err(format!("gate `{name}` is already declared or defined"));
        }
        Meaning::of(name).ok_or_else(|| {
            format!(
                "unknown gate `{name}`; a library may use {}",
                Meaning::names()
            )
        })
    }

    /// Adds a gate to the gate set.
    pub fn declare(&mut self, name: &str, cost: u32) -> Result<(), String> {
        self.meanings.push(self.fresh(name)?);
        self.costs.push(cost);
        Ok(())
    }

    /// Adds a definition, if `body` is equal to the gate called `name`.
    pub fn define(&mut self, name: &str, body: Vec<Pattern>) -> Result<(), String> {
        let meaning = self.fresh(name)?;
        let gate = meaning.pattern(Kind(0), 0);
        let check = || {
            let wires = check_shape(&[gate], &body)?;
            phase_between(wires, (&[gate], &[meaning]), (&body, &self.meanings))
                .map_err(|error| error.to_string())
        };
        let phase = check().map_err(|cause| format!("the definition of `{name}` {cause}"))?;
        self.definitions.push(Definition {
            meaning,
            body,
            phase,
        });
        Ok(())
    }

    /// Makes a rule of two sides, or says what is wrong, in words that follow the rule's name.
    pub fn admit(&self, left: Vec<Pattern>, right: Vec<Pattern>) -> Result<Rule, String> {
        self.admit_counting([left, right], &mut 0)
    }

    /// The same, and adds the terms that the check worked on to `work`.
    pub fn admit_counting(
        &self,
        [left, right]: [Vec<Pattern>; 2],
        work: &mut u64,
    ) -> Result<Rule, String> {
        let wires = check_shape(&left, &right)?;
        let phase = phase_counting(
            wires,
            [(&left, &self.meanings), (&right, &self.meanings)],
            work,
        )
        .map_err(|error| error.to_string())?;
        Ok(Rule {
            wires,
            left,
            right,
            phase,
        })
    }

    /// The gate set. Files are lowered into its declared gates or, `for_search`, into
    /// [`SEARCH_GATES`] and any `rzz`. A defined gate costs what its body does, and has its rotations.
    pub fn gate_set(&self, for_search: bool) -> Result<Basis, String> {
        let names: Vec<_> = self.meanings.iter().map(|meaning| meaning.name).collect();
        let cost = |gate: &Pattern| self.costs[usize::from(gate.kind.0)];
        let defined = self.nameable().map(|gate| gate.body.iter().map(cost).sum());
        let costs = self.costs.iter().copied().chain(defined);
        let gates: Vec<_> = names.iter().copied().zip(costs).collect();
        let definitions = fmt::from_fn(|f| self.write_qasm_definitions(f)).to_string();
        let mut set = GateSet::new(&gates).map_err(|error| error.to_string())?;
        let part = |gate: &Pattern| Part {
            kind: gate.kind,
            turns: gate.angle.constant,
            times: gate.angle.coefficients[0].into(),
        };
        for rule in self.unfoldings() {
            set.spell(rule.left[0].kind, rule.right.iter().map(part));
            let has_range =
                |it: &Pattern| self.ranged.contains(&it.kind) && it.angle == rule.left[0].angle;
            if rule.right.iter().any(has_range) {
                set.set_range(rule.left[0].kind);
            }
        }
        self.ranged.iter().for_each(|&kind| set.set_range(kind));
        let basis = match for_search {
            true if names.contains(&"rzz") && names.contains(&"h") => {
                Basis::lowering_into(set, &[&SEARCH_GATES[..], &["rzz"]].concat(), BY_RZZ)
            }
            true => Basis::lowering_into(set, &SEARCH_GATES, ""),
            false => Basis::lowering_into(set, &names[..self.costs.len()], &definitions),
        };
        basis.map_err(|error| error.to_string())
    }

    /// Whether a definition has a gate that goes against the one it defines. Swaps have no direction.
    pub fn reverses_a_gate(&self) -> bool {
        let directed = self
            .definitions
            .iter()
            .filter(|it| !SWAPS.contains(&it.name()));
        directed
            .flat_map(|it| &it.body)
            .any(|gate| gate.wires() == [1, 0])
    }

    fn write_qasm_definitions(&self, out: &mut impl Write) -> fmt::Result {
        for definition in &self.definitions {
            let qubits = ["q0", "q0,q1"][definition.meaning.arity - 1];
            write!(
                out,
                "gate {}{} {qubits} {{",
                definition.name(),
                definition.parameters()
            )?;
            for gate in &definition.body {
                let meaning = self.meaning(gate.kind);
                write!(out, " {}", meaning.name)?;
                if meaning.has_angle() {
                    write!(out, "({})", gate.angle)?;
                }
                match *gate.wires() {
                    [first, second] => write!(out, " q{first},q{second};")?,
                    _ => write!(out, " q{};", gate.wires[0])?,
                }
            }
            writeln!(out, " }}")?;
        }
        Ok(())
    }

    /// The canonical text of a library that lists `rules`.
    pub fn text(&self, gates: &GateSet, rules: &[Rule]) -> String {
        let lines = fmt::from_fn(|f| {
            writeln!(f, "{MAGIC} {VERSION}")?;
            self.write(gates, f)?;
            (rules.iter()).try_for_each(|rule| writeln!(f, "{}", rule.display(gates)))
        });
        lines.to_string()
    }

    /// Writes the `gate` and `define` lines of a library file.
    pub fn write(&self, gates: &GateSet, out: &mut impl Write) -> fmt::Result {
        for ((meaning, cost), kind) in self.meanings.iter().zip(&self.costs).zip(0..) {
            let range = ["", " within pi/2"][usize::from(self.ranged.contains(&Kind(kind)))];
            writeln!(out, "gate {} cost {cost}{range}", meaning.name)?;
        }
        for definition in &self.definitions {
            let body = display_side(&definition.body, gates);
            writeln!(out, "define {} = {body}", definition.name())?;
        }
        Ok(())
    }
}

/// The wires of `side` as a bit set.
fn wires_of(side: &[Pattern]) -> u32 {
    // `Pattern::NO_WIRE` is shifted out.
    let bit = |wire: u8| 1_u32.unbounded_shl(wire.into());
    (side.iter()).fold(0, |set, gate| set | bit(gate.wires[0]) | bit(gate.wires[1]))
}

/// Whether the gates of `side` hang together through shared wires.
pub(crate) fn is_connected(side: &[Pattern]) -> bool {
    let mut reached = wires_of(&side[..side.len().min(1)]);
    let all = wires_of(side);
    for _ in 1..MAX_WIRES {
        for own in side.chunks(1).map(wires_of) {
            reached |= if own & reached != 0 { own } else { 0 };
            if reached == all {
                return true;
            }
        }
    }
    reached == all
}

/// Checks what [`Rule`] promises about its sides, and returns the number of wires.
pub(crate) fn check_shape(left: &[Pattern], right: &[Pattern]) -> Result<u8, String> {
    let require = |holds: bool, cause: &str| if holds { Ok(()) } else { Err(cause.to_owned()) };
    if left.len().max(right.len()) > MAX_GATES {
        return Err(format!(
            "has a side longer than the limit of {MAX_GATES} gates"
        ));
    }
    require(
        !left.is_empty(),
        "has an empty left side, which matches nowhere",
    )?;
    require(is_connected(left), "has a left side that is not connected")?;
    let wires = wires_of(left);
    require(
        (wires + 1).is_power_of_two(),
        "skips a wire number on its left side",
    )?;
    require(
        wires_of(right) & !wires == 0,
        "has a wire on its right side only",
    )?;

    let bare = left.iter().filter_map(|gate| gate.angle.as_variable());
    let bound = bare.fold(0u32, |set, variable| set | 1 << variable);
    let mut uses = [0; MAX_VARIABLES];
    for gate in left.iter().chain(right) {
        uses = std::array::from_fn(|variable| uses[variable] | gate.angle.coefficients[variable]);
    }
    require(
        (0..MAX_VARIABLES).all(|variable| uses[variable] == 0 || bound >> variable & 1 == 1),
        "uses a variable that never stands alone on its left side",
    )?;
    require(
        (bound + 1).is_power_of_two(),
        "skips a variable: use a, then b, and so on",
    )?;
    Ok(wires.count_ones() as u8)
}
