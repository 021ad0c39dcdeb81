//! Reads a long run of gate calls on all cores.
//!
//! A call changes nothing that later statements depend on. So each piece of the text gets a reader of
//! its own, which reads the file's beginning and then jumps to the piece. A piece counts only if it
//! has nothing but calls, and begins where the one before it ended. All else, every error included,
//! is left to the reader that goes from the first statement to the last.

use rayon::prelude::*;
use regraft_circuit::Releaser;

use super::Reader;
use super::lowered::Lowered;
use super::used::UsedQubits;
use crate::dialect::Dialect;
use crate::error::Result;
use crate::lexer::{Cursor, Token};
use crate::scope::Scope;

/// So many calls in a row show that the declarations are over.
const RUN_CALLS: u64 = 256;
const PIECE_BYTES: usize = if cfg!(test) { 1 << 13 } else { 1 << 20 };
/// The longest beginning that each piece's reader reads again.
const MOST_BEGINNING_BYTES: usize = if cfg!(test) { 1 << 13 } else { 1 << 16 };
/// A piece that expands further is left out, so that many together cannot take all memory.
const MOST_GATES: usize = 2 * PIECE_BYTES;
const MOST_CALLS_IN_GATE: u64 = 10_000;
const MOST_LONG_ANGLE_BYTES: usize = 4 * PIECE_BYTES;
/// The most pieces in memory at once.
const MOST_PIECES: usize = 32;

/// What a piece has lowered to.
struct Piece<'a> {
    /// The offsets of its first token, and of the first after it.
    span: (usize, usize),
    lowered: Lowered,
    calls_expanded: u64,
    used: UsedQubits,
    scope: Scope<'a>,
}

impl<'a> Reader<'a> {
    /// Reads the statements from `cursor` to the end of `text`.
    pub(super) fn read_all(&mut self, text: &'a str, cursor: &mut Cursor<'a>) -> Result<()> {
        let (first, mut releaser) = (cursor.clone(), Releaser::new(text.as_bytes()));
        while cursor.peek() != Token::End
            && cursor.start() < MOST_BEGINNING_BYTES
            && self.calls_in_a_row < RUN_CALLS
        {
            self.statement(cursor)?;
            self.make_room(cursor)?;
        }
        if self.calls_in_a_row >= RUN_CALLS
            && text.len() >= 4 * PIECE_BYTES
            && rayon::current_num_threads() > 1
            && self.dialect != Dialect::Braket
            && self.lowered.meter.is_none()
            && !self.keeps_calls
            && !self.recent[0].template.marks_natives
        {
            self.read_pieces(text, &first, cursor);
        }
        while cursor.peek() != Token::End {
            self.statement(cursor)?;
            self.make_room(cursor)?;
            releaser.reach(cursor.taken());
        }
        Ok(())
    }

    /// Moves `cursor` past as many pieces as count. The file's `first` statement has led to it.
    fn read_pieces(&mut self, text: &'a str, first: &Cursor<'a>, cursor: &mut Cursor<'a>) {
        let beginning_end = cursor.start();
        let line_after = |&offset: &usize| {
            let rest = text.as_bytes().get(offset + PIECE_BYTES..)?;
            let line = rest
                .windows(2)
                .take(MOST_PIECES * PIECE_BYTES)
                .position(|it| matches!(it, b";\n" | b";\r"))?;
            Some(offset + PIECE_BYTES + line + 2)
        };
        let (mut start, mut releaser) = (beginning_end, Releaser::new(text.as_bytes()));
        let mut all = std::iter::from_fn(|| {
            line_after(&start).map(|end| [std::mem::replace(&mut start, end), end])
        })
        .fuse();
        // A few at a time, since each takes fresh memory, and one that fails voids those after it.
        let count = MOST_PIECES.min(2 * rayon::current_num_threads());
        while let spans @ [_, ..] = &Vec::from_iter(all.by_ref().take(count))[..] {
            let read = |&span| self.read_piece(text, (first, beginning_end), span);
            for piece in spans.par_iter().map(read).collect::<Vec<_>>() {
                let Some(piece) = piece.filter(|it| it.span.0 == cursor.start() && self.fits(it))
                else {
                    return;
                };
                cursor.go_back_to(piece.span.1);
                self.append(piece);
                releaser.reach(cursor.start());
            }
        }
    }

    fn read_piece(
        &self,
        text: &'a str,
        (first, beginning_end): (&Cursor<'a>, usize),
        [start, end]: [usize; 2],
    ) -> Option<Piece<'a>> {
        let (source, mut cursor) = (&text.as_bytes()[start..end], first.clone());
        let tracks_phase = self.recent[0].template.phase.is_some();
        let mut reader = Reader::new(
            source,
            first.version,
            self.gate_set,
            tracks_phase,
            (self.room, None),
        );
        (reader.aliasing, reader.opened.opening) = (self.aliasing, self.opened.opening);
        reader.nameless.clone_from(&self.nameless);
        reader.integers = self.integers.for_another_reading();
        if self.registers.is_complete {
            reader.registers = self.registers.for_another_reading();
        }
        (reader.most_gates, reader.most_calls_in_gate) = (MOST_GATES, MOST_CALLS_IN_GATE);
        reader.keep_gates(self.kept_gates());
        reader.limit_long_angles(MOST_LONG_ANGLE_BYTES);
        while cursor.start() < beginning_end {
            reader.statement(&mut cursor).ok()?;
        }
        let mut gates = std::mem::take(&mut reader.lowered).gates;
        gates.clear();
        (reader.lowered.gates, reader.calls_expanded) = (gates, 0);
        cursor.go_back_to(start);
        let start = cursor.start();
        while cursor.start() < end {
            let calls = reader.calls_in_a_row;
            reader.flat_statement(&mut cursor).ok()?;
            (reader.calls_in_a_row > calls).then_some(())?;
        }
        // A call can name a new hardware qubit.
        (reader.registers.totals() == self.registers.totals()).then_some(Piece {
            span: (start, cursor.start()),
            lowered: reader.lowered,
            calls_expanded: reader.calls_expanded,
            used: reader.used,
            scope: reader.scope,
        })
    }

    /// Whether `piece` keeps the file within its limits.
    fn fits(&self, piece: &Piece) -> bool {
        let size = |it: &Lowered| it.size().max(it.written.gates as usize);
        size(&self.lowered) + size(&piece.lowered) <= self.most_gates
            && self.lowered.gates.len() + piece.lowered.gates.len() <= self.room
            && self.calls_expanded + piece.calls_expanded <= self.most_calls
            && self.lowered.long_angle_bytes + piece.lowered.long_angle_bytes
                <= self.most_long_angle_bytes
    }

    fn append(&mut self, mut piece: Piece) {
        let (own, more) = (&mut self.lowered, &mut piece.lowered);
        own.gates.append(&mut more.gates);
        own.make_room();
        own.phase.add(&more.phase.total());
        own.written.gates += more.written.gates;
        own.written.two_qubit += more.written.two_qubit;
        own.written.wider += more.written.wider;
        own.long_angle_bytes += more.long_angle_bytes;
        own.has_wide_gate |= more.has_wide_gate;
        own.vocabulary.join(more.vocabulary);
        self.calls_expanded += piece.calls_expanded;
        self.used.join(piece.used);
        self.scope.join_uses(&piece.scope);
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Gates;

    use crate::{Basis, read_qasm, read_qasm_with_phase, read_sliced};

    fn calls(rng: &mut fastrand::Rng, count: usize) -> String {
        let call = |_| {
            let (a, turns) = (rng.usize(..4), rng.usize(..50));
            match rng.usize(..5) {
                0 => format!("rz({turns}*pi/7) q[{a}];\n"),
                1 => format!("ccx q[{a}],q[{}],q[{}];\r\n", a + 1, a + 2),
                2 => format!("own(0.{turns}) q[{a}],\n q[{}]; // and;\n", a + 1),
                3 => "h q;\n".into(),
                _ => format!("cx q[{}],q[{a}]; ", a + 2),
            }
        };
        (0..count).map(call).collect()
    }

    #[test]
    fn any_number_of_threads_read_the_same_circuit_or_name_the_same_error() {
        let pool = |threads| rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        let pools = [1, 3].map(|threads| pool(threads).unwrap());
        let rng = &mut fastrand::Rng::with_seed(1);
        let comment = format!("/*\n{}*/\n", calls(rng, 1_500));
        let middles = [
            "",
            "barrier q;\n",
            "measure q[0] -> c[0];\n",
            "qreg r[2];\nh r[1];\n",
            "gate h a { x a; }\n",
            "far q[0];\n",
            "h q[9];\n",
            "h $7;\n",
            "cx q[0],\n",
            &comment,
        ];
        let heads = [
            "OPENQASM 2.0; include \"qelib1.inc\"; opaque far a;",
            "OPENQASM 3; include \"stdgates.inc\";",
        ];
        let mut read = 0;
        for (head, middle) in heads.iter().flat_map(|head| middles.map(|it| (head, it))) {
            let own = "qreg q[6]; creg c[1]; gate own(t) a,b { rz(t) b; cx a,b; }";
            let (before, after) = (rng.usize(300..4_000), calls(rng, 4_000));
            let text = format!("{head}\n{own}\n{}{middle}{after}", calls(rng, before));
            let [alone, shared] = pools.each_ref().map(|pool| {
                let program = pool.install(|| read_qasm_with_phase(text.as_bytes(), &Basis::nam()));
                program.map(|(it, phase)| (it.circuit, it.frame, phase))
            });
            let sliced = pools[1].install(|| read_sliced(text.as_bytes(), &Basis::nam(), 900));
            let sliced = sliced.map(|it| {
                (
                    it.program.circuit.whole().into_owned(),
                    it.program.frame,
                    it.phase,
                )
            });
            assert!(alone == shared && alone == sliced, "{head} {middle:.30}");
            read += usize::from(alone.is_ok());
        }
        assert!((10..20).contains(&read), "{read}");
    }

    #[test]
    fn pieces_tell_whether_the_result_needs_an_include() {
        let calls = "h q[0];\n".repeat(5_000);
        for middle in ["cx q[0],q[1];", "cz q[0],q[2];"] {
            let text = format!("OPENQASM 2.0; qreg q[3]; {calls}{middle}\n{calls}");
            let [alone, shared] = [1, 3].map(|threads| read_on(threads, &text));
            assert!(alone == shared, "{middle}");
        }
    }

    fn read_on(threads: usize, text: &str) -> crate::Program {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        (pool.unwrap()).install(|| read_qasm(text.as_bytes(), &Basis::nam()).unwrap())
    }

    #[test]
    fn pieces_take_a_files_gates_as_the_rest_of_its_reading_does() {
        for name in ["h_custom", "h"] {
            let text = format!(
                "OPENQASM 3; include \"stdgates.inc\"; gate {name} a {{ ry(pi/2) a; rx(pi) a; }}
                 qubit[2] q; {} box {{ ctrl @ {name} q[0],q[1]; }}",
                format!("{name} q[0];\n").repeat(10_000)
            );
            let [alone, shared] = [1, 3].map(|threads| read_on(threads, &text));
            assert!(alone == shared, "{name}");
        }
    }
}
