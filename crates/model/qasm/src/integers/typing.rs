//! The types that Braket gives to expressions.

use crate::lexer::{Cursor, Token};
use crate::limits::MAX_NESTING;
use crate::spelling::Positions;
use crate::version::function_named;
use crate::words::is_among;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Type {
    Float,
    /// What may be an integer.
    Integer {
        value: Option<i64>,
        /// Whether another text may have a float for it.
        is_suspect: bool,
    },
}

impl Type {
    pub(super) fn integer(value: Option<i64>) -> Type {
        let is_suspect = false;
        Type::Integer { value, is_suspect }
    }

    pub(super) fn value(self) -> Option<i64> {
        match self {
            Type::Integer { value, .. } => value,
            Type::Float => None,
        }
    }

    fn is_suspect(self) -> bool {
        matches!(self, Type::Integer { is_suspect, .. } if is_suspect)
    }

    pub(super) fn suspected_if(mut self, condition: bool) -> Type {
        if let Type::Integer { is_suspect, .. } = &mut self {
            *is_suspect |= condition;
        }
        self
    }
}

/// Finds the types of arguments. It takes any text, since nothing has checked that of a copied gate.
pub(super) struct Typing<'t> {
    pub types: Types<'t>,
    parameters: Option<(&'t Positions<'t>, &'t [Type])>,
    has_operation: bool,
    /// The last operands, in words that do not depend on brackets, on the names of parameters, or on the
    /// order of two factors or terms.
    shapes: Vec<String>,
    depth: u32,
}

impl<'t> Typing<'t> {
    pub fn new(types: Types<'t>) -> Self {
        Self {
            types,
            parameters: None,
            has_operation: false,
            shapes: Vec::new(),
            depth: 0,
        }
    }

    pub fn given(mut self, parameters: &'t Positions<'t>, arguments: &'t [Type]) -> Self {
        self.parameters = Some((parameters, arguments));
        self
    }

    /// Takes a list in brackets, if one is next. An item that has an operation comes with its shape.
    pub fn arguments(&mut self, cursor: &mut Cursor) -> Vec<(Type, Option<String>)> {
        let mut arguments = Vec::new();
        let mut has_more = cursor.accept(Token::OpenRound) && !cursor.accept(Token::CloseRound);
        while has_more {
            self.has_operation = false;
            let argument = self.expression(cursor);
            arguments.push((argument, self.shapes.pop().filter(|_| self.has_operation)));
            has_more = cursor.accept(Token::Comma);
        }
        cursor.accept(Token::CloseRound);
        arguments
    }

    /// Takes all up to a comma or a closing bracket.
    pub fn expression(&mut self, cursor: &mut Cursor) -> Type {
        let mut total = self.sum(cursor);
        while !is_at_an_end(cursor) {
            let sign = cursor.take();
            let other = self.sum(cursor);
            total = self.combine(total, sign, other);
        }
        total
    }

    fn sum(&mut self, cursor: &mut Cursor) -> Type {
        self.chain(cursor, "+ -", |typing, cursor| {
            typing.chain(cursor, "* / %", Self::signed_power)
        })
    }

    fn chain(
        &mut self,
        cursor: &mut Cursor,
        signs: &str,
        part: fn(&mut Self, &mut Cursor) -> Type,
    ) -> Type {
        let mut total = part(self, cursor);
        while is_among(signs, cursor.text()) {
            let sign = cursor.take();
            let other = part(self, cursor);
            total = self.combine(total, sign, other);
        }
        total
    }

    fn signed_power(&mut self, cursor: &mut Cursor) -> Type {
        if self.depth > 2 * MAX_NESTING && !is_at_an_end(cursor) {
            self.has_operation = true;
            return self.leaf(cursor.take(), Type::integer(None));
        }
        self.depth += 1;
        let mut is_negated = false;
        while matches!(cursor.peek(), Token::Plus | Token::Minus) {
            is_negated ^= cursor.take() == "-";
        }
        let mut power = self.primary(cursor);
        if cursor.accept(Token::DoubleStar) {
            let exponent = self.signed_power(cursor);
            power = self.combine(power, "**", exponent);
        }
        self.depth -= 1;
        if is_negated {
            let factor = self.leaf("-1", Type::integer(Some(-1)));
            power = self.combine(power, "*", factor);
        }
        power
    }

    fn leaf(&mut self, shape: impl ToString, found: Type) -> Type {
        self.shapes.push(shape.to_string());
        found
    }

    /// Makes one shape of the last `count`.
    fn join(&mut self, operator: &str, count: usize) {
        let mut operands = self.shapes.split_off(self.shapes.len() - count);
        if matches!(operator, "+" | "*") {
            operands.sort_unstable();
        }
        (self.shapes).push(format!("{operator}({})", operands.join(",")));
    }

    fn combine(&mut self, left: Type, sign: &str, right: Type) -> Type {
        self.join(sign, 2);
        let is_suspect = left.is_suspect() || right.is_suspect();
        if left == Type::Float || right == Type::Float {
            return Type::Float;
        }
        let value = (left.value().zip(right.value())).and_then(|(a, b)| match sign {
            "+" => a.checked_add(b),
            "-" => a.checked_sub(b),
            "*" => a.checked_mul(b),
            "/" => a.checked_div(b).filter(|quotient| quotient * b == a),
            "**" => a.checked_pow(b.try_into().ok()?),
            _ => None,
        });
        let is_as_for_floats = match sign {
            "+" | "-" | "*" | "**" | "==" | "!=" | "<" | "<=" | ">" | ">=" => true,
            "/" => value.is_some(),
            _ => false,
        };
        self.has_operation |= is_suspect && !is_as_for_floats;
        Type::Integer { value, is_suspect }
    }

    fn primary(&mut self, cursor: &mut Cursor) -> Type {
        let text = cursor.text();
        match cursor.peek() {
            Token::Integer => self.leaf(text, Type::integer(cursor.take().parse().ok())),
            Token::Decimal => self.leaf(cursor.take(), Type::Float),
            Token::OpenRound => match &self.operands(cursor)[..] {
                &[inner] => inner,
                operands => self.call("", operands),
            },
            Token::Name => self.named(cursor),
            _ if is_at_an_end(cursor) => self.leaf("", Type::integer(None)),
            _ => {
                cursor.take();
                let operand = self.signed_power(cursor);
                self.call(text, &[operand])
            }
        }
    }

    /// Takes all in the brackets that are next.
    fn operands(&mut self, cursor: &mut Cursor) -> Vec<Type> {
        cursor.take();
        let mut operands = vec![self.expression(cursor)];
        while cursor.accept(Token::Comma) {
            operands.push(self.expression(cursor));
        }
        let _ = cursor.accept(Token::CloseRound) || cursor.accept(Token::CloseSquare);
        operands
    }

    fn named(&mut self, cursor: &mut Cursor) -> Type {
        let name = cursor.take();
        if cursor.peek() == Token::OpenRound {
            let operands = self.operands(cursor);
            return self.call(name, &operands);
        }
        let parameter = self.parameters.and_then(|(names, arguments)| {
            let position = *names.get(name)? as usize;
            Some((format!("#{position}"), *arguments.get(position)?))
        });
        let (shape, mut found) = parameter.unwrap_or_else(|| {
            let declared = (self.types)(name).unwrap_or(Type::Float);
            (
                declared.value().map_or(name.into(), |it| it.to_string()),
                declared,
            )
        });
        self.shapes.push(shape);
        while cursor.peek() == Token::OpenSquare {
            let operands = [vec![found], self.operands(cursor)].concat();
            let element = self.call("[]", &operands);
            if found != Type::Float {
                found = element;
            }
        }
        found
    }

    fn call(&mut self, function: &str, operands: &[Type]) -> Type {
        if let ("pow", &[base, exponent]) = (function, operands) {
            return self.combine(base, "**", exponent);
        }
        self.join(function, operands.len());
        match (function, operands) {
            ("mod", &[a, b]) if a == Type::Float || b == Type::Float => Type::Float,
            ("mod" | "abs", _) if operands != [Type::Float] => {
                Type::integer(None).suspected_if(operands.iter().any(|it| it.is_suspect()))
            }
            ("float" | "angle", _) => Type::Float,
            ("floor" | "ceiling" | "int" | "uint" | "bool", _) => Type::integer(None),
            _ if function_named(function).is_some() => Type::Float,
            _ => {
                self.has_operation |= operands.iter().any(|it| it.is_suspect());
                Type::integer(None)
            }
        }
    }
}

fn is_at_an_end(cursor: &Cursor) -> bool {
    use Token::*;
    matches!(
        cursor.peek(),
        Comma | CloseRound | CloseSquare | CloseCurly | Semicolon | End
    )
}

/// The type of a name that a file has declared, unless it has not.
pub(crate) type Types<'t> = &'t dyn Fn(&str) -> Option<Type>;
