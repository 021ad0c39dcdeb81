//! The names that a copied statement declares and uses, and the wires that they stand for.

use super::Copier;
use super::lookahead::has_operands;
use crate::error::Result;
use crate::expression::Meaning;
use crate::keywords::{QUALIFIERS, TYPES, UNITS, VERBS, is_built_in, is_function};
use crate::lexer::{Cursor, Token};
use crate::namespace::{Namespace, Reach, Role};
use crate::registers::{Holds, Operand};
use crate::version::Version;
use crate::words::is_among;

/// What `name` means if no constant's value is relied on.
pub(super) fn without_values(namespace: &Namespace, name: &str) -> Meaning {
    match namespace.meaning(name) {
        Meaning::Number(_) => Meaning::Other,
        meaning => meaning,
    }
}

impl<'a> Copier<'_, 'a> {
    /// A type, and the name that it declares.
    pub(super) fn typed_name(&mut self, cursor: &mut Cursor<'a>) -> Result<&'a str> {
        while is_among(TYPES, cursor.text())
            || is_among(QUALIFIERS, cursor.text())
            || cursor.peek() == Token::OpenSquare
        {
            self.item(cursor)?;
        }
        let name = cursor.text();
        self.declare(cursor, Role::Variable).map(|()| name)
    }

    pub(super) fn declare(&mut self, cursor: &mut Cursor<'a>, role: Role) -> Result<()> {
        let name = cursor.text();
        if cursor.peek() != Token::Name {
            return Err(cursor.unexpected("a name"));
        } else if matches!(role, Role::Subroutine) && self.scope.defines(name) {
            return Err(cursor.refuse(format!("the name `{name}` is declared twice")));
        }
        let hides_qubits =
            (self.parameters.as_ref()).is_some_and(|it| it.qubits.holds(name).is_some());
        self.pairs.pairs.has_unknown |= self.loops.has(name) || hides_qubits;
        self.namespace.declare(cursor, role)?;
        (self.bodies.locals).extend(self.namespace.is_local(name).then_some(name));
        self.declared.get_or_insert(name);
        self.take(cursor)
    }

    pub(super) fn name(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let name = cursor.text();
        if self.namespace.reach(name) == Some(Reach::Everything) {
            self.touch_everything();
        }
        if self.namespace.is_subroutine(name) {
            self.called.push((name, self.times()));
            self.seals.note_call(self.caller(), name);
            self.place_subroutine(cursor.clone());
        }
        let is_measured_into = self.copy.text.trim_end().ends_with("->");
        self.pairs.pairs.has_unknown |= is_measured_into && self.loops.has(name);
        let is_number = |last: char| last.is_ascii_digit() || last == '.';
        let is_out_of_place = is_function(name) && cursor.peek_second() != Token::OpenRound
            || is_among(UNITS, name) && !self.copy.text.trim_end().ends_with(is_number);
        let is_own = self.is_declared(name) || self.namespace.role(name).is_some();
        if is_out_of_place && !is_own {
            return Err(cursor.refuse(format!("unknown name `{name}`")));
        }
        self.namespace.note_use(
            cursor,
            is_built_in(name) && !is_out_of_place || is_among(VERBS, name),
        );
        let role = self.namespace.role(name);
        self.needs_its_place |= !self.namespace.is_local(name)
            && !matches!(role, None | Some(Role::Number(_) | Role::Hoisted { .. }));
        if name == "durationof" {
            self.take(cursor)?;
            self.take(cursor)?;
            // Its block does not run.
            self.sure.is_conditioned = true;
            cursor.nested(|cursor| self.sealed(|copier| copier.block(cursor)))?;
            return self.take(cursor);
        }
        self.touch_formals(cursor);
        if let Some(holds) = self
            .registers
            .holds(name)
            .filter(|_| self.parameters.is_none())
        {
            // The register is fenced even where a local name hides it, as not all readers have scopes.
            let operand = match self.widest_operand(cursor, holds) {
                Err(_) if self.namespace.is_local(name) => self.registers.whole(cursor.clone()),
                operand => operand,
            };
            self.copy.operands.push(operand?);
        } else if !self.is_known(name) && !self.is_foreign_call(cursor) {
            return Err(cursor.refuse(format!("unknown name `{name}`")));
        }
        self.take(cursor)
    }

    /// In a subroutine that has a body, adds those of its qubits that the name at `cursor` can stand for.
    fn touch_formals(&mut self, cursor: &Cursor<'a>) {
        let (name, namespace) = (cursor.text(), &*self.namespace);
        let Some(formals) = &mut self.bodies.formals else {
            return;
        };
        if formals.holds(name).is_some() {
            let names = &|name: &str| without_values(namespace, name);
            let operand = formals.widest_operand(cursor.clone(), Holds::Qubits, names);
            (self.copy.operands).push(operand.unwrap_or_else(|_| formals.all_formals()));
        } else if self.registers.holds(name) == Some(Holds::Qubits) {
            self.bodies.hold_all_wires();
        }
    }

    pub(super) fn widest_operand(&mut self, cursor: &Cursor<'a>, holds: Holds) -> Result<Operand> {
        let names = &|name: &str| without_values(self.namespace, name);
        (self.registers).widest_operand(cursor.clone(), holds, names)
    }

    /// Whether the name at `cursor` begins an assignment, or a call of a subroutine.
    pub(super) fn is_classical(&self, cursor: &Cursor<'a>) -> bool {
        let name = cursor.text();
        self.namespace.is_subroutine(name)
            || self.is_declared(name) && !has_operands(cursor.clone())
            || self.is_foreign_call(cursor)
    }

    /// Quantinuum's files call classical functions that they do not declare.
    fn is_foreign_call(&self, cursor: &Cursor<'a>) -> bool {
        cursor.version == Version::Two
            && cursor.peek_second() == Token::OpenRound
            && !has_operands(cursor.clone())
    }

    fn is_declared(&self, name: &str) -> bool {
        self.namespace.reach(name).is_some() || self.registers.holds(name).is_some()
    }

    pub(super) fn is_known(&self, name: &str) -> bool {
        self.is_declared(name)
            || self.namespace.role(name).is_some()
            || is_built_in(name)
            || is_among(QUALIFIERS, name)
            || is_among(VERBS, name)
    }
}
