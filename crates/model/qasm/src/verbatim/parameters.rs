//! The qubits that a subroutine is given.

use super::lookahead::skip_argument;
use crate::expression::{Names, whole_number};
use crate::lexer::{Cursor, Token};
use crate::pair_finder::{PairFinder, Subroutine};
use crate::registers::{Holds, Registers};

/// The parameters of the subroutine that is being copied.
#[derive(Default)]
pub(super) struct Parameters<'a> {
    /// Those that are qubits.
    pub qubits: Registers<'a>,
    /// For each, how many qubits it has.
    sizes: Vec<u32>,
    /// What the body does on those qubits.
    pub pairs: PairFinder,
}

impl<'a> Parameters<'a> {
    /// Reads the list at `cursor`. `None` if it does not say how many qubits there are.
    pub fn read(mut cursor: Cursor<'a>, names: Names) -> Option<Self> {
        let mut own = Parameters::default();
        cursor.accept(Token::OpenRound).then_some(())?;
        while !cursor.accept(Token::CloseRound) {
            let mut size = 0;
            if cursor.accept_word("qubit") || cursor.accept_word("qreg") {
                let before = bracketed_size(&mut cursor, names)?;
                let name = cursor.take();
                let given = before.or(bracketed_size(&mut cursor, names)?);
                (own.qubits.declare(&cursor, name, Holds::Qubits, given)).ok()?;
                size = given.unwrap_or(1) as u32;
            }
            own.sizes.push(size);
            skip_argument(&mut cursor)?;
        }
        Some(own)
    }

    /// If it has a body, its qubits are the formal ones from `first_formal` on.
    pub fn into_subroutine(self, first_formal: Option<u32>, busy: Vec<u32>) -> Subroutine {
        let (pairs, mut placements) = (self.pairs.pairs, self.pairs.placements);
        if let Some(first) = first_formal {
            let alone = (0..self.sizes.iter().sum()).map(|it| (it, it));
            let all = pairs.known.iter().copied().chain(alone);
            placements.extend(all.map(|(a, b)| [[first + a, first + b], [a, b]]));
        }
        Subroutine {
            sizes: self.sizes,
            pairs,
            placements,
            busy,
        }
    }
}

/// Reads `[n]` if it is next. The outer `None` means that n is not known.
fn bracketed_size(cursor: &mut Cursor, names: Names) -> Option<Option<u64>> {
    if !cursor.accept(Token::OpenSquare) {
        return Some(None);
    }
    let size = u64::try_from(whole_number(cursor, names).ok()?).ok()?;
    cursor.accept(Token::CloseSquare).then_some(Some(size))
}
