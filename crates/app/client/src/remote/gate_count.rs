//! Guesses how many gates a text lowers to, as it streams past. Control places its owner by that.
//!
//! It looks only at the first word of each statement, so it is ten times as fast as reading, and takes
//! any bytes. A file's size alone misses by orders of magnitude where gates are defined or broadcast.

use std::pin::pin;

use futures_util::{Stream, TryStreamExt};
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_runtime::collections::HashMap;

const MAX_WORD_BYTES: usize = 256;
const MAX_NAMES: usize = 1 << 18;

/// About what a standard gate lowers to.
fn standard_gates(name: &[u8]) -> u64 {
    match name {
        b"cx" | b"CX" | b"cnot" | b"h" | b"x" | b"rz" | b"t" | b"tdg" | b"s" | b"sdg" | b"z"
        | b"p" | b"u1" | b"measure" | b"reset" => 1,
        // For each qubit.
        b"barrier" => 2,
        b"y" | b"sx" | b"sxdg" | b"rx" | b"u2" | b"cz" | b"cy" | b"swap" | b"rzz" => 3,
        b"ccx" | b"ccz" | b"ccnot" | b"cswap" | b"rccx" | b"rc3x" | b"cu" | b"cu3" | b"ryy" => 15,
        b"c3x" | b"c3sqrtx" => 50,
        b"c4x" => 140,
        _ => 5,
    }
}

/// See the module.
#[derive(Default)]
pub(crate) struct GateCount {
    gates: u64,
    /// What each defined gate lowers to, and how many qubits each register has.
    defined: HashMap<Vec<u8>, u64>,
    registers: HashMap<Vec<u8>, u64>,
    /// The gate that is being defined, and its count so far.
    defining: Option<(Vec<u8>, u64)>,
    /// The start of the current statement.
    statement: Vec<u8>,
    /// How many commas all of it has, if it is a barrier.
    commas: u64,
    is_in_comment: bool,
}

fn words(statement: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
    let is_gap = |&byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric() && byte != b'_';
    statement.split(is_gap).filter(|word| !word.is_empty())
}

impl GateCount {
    /// The guess for a whole `text`.
    pub fn of(text: &[u8]) -> u64 {
        let mut count = Self::default();
        count.scan(text);
        count.gates
    }

    /// The `guess` from a text's length, unless that is too much to hold whole. Then its `parts` are counted, until
    /// they are too much as well.
    pub async fn of_long(
        guess: u64,
        parts: impl Stream<Item = anyhow::Result<Vec<u8>>>,
    ) -> anyhow::Result<u64> {
        let (mut count, mut parts) = (Self::default(), pin!(parts));
        while guess > MAX_WHOLE_GATES as u64 && count.gates <= MAX_WHOLE_GATES as u64 {
            match parts.try_next().await? {
                Some(part) => count.scan(&part),
                None => return Ok(count.gates),
            }
            tokio::task::yield_now().await;
        }
        Ok(guess)
    }

    /// The count so far.
    pub fn gates(&self) -> u64 {
        self.gates
    }

    /// Takes the next part of the text.
    pub fn scan(&mut self, mut text: &[u8]) {
        while !text.is_empty() {
            let end = match self.is_in_comment {
                true => text.iter().position(|&it| it == b'\n'),
                false => (text.iter()).position(|it| matches!(it, b';' | b'{' | b'}' | b'/')),
            };
            let (before, rest) = text.split_at(end.unwrap_or(text.len()));
            if !self.is_in_comment {
                let before = match self.statement.is_empty() {
                    true => before.trim_ascii_start(),
                    false => before,
                };
                let room = MAX_WORD_BYTES.saturating_sub(self.statement.len());
                (self.statement).extend_from_slice(&before[..before.len().min(room)]);
                if self.statement.starts_with(b"barrier") {
                    self.commas += before.iter().filter(|&&it| it == b',').count() as u64;
                }
            }
            let Some((&mark, rest)) = rest.split_first() else {
                return;
            };
            self.take_mark(mark);
            text = rest;
        }
    }

    fn take_mark(&mut self, mark: u8) {
        match mark {
            b'\n' => self.is_in_comment = false,
            b'/' if self.statement.pop_if(|it| *it == b'/').is_some() => self.is_in_comment = true,
            b'/' => self.statement.push(b'/'),
            _ => {
                self.end_statement(mark);
                self.statement.clear();
                self.commas = 0;
            }
        }
    }

    fn end_statement(&mut self, mark: u8) {
        let has_room = self.defined.len() + self.registers.len() < MAX_NAMES;
        let mut words = words(&self.statement);
        match (mark, words.next()) {
            (b'}', _) => (self.defined).extend(self.defining.take().filter(|_| has_room)),
            (b'{', Some(b"gate")) => self.defining = words.next().map(|name| (name.into(), 0)),
            (b';', Some(b"qreg" | b"qubit")) if has_room => {
                let number = |word| str::from_utf8(word).ok()?.parse::<u64>().ok();
                let name = words.clone().find(|it| number(it).is_none());
                (self.registers).extend(name.map(Vec::from).zip(words.find_map(number)));
            }
            (b';', Some(name)) => {
                let each = self.defined.get(name).copied();
                let each = each.unwrap_or_else(|| standard_gates(name));
                let (sum, times) = match &mut self.defining {
                    Some((_, sum)) => (sum, None),
                    None if self.statement.ends_with(b"]") => (&mut self.gates, None),
                    None => (
                        &mut self.gates,
                        words.next_back().and_then(|it| self.registers.get(it)),
                    ),
                };
                let times = times.unwrap_or(&1).saturating_add(self.commas);
                *sum = sum.saturating_add(each.saturating_mul(times));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use regraft_qasm::{Basis, read_qasm};

    use super::*;

    fn guess(text: &str, piece: usize) -> u64 {
        let mut count = GateCount::default();
        text.as_bytes().chunks(piece).for_each(|it| count.scan(it));
        assert!(count.statement.len() <= MAX_WORD_BYTES + 1);
        count.gates()
    }

    #[test]
    fn the_guess_is_within_a_third_however_the_gates_are_written() {
        let nested =
            (1..9).map(|it| format!("gate g{it} a,b,c {{ g{0} a,b,c; g{0} c,b,a; }}\n", it - 1));
        for body in [
            "cx q[0],q[1];\nrz(pi/4) q[1]; // ccx; {\n".repeat(500),
            "ccx q[0],q[1],q[2]; u3(1,2,3) q[0]; cz q[0],q[1]; sx q[3];".repeat(100),
            "h q;".repeat(30),
            "barrier q;".repeat(30),
            format!(
                "barrier {}q[0];",
                String::from_iter((1..100).map(|it| format!("q[{it}],")))
            ),
            format!(
                "gate g0 a,b,c {{ ccx a,b,c; }}\n{}g8 q[0],q[1],q[2];",
                String::from_iter(nested)
            ),
        ] {
            let text = format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[100];\n{body}");
            let program = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
            let ratio = guess(&text, usize::MAX) as f64 / program.circuit.gates.len() as f64;
            assert!((0.75..1.34).contains(&ratio), "{ratio}: {}", &body[..40]);
        }
    }

    #[test]
    fn any_text_gets_the_same_guess_however_it_is_cut() {
        let parts = [
            "gate",
            "qreg",
            " ",
            "g",
            "q",
            "[",
            "]",
            "99999999999",
            ";",
            "{",
            "}",
            "/",
            "\n",
            "é",
        ];
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..2_000 {
            let text = String::from_iter((0..60).map(|_| *parts.choose(&mut random).unwrap()));
            assert_eq!(guess(&text, 1), guess(&text, usize::MAX), "{text}");
        }
    }
}
