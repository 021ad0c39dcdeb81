//! Moves tokens from the file into the copy.

use super::Copier;
use crate::error::Result;
use crate::lexer::{Cursor, Token};
use crate::registers::Holds;

impl<'a> Copier<'_, 'a> {
    pub(super) fn rest(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.until(cursor, Token::Semicolon, "`;`")?;
        self.take(cursor)
    }

    pub(super) fn until(
        &mut self,
        cursor: &mut Cursor<'a>,
        end: Token,
        wanted: &str,
    ) -> Result<()> {
        use Token::*;
        while cursor.peek() != end {
            match cursor.peek() {
                Semicolon | CloseRound | CloseSquare | CloseCurly | End | Unknown => {
                    return Err(cursor.unexpected(wanted));
                }
                _ => self.item(cursor)?,
            }
        }
        Ok(())
    }

    /// One token, or one operand, or a pair of brackets with all between them.
    pub(super) fn item(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (close, wanted) = match cursor.peek() {
            Token::OpenRound => (Token::CloseRound, "`)`"),
            Token::OpenSquare => (Token::CloseSquare, "`]`"),
            Token::OpenCurly => (Token::CloseCurly, "`}`"),
            Token::Name => return self.name(cursor),
            _ => return self.take(cursor),
        };
        self.take(cursor)?;
        cursor.nested(|cursor| self.until(cursor, close, wanted))?;
        self.take(cursor)
    }

    pub(super) fn take(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        match cursor.peek() {
            Token::End | Token::Unknown => {
                return Err(cursor.unexpected("the rest of the statement"));
            }
            Token::HardwareQubit => {
                let operand = self.widest_operand(cursor, Holds::Qubits)?;
                self.touch_global_wires([operand]);
            }
            _ => {}
        }
        self.space(cursor);
        self.copy.text.push_str(cursor.take());
        Ok(())
    }

    pub(super) fn line(&mut self, cursor: &mut Cursor<'a>) -> &'a str {
        if !self.copy.text.is_empty() && !self.copy.text.ends_with('\n') {
            self.copy.text.push('\n');
        }
        let line = cursor.take_line();
        self.copy.text.extend([line, "\n"]);
        line
    }

    /// One space, where the file has anything between the last token and the next.
    pub(super) fn space(&mut self, cursor: &Cursor) {
        let text = &mut self.copy.text;
        if cursor.start() > cursor.taken() && !text.is_empty() && !text.ends_with('\n') {
            text.push(' ');
        }
    }
}
