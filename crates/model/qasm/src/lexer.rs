//! Tokens, and a cursor over them that knows where errors are.

use logos::{Lexer, Logos};
use regraft_circuit::{FileBytes, Releaser};

use crate::era::Era;
use crate::error::{QasmError, Result};
use crate::limits::MAX_NESTING;
use crate::version::Version;

#[derive(Logos, Debug, Clone, Copy, PartialEq, Eq)]
#[logos(skip r"[ \t\r\n\f]+")]
#[logos(skip(r"//[^\r\n]*", allow_greedy = true))]
#[logos(skip r"/\*([^*]|\*+[^*/])*\*+/")]
#[logos(subpattern digits = r"[0-9]+(_[0-9]+)*")]
#[logos(subpattern exponent = r"[eE][+-]?(?&digits)")]
pub(crate) enum Token {
    #[regex(r"[a-zA-Z_\u{80}-\u{10ffff}][a-zA-Z0-9_\u{80}-\u{10ffff}]*")]
    Name,
    #[regex("[0-9]+(_[0-9]+)*|0[xX][0-9a-fA-F_]+|0o[0-7_]+|0[bB][01_]+")]
    Integer,
    #[regex(r"((?&digits)\.(?&digits)?|\.(?&digits))(?&exponent)?|(?&digits)(?&exponent)")]
    Decimal,
    #[regex(r"\$[0-9]+")]
    HardwareQubit,
    #[regex(r#""[^"\n]*"|'[^'\n]*'"#)]
    Quoted,
    #[token(";")]
    Semicolon,
    #[token(",")]
    Comma,
    #[token("(")]
    OpenRound,
    #[token(")")]
    CloseRound,
    #[token("[")]
    OpenSquare,
    #[token("]")]
    CloseSquare,
    #[token("{")]
    OpenCurly,
    #[token("}")]
    CloseCurly,
    #[token("+")]
    Plus,
    #[token("-")]
    Minus,
    #[token("*")]
    Star,
    #[token("/")]
    Slash,
    #[token("^")]
    Caret,
    #[token("**")]
    DoubleStar,
    #[token("->")]
    Arrow,
    #[token("=")]
    Assign,
    #[token("==")]
    Equals,
    #[regex(r"!=?|<[<=]?|>[>=]?|&&?|\|\|?|~")]
    Logic,
    #[token("@")]
    At,
    #[token(":")]
    Colon,
    /// What only a pragma or classical code has.
    #[regex("[#%.]")]
    Other,
    /// Text that is no token.
    Unknown,
    End,
}

/// Refuses a line comment that ends at a lone carriage return, with more after it, in a file whose
/// lines end in line feeds. Some readers take the rest of that line for statements, and others for
/// the comment.
pub(crate) fn refuse_ambiguous_comments(text: &str) -> Result<()> {
    let has = |byte| FileBytes::windows(text.as_bytes()).any(|it| it.contains(&byte));
    if !(has(b'\r') && has(b'\n')) {
        return Ok(());
    }
    let mut releaser = Releaser::new(text.as_bytes());
    for (line, number) in text.lines().zip(1..) {
        releaser.reach(line.as_ptr().addr() - text.as_ptr().addr());
        let comment = line.split_once("//").map_or("", |(_, comment)| comment);
        let mut after_return = comment.split('\r').skip(1).map(str::trim_start);
        if after_return.any(|rest| !rest.is_empty() && !rest.starts_with("//")) {
            return Err(QasmError {
                line: number,
                cause: "a comment is followed by a carriage return with no line feed, and readers \
                        differ on whether it ends there: give the file one kind of line end"
                    .into(),
            });
        }
    }
    Ok(())
}

/// The same as `a == b`, and faster on the few bytes of a name.
#[inline]
pub(crate) fn same_text(a: &str, b: &str) -> bool {
    a.len() == b.len() && a.bytes().zip(b.bytes()).all(|(a, b)| a == b)
}

/// A position in a file, with the next token already read.
#[derive(Clone)]
pub(crate) struct Cursor<'a> {
    lexer: Lexer<'a, Token>,
    token: Token,
    /// Where the last token that was taken ends.
    taken: usize,
    nesting: u32,
    is_not_flat: bool,
    pub version: Version,
    pub era: Era,
    /// Whether expressions take `%`, and `/` with a remainder, on whole numbers that are not negative.
    /// A statement that has them is always copied, so this is only for finding its qubits.
    pub divides_whole_numbers: bool,
}

impl<'a> Cursor<'a> {
    pub fn new(source: &'a str) -> Self {
        let lexer = Token::lexer(source);
        let mut cursor = Self {
            lexer,
            token: Token::End,
            taken: 0,
            nesting: 0,
            is_not_flat: false,
            version: Version::Two,
            era: Era::Current,
            divides_whole_numbers: false,
        };
        cursor.take();
        cursor
    }

    #[inline]
    pub fn peek(&self) -> Token {
        self.token
    }

    /// The token after the next.
    pub fn peek_second(&self) -> Token {
        let mut ahead = self.clone();
        ahead.take();
        ahead.token
    }

    /// Whether the next token shows that the name before it was a variable, though a gate has it too.
    #[inline]
    pub fn continues_an_assignment(&self) -> bool {
        use Token::*;
        matches!(
            self.token,
            Assign | OpenSquare | Plus | Minus | Star | DoubleStar | Slash | Caret | Logic | Other
        )
    }

    /// Goes back to the token at `offset`, which begins a statement.
    pub fn go_back_to(&mut self, offset: usize) {
        self.lexer = Token::lexer(self.lexer.source());
        self.lexer.bump(offset);
        self.take();
    }

    /// Takes the rest of the line, from the next token on.
    pub fn take_line(&mut self) -> &'a str {
        let (start, rest) = (self.start(), self.lexer.remainder());
        self.lexer
            .bump(rest.find(['\r', '\n']).unwrap_or(rest.len()));
        self.take();
        self.lexer.source()[start..self.taken].trim_end()
    }

    /// The text of the next token.
    #[inline]
    pub fn text(&self) -> &'a str {
        self.lexer.slice()
    }

    /// The offset of the next token.
    pub fn start(&self) -> usize {
        self.lexer.span().start
    }

    /// The offset just after the last token taken.
    pub fn taken(&self) -> usize {
        self.taken
    }

    /// All that has been taken from this `offset` on.
    pub fn taken_since(&self, offset: usize) -> &'a str {
        &self.lexer.source()[offset..self.taken]
    }

    /// The spaces and comments between the last token taken and the next.
    pub fn gap(&self) -> &'a str {
        &self.lexer.source()[self.taken..self.start()]
    }

    /// Takes the next token and returns its text.
    #[inline]
    pub fn take(&mut self) -> &'a str {
        let text = self.text();
        self.taken = self.lexer.span().end;
        self.token = self
            .lexer
            .next()
            .map_or(Token::End, |token| token.unwrap_or(Token::Unknown));
        text
    }

    /// The next token and the bracketed text after it, if that is short.
    #[inline]
    pub fn head(&self) -> Option<&'a str> {
        const LONGEST: usize = 256;
        let span = self.lexer.span();
        let mut depth = 0;
        for (offset, byte) in self.lexer.remainder().bytes().take(LONGEST).enumerate() {
            match byte {
                b'(' => depth += 1,
                b')' if depth == 1 => {
                    return self.lexer.source().get(span.start..=span.end + offset);
                }
                b')' => depth -= 1,
                _ if depth == 0 && !byte.is_ascii_whitespace() => return Some(self.text()),
                _ => {}
            }
        }
        None
    }

    /// The text from the next token on.
    #[inline]
    pub fn rest(&self) -> &'a str {
        &self.lexer.source()[self.start()..]
    }

    /// Takes all of what [`Cursor::head`] just returned, or any other whole tokens that come next.
    #[inline]
    pub fn take_head(&mut self, head: &str) {
        self.lexer.bump(head.len() - self.text().len());
        self.take();
    }

    /// Takes the next token if it is `token`.
    #[inline]
    pub fn accept(&mut self, token: Token) -> bool {
        let found = self.token == token;
        if found {
            self.take();
        }
        found
    }

    /// Takes the next token if it is the name `word`.
    pub fn accept_word(&mut self, word: &str) -> bool {
        self.text() == word && self.accept(Token::Name)
    }

    /// Takes the next token, which must be `token`, described to the user as `wanted`.
    #[inline]
    pub fn expect(&mut self, token: Token, wanted: &str) -> Result<&'a str> {
        if self.token == token {
            Ok(self.take())
        } else {
            Err(self.unexpected(wanted))
        }
    }

    /// Takes the semicolon that ends a statement.
    #[inline]
    pub fn end_statement(&mut self) -> Result<()> {
        match self.accept(Token::Semicolon) {
            true => Ok(()),
            false => Err(self.error(self.unexpected("`;`").cause)),
        }
    }

    /// Takes `[n]` if it is next and `n` is plain digits. One too large becomes the largest there is.
    #[inline]
    pub fn plain_index(&mut self) -> Option<i64> {
        if self.token != Token::OpenSquare {
            return None;
        }
        let rest = self.lexer.remainder().as_bytes();
        let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        if digits == 0 || rest.get(digits) != Some(&b']') {
            return None;
        }
        let append =
            |sum: i64, digit: &u8| sum.saturating_mul(10).saturating_add((digit - b'0').into());
        let index = rest[..digits].iter().fold(0, append);
        self.lexer.bump(digits + 1);
        self.take();
        Some(index)
    }

    /// Takes a comma if one is next, and says whether an item follows it.
    #[inline]
    pub fn accept_separator(&mut self) -> bool {
        use Token::*;
        self.accept(Comma)
            && (self.version == Version::Two
                || !matches!(self.token, Semicolon | CloseRound | OpenCurly | CloseCurly))
    }

    /// Reads one or more items with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.accept_separator() {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Reads a list in round brackets, which may be empty or missing.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.accept(Token::OpenRound) || self.accept(Token::CloseRound) {
            return Ok(Vec::new());
        }
        let items = self.list(item)?;
        self.expect(Token::CloseRound, "`)`")?;
        Ok(items)
    }

    /// Runs `inner` one level of nesting down.
    pub fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.nesting == MAX_NESTING {
            return Err(self.error(format!("nesting is over the limit of {MAX_NESTING} levels")));
        }
        self.nesting += 1;
        let result = inner(self);
        self.nesting -= 1;
        result
    }

    /// An error on the line of the last token taken.
    #[cold]
    pub fn error(&self, cause: impl ToString) -> QasmError {
        self.error_at(self.taken, cause)
    }

    /// An error on the line of the token at `offset`.
    #[cold]
    pub fn error_at(&self, offset: usize, cause: impl ToString) -> QasmError {
        QasmError::after(&self.lexer.source().as_bytes()[..offset], cause)
    }

    /// An error on the line of the next token.
    #[cold]
    pub fn refuse(&self, cause: impl ToString) -> QasmError {
        self.error_at(self.start(), cause)
    }

    /// Says that the statement cannot be read as gates and fences on known wires. It may still be
    /// valid, so the error has no line until [`Cursor::locate`] gives it one.
    pub fn not_flat(&mut self, cause: impl ToString) -> QasmError {
        self.is_not_flat = true;
        let cause = cause.to_string();
        QasmError { line: 0, cause }
    }

    /// `error`, with a line if it has none.
    pub fn locate(&self, error: QasmError) -> QasmError {
        match error.line {
            0 => self.error(error.cause),
            _ => error,
        }
    }

    /// Whether the last error came from [`Cursor::not_flat`].
    pub fn was_not_flat(&mut self) -> bool {
        std::mem::take(&mut self.is_not_flat)
    }

    /// An error that says the next token is not what was `wanted`.
    #[cold]
    pub fn unexpected(&self, wanted: &str) -> QasmError {
        const SHOWN: usize = 40;
        if self.token == Token::End {
            return self.error(format!("expected {wanted}, found the end of the file"));
        }
        let found: String = self
            .text()
            .chars()
            .take(SHOWN)
            .flat_map(char::escape_debug)
            .collect();
        self.refuse(format!("expected {wanted}, found `{found}`"))
    }
}
