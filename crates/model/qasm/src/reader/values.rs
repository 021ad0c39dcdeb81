//! Keeps a file's bits, constants and variables in the order of their declarations. A program with no
//! `output` returns them all, and Microsoft's QDK tells them apart by that order alone.
//!
//! A result has its constants and then its registers at the top, and each variable where its fence is.
//! What would be out of order there is declared elsewhere:
//!
//! ```text
//! bit a;              among the constants, since one follows it
//! const int k = 1;    at the top
//! bit b;              with the registers
//! int x;              a fence
//! const int n = 2;    a fence, since it follows classical code
//! bit c;              a fence, since it follows one that declares
//! ```
//!
//! A definition that needs `n` is [written after it](crate::writer). No gate may pass such a constant, so none is
//! called before it is defined.

use rustc_hash::FxHashSet;

use super::Reader;
use crate::alike::{declares_a_value, outer_names};
use crate::era::Era;
use crate::error::Result;
use crate::frame::Frame;
use crate::lexer::Cursor;
use crate::registers::{Operand, VARIABLES};
use crate::statement::Statement;
use crate::version::Version;

/// Where the values so far are declared.
#[derive(Default)]
pub(super) struct Values<'a> {
    /// The names of the constants that are fences.
    pub placed_constants: FxHashSet<&'a str>,
    /// Those of them that a declaration needs, by an earlier reading.
    pub needed_constants: FxHashSet<&'a str>,
    /// Whether a fence declares a value.
    has_a_fence: bool,
    /// The names and the declarations of the bits that stand with the registers.
    plain_bits: Vec<(&'a str, String)>,
}

impl Values<'_> {
    /// Notes a `statement` that is copied as a fence.
    pub fn note(&mut self, statement: &Statement) {
        self.has_a_fence |= declares_a_value(&statement.text);
    }
}

/// Those of the constants with these `names` that a declaration of `frame` needs.
pub(super) fn needed_of<'a>(names: &FxHashSet<&'a str>, frame: &Frame) -> FxHashSet<&'a str> {
    let texts = (frame.texts.declarations.iter()).filter(|_| !names.is_empty());
    let values = texts
        .flat_map(|it| outer_names(it))
        .filter(|it| !it.is_called);
    values
        .filter_map(|it| names.get(it.text).copied())
        .collect()
}

impl<'a> Reader<'a> {
    /// Whether the bits that are declared at `cursor` need a fence.
    pub(super) fn places_bits(&self, cursor: &Cursor) -> bool {
        self.values.has_a_fence && cursor.era >= Era::Third
    }

    /// The same for a constant.
    pub(super) fn places_a_constant(&self, cursor: &Cursor) -> bool {
        self.lowered.fences.has_variables && cursor.era >= Era::Third
    }

    /// Notes the bits `name`, which have just been declared, and need no fence.
    pub(super) fn note_plain_bits(&mut self, name: &'a str, annotations: &str) {
        let text = format!("{annotations}{};", self.declaration_of(name));
        self.values.plain_bits.push((name, text));
    }

    /// Makes a fence of the declaration of the bits `name`, with the assignment at `cursor` if it `has_value`.
    pub(super) fn place_bits(
        &mut self,
        cursor: &mut Cursor<'a>,
        (name, has_value): (&'a str, bool),
        annotations: &str,
    ) -> Result<()> {
        let head = format!("{annotations}{}", self.declaration_of(name));
        let mut statement = if has_value {
            let copy = self.copy(cursor)?;
            self.lowered.fences.runs.begin(None, &copy.called);
            let mut statement = copy.statement;
            statement.prepend(&head[..head.len() - name.len()]);
            statement
        } else {
            Statement {
                text: head + ";",
                ..Statement::default()
            }
        };
        let bits = self.registers.fixed_operand(&mut Cursor::new(name));
        statement
            .operands
            .extend(bits.into_iter().chain([Operand::Wire(VARIABLES)]));
        self.push_fence(cursor, statement)
    }

    /// Declares the bits so far before the value at `cursor`, which goes to the top.
    pub(super) fn hoist_bits(&mut self, cursor: &Cursor) {
        if cursor.era >= Era::Third {
            let (names, texts): (FxHashSet<_>, Vec<_>) = self.values.plain_bits.drain(..).unzip();
            self.annotations
                .retain(|(name, _)| !names.contains(&**name));
            self.declarations.extend(texts);
        }
    }

    fn declaration_of(&self, bits: &str) -> String {
        self.registers.register(bits).declaration(Version::Three)
    }
}
