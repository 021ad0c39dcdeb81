//! The one byte encoding of an exact number.

use dashu_base::{Sign, UnsignedAbs};
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

use super::formula::MAX_DEPTH;
use super::{Atom, Function, MAX_BITS, Real};
use crate::codec::{DecodeError, Reader, put_bytes, put_varint};
use crate::qasm::is_identifier;

const PI: u8 = 0;
const SYMBOL: u8 = 1;
const PARAMETER: u8 = 2;
const FIRST_FUNCTION: u8 = 3;

const NOT_CANONICAL: DecodeError =
    DecodeError::Invalid("a number that is not in its simplest form");

impl Real {
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_rational(out, &self.rational);
        put_varint(out, self.terms.len() as u64);
        for (atom, coefficient) in &self.terms {
            put_atom(out, atom);
            put_rational(out, coefficient);
        }
    }

    /// Reads a number that has no parameter of a gate definition in it.
    pub fn decode(reader: &mut Reader) -> Result<Real, DecodeError> {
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

fn put_rational(out: &mut Vec<u8>, number: &RBig) {
    let magnitude = number.numerator().unsigned_abs().to_le_bytes();
    put_varint(
        out,
        (magnitude.len() as u64) << 1 | u64::from(number.sign() == Sign::Negative),
    );
    if !number.is_zero() {
        out.extend_from_slice(&magnitude);
        put_bytes(out, &number.denominator().to_le_bytes());
    }
}

fn read_real(reader: &mut Reader, depth_left: u32) -> Result<Real, DecodeError> {
    let rational = read_rational(reader)?;
    let terms = (0..reader.count(usize::MAX)?)
        .map(|_| Ok((read_atom(reader, depth_left)?, read_rational(reader)?)))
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

fn read_rational(reader: &mut Reader) -> Result<RBig, DecodeError> {
    let head = reader.u32()?;
    if head == 0 {
        return Ok(RBig::ZERO);
    }
    let sign = if head & 1 == 0 {
        Sign::Positive
    } else {
        Sign::Negative
    };
    let magnitude = positive(reader.take(head as usize >> 1)?)?;
    let denominator = positive(reader.bytes()?)?;
    let number = RBig::from_parts(IBig::from_parts(sign, magnitude), denominator.clone());
    if *number.denominator() == denominator {
        Ok(number)
    } else {
        Err(NOT_CANONICAL)
    }
}

fn positive(bytes: &[u8]) -> Result<UBig, DecodeError> {
    match bytes.last() {
        None | Some(0) => Err(NOT_CANONICAL),
        _ if bytes.len() > MAX_BITS / 8 => Err(DecodeError::Invalid("a number over its limit")),
        _ => Ok(UBig::from_le_bytes(bytes)),
    }
}
