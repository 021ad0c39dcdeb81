//! Confirms that the kept statements of a moved file are the old ones, on the sites of their qubits.
//!
//! It knows nothing of how they were moved. `relocate` parses a statement from its start. Here operands
//! are peeled off the end of each operation, in the old file and in the new one as it was read back.
//! All the other text must be the same, and the reader must have fenced just those operands.
//!
//! ```text
//! if (c) { cx a[1],b; delay[2s] s; }      "if (c) { cx" [1] [2]    "; delay[2s]" [3, 4]    "; }"
//! ```

use regraft_circuit::Gate;

use crate::frame::{Frame, Program};
use crate::keywords::{begins_a_declaration, is_built_in};
use crate::ladders::Ladders;
use crate::lexer::{Cursor, Token};
use crate::registers::{CLASSICAL, Holds, Registers};
use crate::version::Version;
use crate::words::{beginning, words};

/// A statement, which begins so, is not in a moved file as it should be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` has not followed its qubits")]
pub struct Misplaced(String);

/// The operands of one operation, and all the text since those of the one before.
#[derive(Default)]
struct Piece {
    text: String,
    operands: Vec<Vec<u32>>,
    is_pause: bool,
}

/// A statement, taken apart.
struct Pieces {
    list: Vec<Piece>,
    /// Whether the reader may fence a register for a variable, a constant or a unit of its name.
    may_have_namesakes: bool,
}

/// `text` up to its last name, and that name. Only subscripts may follow it.
fn last_name(text: &str) -> (&str, &str) {
    let mut depth = 0;
    let named = text.trim_end_matches(|symbol| {
        depth += i32::from(symbol == ']');
        let is_skipped = depth > 0 || symbol == ' ';
        depth -= i32::from(symbol == '[');
        is_skipped
    });
    let is_in_a_name = |it: char| it.is_ascii_alphanumeric() || !it.is_ascii() || it == '_';
    let before = named.trim_end_matches(is_in_a_name);
    named.split_at(before.strip_suffix('$').unwrap_or(before).len())
}

/// Takes the statements of one file apart.
struct Peeler<'a> {
    version: Version,
    registers: Registers<'a>,
}

impl Peeler<'_> {
    fn statements_of(frame: &Frame) -> Vec<Pieces> {
        let (version, registers) = (frame.version, Registers::of(&frame.registers));
        let mut peeler = Peeler { version, registers };
        Vec::from_iter((frame.texts.statements.iter()).map(|it| peeler.statement(it)))
    }

    fn statement(&mut self, statement: &str) -> Pieces {
        let (mut list, mut text) = (Vec::new(), String::new());
        for line in statement.split_inclusive('\n') {
            if line.starts_with('@') {
                text += line;
                continue;
            }
            for part in (line.split_inclusive(';')).flat_map(|it| it.split_inclusive("->")) {
                let operation = part.strip_suffix(';').or(part.strip_suffix("->"));
                match operation.and_then(|it| Some((self.operation(it)?, &part[it.len()..]))) {
                    Some((mut piece, end)) => {
                        piece.text.insert_str(0, &text);
                        list.push(piece);
                        text = end.to_owned();
                    }
                    None => text += part,
                }
            }
        }
        list.push(Piece {
            text,
            ..Piece::default()
        });
        let is_register = |word| self.registers.holds(word) == Some(Holds::Qubits);
        let may_have_namesakes = (list.iter().flat_map(|it| words(&it.text)))
            .any(|it| self.declares(it) || is_register(it) && is_built_in(it));
        Pieces {
            list,
            may_have_namesakes,
        }
    }

    /// `None` for classical code, which ends in a value or in the name that it declares.
    fn operation(&mut self, text: &str) -> Option<Piece> {
        let (mut head, mut operands) = (text.trim_end_matches([' ', ',']), Vec::new());
        while let (before, _) = last_name(head)
            && let Some(wires) = self.wires(&head[before.len()..])
        {
            operands.push(wires);
            head = before.trim_end();
            match head.strip_suffix(',') {
                Some(others) => head = others,
                None => break,
            }
        }
        operands.reverse();
        let (_, verb) = last_name(head);
        let is_verb = verb.starts_with(|it: char| !it.is_ascii_digit()) && !self.declares(verb);
        // A duration may have statements in it, which cut its delay in two.
        let ends_a_duration = verb.is_empty() && head.ends_with(']');
        let is_pause = matches!(verb, "barrier" | "delay" | "nop") || ends_a_duration;
        let takes_operands = is_verb || head.is_empty() || head.ends_with(')');
        (is_pause || takes_operands && !operands.is_empty()).then(|| Piece {
            text: head.to_owned(),
            operands: match is_pause {
                true => vec![operands.concat()],
                false => operands,
            },
            is_pause,
        })
    }

    fn declares(&self, word: &str) -> bool {
        self.version == Version::Three && begins_a_declaration(word)
    }

    fn wires(&mut self, operand: &str) -> Option<Vec<u32>> {
        let mut cursor = Cursor::new(operand);
        cursor.version = self.version;
        let operand = self.registers.fixed_operand(&mut cursor)?;
        (cursor.peek() == Token::End).then(|| operand.wires().collect())
    }
}

impl Pieces {
    fn wires(&self) -> impl Iterator<Item = u32> {
        (self.list.iter().flat_map(|it| &it.operands).flatten()).copied()
    }

    /// Whether the reader agrees, which has made a `fence` for it in a file of so many `qubits`.
    fn agree_with(&self, mut fence: Vec<u32>, qubits: u32) -> bool {
        let mut named = Vec::from_iter(self.wires().filter(|&it| it < CLASSICAL));
        fence.retain(|&it| it < qubits);
        named.sort_unstable();
        named.dedup();
        let may_be_wider = self.may_have_namesakes || fence.len() == qubits as usize;
        named == fence || may_be_wider && named.iter().all(|it| fence.binary_search(it).is_ok())
    }
}

/// What the kept statements of a file must become.
pub struct Audit<'a> {
    old: &'a Frame,
    statements: Vec<Pieces>,
    ladders: Ladders,
    qubits: u32,
    /// The qubits of the moved file. Its barriers and delays lose those on any further sites.
    width: u32,
    /// The statements so far, by number.
    order: Vec<usize>,
    /// Where the wires that those name were then, one after another.
    sites: Vec<u32>,
}

impl<'a> Audit<'a> {
    /// For a file with this frame, which is to have `width` qubits.
    pub fn new(old: &'a Frame, width: u32) -> Self {
        Self {
            old,
            statements: Peeler::statements_of(old),
            ladders: Ladders::default(),
            qubits: old.qubits(),
            width,
            order: Vec::new(),
            sites: Vec::new(),
        }
    }

    fn keeps(&self, wire: u32) -> bool {
        !(self.width..CLASSICAL).contains(&wire)
    }

    fn misplaced(&self, number: usize) -> Misplaced {
        Misplaced(beginning(&self.old.texts.statements[number]))
    }

    /// Notes the old circuit's next `gate`, which runs while each qubit is on `site_of`.
    pub fn note(&mut self, gate: &Gate, site_of: &[u32]) -> Result<(), Misplaced> {
        let Some((number, fence)) = self.ladders.step(gate) else {
            return Ok(());
        };
        let pieces = &self.statements[number];
        if !pieces.agree_with(fence, self.qubits) {
            return Err(self.misplaced(number));
        }
        let site = |wire: u32| site_of.get(wire as usize).copied().unwrap_or(wire);
        if matches!(
            words(&pieces.list[0].text).next(),
            Some("barrier" | "delay")
        ) && !pieces.wires().map(site).any(|it| it < self.width)
            && pieces.wires().any(|it| it < CLASSICAL)
        {
            return Ok(());
        }
        self.sites.extend(pieces.wires().map(site));
        self.order.push(number);
        Ok(())
    }

    /// Checks that the `moved` file has just the noted statements, in their order.
    pub fn confirm(&self, moved: &Program) -> Result<(), Misplaced> {
        let (statements, qubits) = (Peeler::statements_of(&moved.frame), moved.frame.qubits());
        let (mut ladders, mut sites) = (Ladders::default(), &self.sites[..]);
        let mut found = moved.circuit.gates.iter().filter_map(|it| ladders.step(it));
        let mut has_followed = |(old, new): (&Piece, &Piece)| {
            let mut is_on_its_sites = |(wires, named): (&Vec<u32>, &Vec<u32>)| {
                // The reader words a bare pause like one that lists every qubit, if a file has both.
                let is_bare = old.is_pause && wires.is_empty();
                let all = sites.split_off(..wires.len()).unwrap_or_default();
                let expected = all.iter().filter(|&&it| !old.is_pause || self.keeps(it));
                expected.eq(named) && named.is_empty() == wires.is_empty()
                    || is_bare && named.iter().copied().eq(0..qubits)
            };
            // Likewise it gives a condition braces, if the file has the same one with them.
            let unbraced = |it: &Piece| it.text.replace(['{', '}', ' '], "");
            (old.text == new.text || unbraced(old) == unbraced(new))
                && old.operands.len() == new.operands.len()
                && (old.operands.iter().zip(&new.operands)).all(&mut is_on_its_sites)
        };
        for &number in &self.order {
            let is_in_place = found.next().is_some_and(|(new, fence)| {
                let (old, new) = (&self.statements[number], &statements[new]);
                old.list.len() == new.list.len()
                    && old.list.iter().zip(&new.list).all(&mut has_followed)
                    && new.agree_with(fence, qubits)
            });
            (is_in_place.then_some(())).ok_or_else(|| self.misplaced(number))?;
        }
        let extra = found.next().map(|it| &moved.frame.texts.statements[it.0]);
        extra.map_or(Ok(()), |text| Err(Misplaced(beginning(text))))
    }
}
