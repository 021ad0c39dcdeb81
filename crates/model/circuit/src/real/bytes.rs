//! The one byte encoding of an exact number.

use super::number::{Atom, Function, MAX_DEPTH, Real};
use super::rational::{NOT_CANONICAL, Rational};
use crate::codec::{DecodeError, Reader, put_bytes, put_varint};

const PI: u8 = 0;
const SYMBOL: u8 = 1;
const PARAMETER: u8 = 2;
const FIRST_FUNCTION: u8 = 3;

impl Real {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        self.rational.encode(out);
        put_varint(out, self.terms.len() as u64);
        for (atom, coefficient) in &self.terms {
            put_atom(out, atom);
            coefficient.encode(out);
        }
    }

    /// Reads a number that has no parameter of a gate definition in it.
    pub(crate) fn decode(reader: &mut Reader) -> Result<Real, DecodeError> {
        read_real(reader, MAX_DEPTH)
    }
}

fn put_atom(out: &mut Vec<u8>, atom: &Atom) {
    match atom {
        Atom::Pi => out.push(PI),
        Atom::Symbol(name) => {
            out.push(SYMBOL);
            put_bytes(out, name.as_bytes());
        }
        Atom::Parameter(position) => {
            out.push(PARAMETER);
            put_varint(out, (*position).into());
        }
        Atom::Formula(formula) => {
            out.push(FIRST_FUNCTION + formula.function as u8);
            formula
                .operands
                .iter()
                .for_each(|operand| operand.encode(out));
        }
    }
}

fn read_real(reader: &mut Reader, depth_left: u32) -> Result<Real, DecodeError> {
    let rational = Rational::decode(reader)?;
    let terms = (0..reader.count(usize::MAX)?)
        .map(|_| Ok((read_atom(reader, depth_left)?, Rational::decode(reader)?)))
        .collect::<Result<Box<[_]>, _>>()?;
    if !terms.is_sorted_by(|a, b| a.0 < b.0) || terms.iter().any(|(_, factor)| factor.is_zero()) {
        return Err(NOT_CANONICAL);
    }
    Ok(Real { rational, terms })
}

fn read_atom(reader: &mut Reader, depth_left: u32) -> Result<Atom, DecodeError> {
    let code = match reader.byte()? {
        PI => return Ok(Atom::Pi),
        SYMBOL => {
            let name = Some(reader.text()?).filter(|name| is_identifier(name));
            return Ok(Atom::Symbol(
                name.ok_or(DecodeError::Invalid("a bad symbol name"))?
                    .into(),
            ));
        }
        code => usize::from(code.wrapping_sub(FIRST_FUNCTION)),
    };
    let function = *Function::ALL
        .get(code)
        .ok_or(DecodeError::Invalid("an unknown function"))?;
    let depth_left = depth_left
        .checked_sub(1)
        .ok_or(DecodeError::Invalid("a formula too deep"))?;
    let operands = (0..function.arity()).map(|_| read_real(reader, depth_left));
    let operands = operands.collect::<Result<Box<[_]>, _>>()?;
    match function
        .apply(&operands)
        .map_err(|_| NOT_CANONICAL)?
        .terms()
    {
        [(atom @ Atom::Formula(formula), _)]
            if formula.function == function && formula.operands == operands =>
        {
            Ok(atom.clone())
        }
        _ => Err(NOT_CANONICAL),
    }
}

/// Whether `name` has only letters, digits, `_` and characters outside ASCII, and no digit first.
fn is_identifier(name: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    name.starts_with(is_letter) && name.chars().all(|it| is_letter(it) || it.is_ascii_digit())
}
