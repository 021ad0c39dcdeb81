//! What stands in square brackets after a register: an index, a range or a set.

use crate::error::Result;
use crate::expression::{Names, whole_number};
use crate::lexer::{Cursor, Token};

/// Positions in a register.
pub(crate) enum Subscript {
    One(u32),
    Several(Vec<u32>),
}

/// Reads the subscript of the register `name`, which has `size` wires, if one is next.
#[inline]
pub(crate) fn subscript(
    cursor: &mut Cursor,
    names: Names,
    name: &str,
    size: u32,
) -> Result<Option<Subscript>> {
    if cursor.peek() != Token::OpenSquare {
        return Ok(None);
    }
    let register = Indexed { names, name, size };
    if let Some(index) = cursor.plain_index() {
        return Ok(Some(Subscript::One(register.position(cursor, index)?)));
    }
    cursor.take();
    let subscript = register.computed(cursor)?;
    cursor.accept(Token::Comma);
    cursor.expect(Token::CloseSquare, "`]`")?;
    Ok(Some(subscript))
}

struct Indexed<'a> {
    names: Names<'a>,
    name: &'a str,
    size: u32,
}

impl Indexed<'_> {
    /// The position for `index`, which counts from the end if it is negative.
    #[inline]
    fn position(&self, cursor: &Cursor, index: i64) -> Result<u32> {
        let (name, size) = (self.name, i64::from(self.size));
        match index {
            0.. if index < size => Ok(index as u32),
            ..0 if index >= -size => Ok((index + size) as u32),
            _ => Err(cursor.error(format!(
                "index {index} is out of range: `{name}` has size {size}"
            ))),
        }
    }

    fn computed(&self, cursor: &mut Cursor) -> Result<Subscript> {
        if cursor.accept(Token::OpenCurly) {
            let positions = cursor.list(|cursor| {
                let index = whole_number(cursor, self.names)?;
                self.position(cursor, index)
            })?;
            cursor.expect(Token::CloseCurly, "`}`")?;
            return Ok(Subscript::Several(positions));
        }
        let mut parts = Vec::new();
        while parts.is_empty() || cursor.accept(Token::Colon) {
            let is_open = matches!(cursor.peek(), Token::Colon | Token::CloseSquare);
            let part = (!is_open).then(|| whole_number(cursor, self.names));
            parts.push(part.transpose()?);
        }
        let (first, step, last) = match parts[..] {
            [Some(index)] => return self.position(cursor, index).map(Subscript::One),
            [first, last] => (first, 1, last),
            [first, step, last] if step != Some(0) => (first, step.unwrap_or(1), last),
            _ => return Err(cursor.error("expected an index, or a range such as `0:2:6`")),
        };
        let (from, to) = if step > 0 { (0, -1) } else { (-1, 0) };
        let first = self.position(cursor, first.unwrap_or(from))?;
        let last = self.position(cursor, last.unwrap_or(to))?;
        let stride = step.unsigned_abs() as usize;
        let positions: Vec<u32> = match step > 0 {
            true => (first..=last).step_by(stride).collect(),
            false => (last..=first).rev().step_by(stride).collect(),
        };
        match positions.is_empty() {
            true => Err(cursor.error("the range is empty")),
            false => Ok(Subscript::Several(positions)),
        }
    }
}
