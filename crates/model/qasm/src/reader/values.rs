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

use rustc_hash::FxHashSet;

use super::Reader;
use crate::alike::declares_a_value;
use crate::era::Era;
use crate::error::Result;
use crate::frame::Frame;
use crate::lexer::Cursor;
use crate::registers::{Operand, VARIABLES};
use crate::statement::Statement;
use crate::verbatim::Copy;
use crate::version::Version;
use crate::words::words;

/// Where the values so far are declared.
#[derive(Default)]
pub(super) struct Values<'a> {
    /// Whether a definition needs a constant that would be a fence. Then all go to the top, and so do the
    /// variables that can.
    pub hoists_constants: bool,
    /// The names of those that are.
    pub placed_constants: FxHashSet<&'a str>,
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

/// Whether the top of a result in this `frame` has one of these `names`.
pub(super) fn is_any_needed_first(names: &FxHashSet<&str>, frame: &Frame) -> bool {
    let mut all = frame.texts.declarations.iter().flat_map(|it| words(it));
    !names.is_empty() && all.any(|word| names.contains(word))
}

impl<'a> Reader<'a> {
    /// Whether the bits that are declared at `cursor` need a fence.
    pub(super) fn places_bits(&self, cursor: &Cursor) -> bool {
        self.values.has_a_fence && cursor.era == Era::Current
    }

    /// The same for a constant.
    pub(super) fn places_a_constant(&self, cursor: &Cursor) -> bool {
        self.lowered.fences.has_variables
            && !self.values.hoists_constants
            && cursor.era == Era::Current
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
            let mut statement = self.copy(cursor)?.statement;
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

    /// Whether the statement of a `copy` declares a variable that goes to the top with the constants.
    pub(super) fn hoists_a_variable(&self, copy: &Copy) -> bool {
        self.values.hoists_constants
            && !(self.values.has_a_fence || copy.needs_its_place)
            && declares_a_value(&copy.statement.text)
            && matches!(copy.statement.operands[..], [Operand::Wire(VARIABLES)])
            && copy
                .declared
                .is_some_and(|it| !self.namespace.has_been_local(it))
    }

    /// Declares the bits so far before the value at `cursor`, which goes to the top.
    pub(super) fn hoist_bits(&mut self, cursor: &Cursor) {
        if cursor.era == Era::Current {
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
