//! Finds the pairs of qubits that the calls in a copied statement act on.

use std::cell::Cell;
use std::sync::Arc;

use regraft_circuit::real::Real;
use rustc_hash::FxHashSet;

use super::Copier;
use super::lookahead::{skip_argument, skip_brackets};
use super::parameters::Parameters;
use crate::definition::{Definition, Modifier};
use crate::expression::{Names, whole_number};
use crate::lexer::{Cursor, Token};
use crate::limits::MAX_NESTING;
use crate::pair_finder::{Placements, Subroutine};
use crate::pairs::Pairs;
use crate::registers::{Holds, Operand, Operands, Registers};
use crate::statement::check_operands;

/// Reads the list at `cursor`, and returns each qubit that it gives the `called` subroutine.
pub(super) fn arguments<'a>(
    called: &Subroutine,
    registers: &mut Registers<'a>,
    cursor: &mut Cursor<'a>,
    names: Names,
) -> Option<Operands> {
    let mut wires = Operands::new();
    cursor.accept(Token::OpenRound).then_some(())?;
    for &size in &called.sizes {
        if size > 0 {
            let operand = registers.operand(cursor, Holds::Qubits, names).ok()?;
            let is_whole = matches!(cursor.peek(), Token::Comma | Token::CloseRound);
            (is_whole && operand.size() == size).then_some(())?;
            wires.extend(operand.wires().map(Operand::Wire));
        }
        skip_argument(cursor)?;
    }
    Some(wires)
}

impl<'a> Copier<'_, 'a> {
    /// Notes the pairs of the call of a gate at `cursor`.
    pub(super) fn place_gate(&mut self, mut cursor: Cursor<'a>) {
        self.note_if_sure(cursor.clone());
        let placed = self.called_gate(&mut cursor).and_then(|gate| {
            skip_brackets(&mut cursor)?;
            let own = (gate.pairs(), &Placements::new());
            self.place(own, cursor, |registers, cursor, names| {
                let operands = registers.qubit_list(cursor, names).ok()?;
                check_operands(cursor, &gate, &operands).ok()?;
                Some(operands)
            })
        });
        self.pairs.pairs.has_unknown |= placed.is_none();
    }

    /// Notes the pairs that the subroutine which is called at `cursor` has among its arguments.
    pub(super) fn place_subroutine(&mut self, mut cursor: Cursor<'a>) {
        let (start, name) = (cursor.clone(), cursor.take());
        // It has none if it is an `extern`, and none yet if it calls itself.
        let Some(called) = self.pairs.subroutines.get(name).cloned() else {
            let is_recursive = self.parameters.is_some() && self.declared == Some(name);
            self.pairs.pairs.has_unknown |= is_recursive;
            return;
        };
        self.note_if_sure(start);
        let is_repeated = Cell::new(false);
        let own = (&called.pairs, &called.placements);
        let placed = self.place(own, cursor, |registers, cursor, names| {
            let wires = arguments(&called, registers, cursor, names)?;
            let distinct = FxHashSet::from_iter(wires.iter().map(|it| it.wire(0)));
            is_repeated.set(is_repeated.get() || distinct.len() < wires.len());
            Some(wires)
        });
        self.pairs.may_pass_a_qubit_twice |= is_repeated.get();
        self.pairs.pairs.has_unknown |= placed.is_none();
    }

    /// Reads modifiers and a name, as a gate that has the same pairs.
    pub(super) fn called_gate(&self, cursor: &mut Cursor<'a>) -> Option<Arc<Definition>> {
        let mut modifiers = Vec::new();
        while self.gate_named(cursor.text()).is_none() {
            modifiers.push(match cursor.take() {
                "ctrl" | "negctrl" => {
                    let names = &|name: &str| self.namespace.meaning(name);
                    let count = cursor.bracketed(|it| whole_number(it, names)).ok()?;
                    let count = u16::try_from(*count.first().unwrap_or(&1)).ok()?.into();
                    let on_zero = false;
                    Modifier::Control { count, on_zero }
                }
                "pow" => skip_brackets(cursor).map(|()| Modifier::Root(Real::default()))?,
                _ => Modifier::Inverse,
            });
            (cursor.accept(Token::At) && modifiers.len() <= MAX_NESTING as usize).then_some(())?;
        }
        let gate = self.gate_named(cursor.take())?.clone();
        Some((modifiers.into_iter().rev()).fold(gate, |gate, it| it.apply(gate)))
    }

    /// Notes the pairs `own` on the operands that `read` finds at `cursor`, for each turn of the loops
    /// around them. `None` if those are not known.
    fn place(
        &mut self,
        (own, placements): (&Pairs, &Placements),
        mut cursor: Cursor<'a>,
        read: impl Fn(&mut Registers<'a>, &mut Cursor<'a>, Names) -> Option<Operands>,
    ) -> Option<()> {
        // One call that is not known settles the answer, and each further one would take time.
        (!own.has_unknown && !self.pairs.pairs.has_unknown).then_some(())?;
        if own.known.is_empty() {
            return Some(());
        }
        let (mut ahead, mut has_loop_variable, mut has_parameter) = (cursor.clone(), false, false);
        while !matches!(ahead.peek(), Token::Semicolon | Token::End) {
            let name = ahead.take();
            has_loop_variable |= self.loops.has(name);
            if (self.parameters.as_ref()).is_some_and(|it| it.qubits.holds(name).is_some()) {
                has_parameter = true;
            } else if self.namespace.is_local(name)
                && self.registers.holds(name) == Some(Holds::Qubits)
            {
                return None;
            }
        }
        let turns = if has_loop_variable {
            self.loops.turns()
        } else {
            1
        };
        let length = ahead.start() - cursor.start();
        (self.pairs.affords(turns.saturating_mul(length))).then_some(())?;
        cursor.divides_whole_numbers = true;
        for turn in 0..turns {
            let names = &|name: &str| self.loops.meaning(name, turn, self.namespace);
            let parameters = self.parameters.as_mut().filter(|_| has_parameter);
            let (registers, pairs) = match parameters {
                Some(Parameters { qubits, pairs, .. }) => (qubits, Some(pairs)),
                None => (&mut *self.registers, None),
            };
            let operands = registers.without_counting(|it| read(it, &mut cursor.clone(), names))?;
            let wires: usize = operands.iter().map(|it| it.size() as usize).sum();
            (self.pairs.affords(wires + own.known.len())).then_some(())?;
            let pairs = pairs.unwrap_or(self.pairs);
            pairs.add(own, &operands);
            let wire = |position: u32| operands[position as usize].wire(0);
            let placed = placements
                .iter()
                .map(|&[formals, at]| [formals, at.map(wire)]);
            pairs.placements.extend(placed);
        }
        Some(())
    }
}
