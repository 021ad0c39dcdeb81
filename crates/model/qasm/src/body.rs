//! Bodies: the blocks whose gates are gates of the circuit.
//!
//! The text before, between and after the bodies of a statement becomes its *edges*. Each is a fence on
//! all the wires of the statement, so no gate enters or leaves a body. What else a body holds is a
//! fence on its own wires.
//!
//! ```text
//! the file                        gates and fences              a result
//! for int i in [0:9] {            edge on q[0], q[1], q[2]      for int i in [0:9] {
//!   cx q[0],q[1];                 cx 0 1                        // regraft_body 0-2
//!   rz(i) q[2];                   fence on q[2]                 rz(i) q[2];
//!   cx q[0],q[1];                 cx 0 1                        }
//! }                               edge on q[0], q[1], q[2]
//! ```
//!
//! A result must read back with the same edges, whichever gates have gone. So it marks each body, and
//! lists its qubits there. That comment only ever widens a fence, so a false one cannot make two
//! programs seem equal.

use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::definition::{Body, Definition, OWN_SUFFIX, Origin, Wording};
use crate::era::Era;
use crate::expression::{Meaning, Names};
use crate::keywords::is_built_in;
use crate::lexer::{Cursor, Token};
use crate::makeup::is_native_entangler;
use crate::registers::Registers;
use crate::runs::two_qubit_gates;
use crate::scope::Scope;
use crate::words::{comma_list, is_among};

/// The comment that begins a body.
const MARK: &str = "// regraft_body";
/// Before a file's first statement, this comment keeps all its blocks as they are written.
pub(crate) const KEEPING_MARK: &str = "// regraft_keep_blocks";
/// In a frame, this begins each statement inside a body, so that none is taken for one at the top.
pub(crate) const INDENT: &str = " ";
/// The words that begin a modifier.
pub(crate) const MODIFIERS: &str = "ctrl negctrl inv pow";

/// The file `text`, changed so that it is read with no bodies, and so is its result.
pub fn with_blocks_kept(text: &[u8]) -> Vec<u8> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    // A file that mixes line ends may be refused.
    let has_line_feeds = text.contains(&b'\n');
    let end = if has_line_feeds { b"\n" } else { b"\r" };
    [KEEPING_MARK.as_bytes(), end, text].concat()
}

/// Whether a body follows the kept `statement`.
pub(crate) fn begins_a_body(statement: &str) -> bool {
    // No other comment is kept.
    (statement.rsplit_once('\n')).is_some_and(|(_, last)| last.starts_with(MARK))
}

/// Whether the kept `statement` follows a body.
pub(crate) fn ends_a_body(statement: &str) -> bool {
    statement.trim_start().starts_with('}')
}

/// What ends an edge before a body on these rising `qubits`.
pub(crate) fn mark(qubits: &[u32]) -> String {
    let runs = qubits.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("\n{MARK} {}", comma_list(runs)).trim_end().into()
}

/// The qubits that are listed just before `cursor`, if a mark is there.
pub(crate) fn marked_qubits<'a>(
    cursor: &Cursor<'a>,
) -> Option<impl Iterator<Item = RangeInclusive<u32>> + use<'a>> {
    let (_, rest) = cursor.gap().split_once(MARK)?;
    let list = rest.split(['\r', '\n']).next().unwrap_or_default();
    Some(list.split(',').map(str::trim).filter_map(|run| {
        let (first, last) = run.split_once('-').unwrap_or((run, run));
        Some(first.parse().ok()?..=last.parse().ok()?)
    }))
}

/// What a look ahead needs to know of the file so far.
pub(crate) struct Survey<'r, 'a> {
    pub scope: &'r Scope<'a>,
    pub registers: &'r Registers<'a>,
    pub names: Names<'r>,
}

impl Survey<'_, '_> {
    /// Whether the block at `cursor`, or one in it, is marked or has two gates on several qubits.
    ///
    /// Lowering any other could only make it longer. The answer need not be exact, but a block that gets
    /// a no must get it in a result too, so it depends on no library.
    pub fn finds_a_body(&self, mut cursor: Cursor) -> bool {
        let mut counts = Vec::new();
        loop {
            match (cursor.peek(), cursor.text()) {
                (Token::End | Token::Unknown, _) => return false,
                (Token::OpenCurly, _) => {
                    cursor.take();
                    if marked_qubits(&cursor).is_some() {
                        return true;
                    }
                    counts.push(0);
                }
                (Token::CloseCurly, _) => {
                    cursor.take();
                    counts.pop();
                }
                (_, "@" | "#" | "pragma") => drop(cursor.take_line()),
                _ => match (self.statement(&mut cursor), counts.last_mut()) {
                    (more, Some(count)) if *count + more < 2 => *count += more,
                    (_, count) => return count.is_some(),
                },
            }
            if counts.is_empty() {
                return false;
            }
        }
    }

    /// Takes a statement, as far as any brace. Returns how many gates on several qubits it is, up to 2.
    fn statement(&self, cursor: &mut Cursor) -> u64 {
        let (mut gate, mut is_controlled) = (None, false);
        let (mut is_at_a_gate, mut is_fixed) = (true, true);
        while !matches!(
            cursor.peek(),
            Token::OpenCurly | Token::CloseCurly | Token::End | Token::Unknown
        ) {
            let (token, word) = (cursor.peek(), cursor.take());
            match token {
                Token::Semicolon => break,
                Token::Name if is_at_a_gate && self.scope.get(word).is_some() => {
                    gate = self.scope.get(word);
                }
                Token::Name if is_at_a_gate => {
                    is_fixed &= is_among(MODIFIERS, word);
                    is_controlled |= word.ends_with("ctrl");
                }
                Token::Name => is_fixed &= self.is_fixed(word),
                _ => {}
            }
            is_at_a_gate = token == Token::At;
        }
        let weight = |gate: &Arc<Definition>| match gate.worded(Wording::Own) {
            // Its result knows it only by that name, and so not as the standard gate that it may be.
            own if cursor.era == Era::Current
                && own
                    .name
                    .strip_suffix(OWN_SUFFIX)
                    .is_some_and(is_native_entangler) =>
            {
                own.makeup.cx.min(2)
            }
            _ => weight(gate),
        };
        (gate.filter(|_| is_fixed)).map_or(0, |it| weight(it).max(is_controlled.into()))
    }

    fn is_fixed(&self, name: &str) -> bool {
        self.registers.holds(name).is_some()
            || match (self.names)(name) {
                Meaning::Number(_) => true,
                Meaning::Undeclared => is_built_in(name),
                _ => false,
            }
    }
}

fn weight(gate: &Arc<Definition>) -> u64 {
    match (&gate.body, gate.origin) {
        (Body::Barrier, _) => 0,
        (Body::Calls(_), Origin::File) => two_qubit_gates(gate).min(2),
        _ => u64::from(gate.qubits > 1),
    }
}
