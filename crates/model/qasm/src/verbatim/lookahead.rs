//! Looks past brackets and arguments.

use crate::lexer::{Cursor, Token};

/// Takes a pair of round brackets and all between them, if one is next.
pub(super) fn skip_brackets(cursor: &mut Cursor) -> Option<()> {
    let mut depth = u32::from(cursor.accept(Token::OpenRound));
    while depth > 0 {
        match cursor.peek() {
            Token::OpenRound => depth += 1,
            Token::CloseRound => depth -= 1,
            Token::Semicolon | Token::End => return None,
            _ => {}
        }
        cursor.take();
    }
    Some(())
}

/// Whether qubits follow the name at `cursor` and its arguments.
pub(super) fn has_operands(mut cursor: Cursor) -> bool {
    cursor.take();
    skip_brackets(&mut cursor);
    matches!(cursor.peek(), Token::Name | Token::HardwareQubit)
}

/// Takes the rest of an item of a list in round brackets, with its comma.
pub(super) fn skip_argument(cursor: &mut Cursor) -> Option<()> {
    use Token::*;
    let mut depth = 0;
    loop {
        match (cursor.peek(), depth) {
            (CloseRound, 0) => return Some(()),
            (Comma, 0) => return cursor.accept(Comma).then_some(()),
            (Semicolon | End, _) | (CloseSquare | CloseCurly, 0) => return None,
            (OpenRound | OpenSquare | OpenCurly, _) => depth += 1,
            (CloseRound | CloseSquare | CloseCurly, _) => depth -= 1,
            _ => {}
        }
        cursor.take();
    }
}
