//! Reads a file again, until it has been read on the right assumptions.

use regraft_circuit::FileBytes;
use regraft_circuit::limits::MAX_GATES;

use super::meter::CallMeter;
use super::reading::{Purpose, Reading};
use super::{Aliasing, Reader};
use crate::basis::Basis;
use crate::error::{QasmError, Result};
use crate::integers::Integers;
use crate::lexer::{Cursor, Token, refuse_ambiguous_comments};
use crate::limits::max_long_angle_bytes;
use crate::registers::Registers;
use crate::template::LowerError;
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
    let tracks_phase = purpose == Purpose::Phase;
    let most_long_angle_bytes = match purpose {
        Purpose::Input => max_long_angle_bytes(source.len()),
        _ => usize::MAX,
    };
    let text = FileBytes::text(source)
        .map_err(|valid| QasmError::after(&source[..valid], "the file is not UTF-8 text"))?;
    refuse_ambiguous_comments(text)?;
    let text = text.trim_start_matches('\u{feff}');
    let mut cursor = Cursor::new(text);
    let (stated, minor_version) = header(&mut cursor)?;
    let read_as = |version| {
        let mut registers = Registers::default();
        let mut aliasing = Aliasing::WithRenamed;
        let mut may_be_brakets = true;
        loop {
            let mut cursor = cursor.clone();
            cursor.version = version;
            let mut reader =
                Reader::new(source, version, gate_set, tracks_phase, (room, most_listed));
            (reader.registers, reader.aliasing) = (registers, aliasing);
            reader.integers = Integers::new(may_be_brakets);
            reader.limit_long_angles(most_long_angle_bytes);
            reader.keeps_calls = purpose == Purpose::AsWritten;
            reader.lowered.meter = (purpose == Purpose::Extent).then(CallMeter::default);
            reader.read_all(text, &mut cursor)?;
            // A result declares its registers first, and must be read just as its input is.
            let has_missed_a_register =
                reader.registers.has_outgrown_everything() || reader.has_hidden_register;
            if reader.has_wrongly_copied_for_braket() {
                (registers, may_be_brakets) = (Registers::default(), false);
            } else if reader.registers.is_complete || !has_missed_a_register {
                let stricter = reader.stricter_aliasing();
                match (reader.finish(&cursor, minor_version), stricter) {
                    // Such a gate cannot stand for a standard one under a modifier, but it can be kept.
                    (Err(_), Some(stricter)) => {
                        (registers, aliasing) = (Registers::default(), stricter)
                    }
                    (reading, _) => return reading,
                }
            } else {
                registers = reader.registers.for_another_reading();
            }
        }
    };
    match stated {
        Some(version) => read_as(version),
        None => read_as(Version::Two).or_else(|two| {
            // A reading that lacked room has not shown whether the file is of its version.
            if lacks_room(&two) {
                return Err(two);
            }
            read_as(Version::Three).map_err(|three| {
                match lacks_room(&three) || three.line > two.line {
                    true => three,
                    false => two,
                }
            })
        }),
    }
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
