//! Reads a file again, until it has been read on the right assumptions.

use regraft_circuit::limits::MAX_GATES;
use regraft_circuit::{FileBytes, Releaser};
use rustc_hash::FxHashSet;

use super::meter::CallMeter;
use super::reading::{Purpose, Reading};
use super::values::needed_of;
use super::{Aliasing, Reader};
use crate::basis::Basis;
use crate::body::KEEPING_MARK;
use crate::era::Era;
use crate::error::{QasmError, Result};
use crate::integers::Integers;
use crate::kept_gates::KeptGates;
use crate::lexer::{Cursor, Token, refuse_ambiguous_comments};
use crate::limits::max_long_angle_bytes;
use crate::registers::Registers;
use crate::shallow;
use crate::template::LowerError;
use crate::verbatim::bodies::Opening;
use crate::verbatim::seals::Seals;
use crate::version::Version;

pub(crate) fn read(
    source: &[u8],
    gate_set: &Basis,
    purpose: Purpose,
    room: usize,
) -> Result<Reading> {
    read_packing(source, gate_set, purpose, (room, None))
}

pub(crate) fn read_packing(
    source: &[u8],
    gate_set: &Basis,
    purpose: Purpose,
    (room, most_listed): (usize, Option<usize>),
) -> Result<Reading> {
    let room = if room < MAX_GATES { room } else { usize::MAX };
    let tracks_phase = matches!(purpose, Purpose::Phase(_));
    let most_long_angle_bytes = match purpose {
        Purpose::Input => max_long_angle_bytes(source.len()),
        _ => usize::MAX,
    };
    let text = FileBytes::text(source)
        .map_err(|valid| QasmError::after(&source[..valid], "the file is not UTF-8 text"))?;
    refuse_ambiguous_comments(text)?;
    let text = text.trim_start_matches('\u{feff}');
    let mut cursor = Cursor::new(text);
    if let Purpose::Phase(era) | Purpose::Outline(era) = purpose {
        cursor.era = era;
    }
    let is_of_0_4_0 = text[..cursor.start()].contains(shallow::MARK);
    if is_of_0_4_0 {
        cursor.era = cursor.era.min(Era::Fourth);
    }
    let (stated, minor_version) = header(&mut cursor)?;
    let is_marked = text[..cursor.start()].contains(KEEPING_MARK);
    let kept_gates = KeptGates::marked_in(source)?;
    let read_as = |version| {
        let widest = match (version, cursor.era) {
            (Version::Three, Era::Fourth | Era::Current) => Opening::All,
            _ => Opening::None,
        };
        let mut opening = if is_marked { Opening::None } else { widest };
        let mut registers = Registers::default();
        let mut aliasing = Aliasing::WithRenamed;
        let (mut may_be_brakets, mut nameless) = (true, Vec::new());
        let (mut needed_constants, mut sealed) = (FxHashSet::default(), FxHashSet::default());
        loop {
            let mut cursor = cursor.clone();
            cursor.version = version;
            let mut reader =
                Reader::new(source, version, gate_set, tracks_phase, (room, most_listed));
            (reader.registers, reader.aliasing) = (registers, aliasing);
            reader.opened.opening = opening;
            reader.opened.seals = Seals::new(cursor.era < Era::Current, sealed.clone());
            reader.opened.is_refused = opening == Opening::None && (is_marked || opening < widest);
            reader.integers = Integers::new(may_be_brakets);
            reader.nameless.clone_from(&nameless);
            reader.values.needed_constants.clone_from(&needed_constants);
            reader.limit_long_angles(most_long_angle_bytes);
            reader.keep_gates(kept_gates);
            reader.keeps_calls = purpose == Purpose::AsWritten;
            reader.lowered.meter = (purpose == Purpose::Extent).then(CallMeter::default);
            let marks = purpose == Purpose::Natives;
            for recent in &mut reader.recent {
                recent.template.marks_natives = marks;
                recent.template.opens_huge_calls = is_of_0_4_0;
            }
            reader.read_all(text, &mut cursor)?;
            // A result declares its registers first, and must be read just as its input is.
            let has_missed_a_register =
                reader.registers.has_outgrown_everything() || reader.has_hidden_register;
            if reader.has_wrongly_copied_for_braket() {
                (registers, may_be_brakets) = (Registers::default(), false);
            } else if let Some(more) = reader.opened.seals.if_broken() {
                (registers, sealed) = (Registers::default(), more);
            } else if let Some(narrower) = reader.narrower_opening() {
                (registers, opening) = (Registers::default(), narrower);
            } else if reader.registers.is_complete || !has_missed_a_register {
                let stricter = reader.stricter_aliasing();
                let placed = std::mem::take(&mut reader.values.placed_constants);
                match (reader.finish(&cursor, minor_version), stricter) {
                    // Such a gate cannot stand for a standard one under a modifier, but it can be kept.
                    (Err(_), Some(stricter)) => {
                        (registers, aliasing) = (Registers::default(), stricter)
                    }
                    (Ok(it), _) if nameless.is_empty() && !it.nameless.is_empty() => {
                        (registers, nameless) = (Registers::default(), it.nameless)
                    }
                    (Ok(it), _)
                        if let needed = needed_of(&placed, &it.program.frame)
                            && !needed.is_subset(&needed_constants) =>
                    {
                        registers = Registers::default();
                        needed_constants.extend(needed);
                    }
                    (reading, _) => return reading,
                }
            } else {
                registers = reader.registers.for_another_reading();
            }
        }
    };
    let [likely, other] = match stated {
        Some(version) => return read_as(version),
        None if cursor.era >= Era::Third && includes_stdgates(text) => {
            [Version::Three, Version::Two]
        }
        None => [Version::Two, Version::Three],
    };
    read_as(likely).or_else(|first| {
        // A reading that lacked room has not shown whether the file is of its version.
        if lacks_room(&first) {
            return Err(first);
        }
        read_as(other).map_err(
            |second| match lacks_room(&second) || second.line > first.line {
                true => second,
                false => first,
            },
        )
    })
}

fn includes_stdgates(text: &str) -> bool {
    const NAME: &str = "stdgates.inc";
    let (mut cursor, mut releaser) = (Cursor::new(text), Releaser::new(text.as_bytes()));
    // Most files lack the name, and a search for it is far quicker than their tokens.
    let mut starts = (0..text.len()).step_by(FileBytes::WINDOW_BYTES);
    let has_the_name = starts.any(|start| {
        let end = text.ceil_char_boundary(start + FileBytes::WINDOW_BYTES + NAME.len());
        let window = &text[text.floor_char_boundary(start)..end];
        let is_there = window.contains(NAME);
        FileBytes::release(window.as_bytes());
        is_there
    });
    let mut tokens = std::iter::from_fn(|| {
        releaser.reach(cursor.taken());
        (cursor.peek() != Token::End).then(|| cursor.take())
    });
    has_the_name && tokens.any(|it| it.trim_matches(['"', '\'']) == NAME)
}

pub(crate) fn lacks_room(error: &QasmError) -> bool {
    error.cause == LowerError::NoRoom.to_string()
}

/// Reads the version, if the file has one, and the digit after its point.
fn header(cursor: &mut Cursor) -> Result<(Option<Version>, u8)> {
    if cursor.peek() == Token::End {
        return Err(cursor.unexpected("`OPENQASM 2.0;`"));
    }
    if !cursor.accept_word("OPENQASM") {
        return Ok((None, 0));
    }
    let version = match cursor.text() {
        "2" | "2.0" => Version::Two,
        "3" | "3.0" | "3.1" => Version::Three,
        _ => return Err(cursor.unexpected("the version 2.0 or 3.0")),
    };
    let minor = u8::from(cursor.take() == "3.1");
    cursor.end_statement()?;
    Ok((Some(version), minor))
}
