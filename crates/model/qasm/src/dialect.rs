//! The makers whose tools have gate names and include files of their own.

use std::sync::LazyLock;

use crate::definition::{Body, Definition, Origin};
use crate::expression::NO_NAMES;
use crate::lexer::{Cursor, Token};
use crate::scope::{BRAKET_STANDARD_NAMES, Scope};
use crate::standard::STANDARD;
use crate::version::Version;
use crate::words::is_among;

/// Whose reader a result is written for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Dialect {
    /// Any that has `qelib1.inc` or `stdgates.inc`.
    #[default]
    Standard,
    /// Amazon Braket: OpenQASM 3 with no include file.
    Braket,
    /// Quantinuum: OpenQASM 2 with `hqslib1.inc`, and classical arithmetic.
    Quantinuum,
    /// The same with `hqslib1_dev.inc`.
    QuantinuumDev,
    /// Qibo: `qelib1.inc`, after its [signature](QIBO_SIGNATURE), in a file that has `cu3`.
    Qibo,
}

/// Where the readers of a result find its gates. All but the first are for a file with no include,
/// since a reader of such a file may refuse every include.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Preamble {
    /// In the dialect's include file, or built into Braket under Braket's names.
    #[default]
    Usual,
    /// Built in under their standard names, as in PennyLane. The input calls one that Braket lacks, or has
    /// a name that the include would declare again.
    Bare,
    /// The input has only names that Braket and PennyLane share. The result has the standard names,
    /// and defines those that Braket lacks.
    Shared,
    /// The input builds all its gates from `U` and `gphase`, or `U` and `CX`, and so does the result.
    BuiltIn,
}

impl Preamble {
    /// Every preamble, in the order of its code in a stored frame.
    pub const ALL: [Preamble; 4] = [Self::Usual, Self::Bare, Self::Shared, Self::BuiltIn];

    /// What it defines the standard gate `name` as, with the angle `#t` on the qubits `#a` and `#b`.
    pub fn body(self, name: &str, version: Version) -> Option<&'static str> {
        Some(match (self, name) {
            (Self::Shared, "id") => "rz(0.0) #a;",
            (Self::Shared, "sdg") => "z #a; s #a;",
            (Self::Shared, "tdg") => "z #a; s #a; t #a;",
            (Self::Shared, "sx") => "h #a; s #a; h #a;",
            (Self::Shared, "cx") => "h #b; cz #a,#b; h #b;",
            (Self::Shared | Self::Bare, "rzz") => "h #b; cz #a,#b; rx(#t) #b; cz #a,#b; h #b;",
            (Self::Shared | Self::Bare, "rxx") => "h #a; cz #a,#b; rx(#t) #b; cz #a,#b; h #a;",
            (Self::Bare, "ecr") => "s #a; h #b; s #b; cz #a,#b; h #b; x #a;",
            (Self::BuiltIn, "id") => "U(0,0,0) #a;",
            (Self::BuiltIn, "h") => "U(pi/2,0,pi) #a;",
            (Self::BuiltIn, "x") => "U(pi,0,pi) #a;",
            (Self::BuiltIn, "sx") => "U(pi/2,-pi/2,pi/2) #a;",
            (Self::BuiltIn, "y") => "U(pi,pi/2,pi/2) #a;",
            (Self::BuiltIn, "z") => "U(0,0,pi) #a;",
            (Self::BuiltIn, "s") => "U(0,0,pi/2) #a;",
            (Self::BuiltIn, "sdg") => "U(0,0,-pi/2) #a;",
            (Self::BuiltIn, "t") => "U(0,0,pi/4) #a;",
            (Self::BuiltIn, "tdg") => "U(0,0,-pi/4) #a;",
            (Self::BuiltIn, "rz" | "p" | "u1") => "U(0,0,#t) #a;",
            (Self::BuiltIn, "ry") => "U(#t,0,0) #a;",
            (Self::BuiltIn, "rx") => "U(#t,-pi/2,pi/2) #a;",
            (Self::BuiltIn, "cx") if version == Version::Two => "CX #a,#b;",
            (Self::BuiltIn, "cz") if version == Version::Two => {
                "U(pi/2,0,pi) #b; CX #a,#b; U(pi/2,0,pi) #b;"
            }
            (Self::BuiltIn, "ecr") if version == Version::Two => {
                "U(0,0,pi/2) #a; U(pi/2,-pi/2,pi/2) #b; CX #a,#b; U(pi,0,pi) #a;"
            }
            (Self::BuiltIn, "rzz") if version == Version::Two => {
                "CX #a,#b; U(0,0,#t) #b; CX #a,#b;"
            }
            (Self::BuiltIn, "rxx") if version == Version::Two => {
                "CX #a,#b; U(#t,-pi/2,pi/2) #a; CX #a,#b;"
            }
            (Self::BuiltIn, "rzz") => {
                "U(0,0,#t) #a; U(0,0,#t) #b; ctrl @ ctrl @ gphase(-2*#t) #a,#b;"
            }
            (Self::BuiltIn, "rxx") => {
                "U(pi/2,#t,pi) #a; U(pi/2,#t,pi) #b; ctrl @ ctrl @ gphase(-2*#t) #a,#b; \
                 U(pi/2,0,pi) #a; U(pi/2,0,pi) #b;"
            }
            (Self::BuiltIn, "cz") => "ctrl @ ctrl @ gphase(pi) #a,#b;",
            (Self::BuiltIn, "cx") => {
                "U(pi/2,0,pi) #b; ctrl @ ctrl @ gphase(pi) #a,#b; U(pi/2,0,pi) #b;"
            }
            (Self::BuiltIn, "ecr") => {
                "U(pi/2,pi/2,pi) #b; ctrl @ ctrl @ gphase(pi) #a,#b; U(pi/2,0,pi) #b; \
                 U(pi,0,-pi/2) #a;"
            }
            _ => return None,
        })
    }
}

/// The standard gates that `hqslib1.inc` has beyond those of `qelib1.inc`.
const QUANTINUUM_STANDARD_NAMES: &str =
    "u p sx sxdg swap cswap crx cry cp cs csdg csx cu rxx rzz rccx rc3x c3x";
/// Those of them that pytket takes for other gates, unless the file defines them.
const QUANTINUUM_MISREAD_NAMES: &str = "cp cu rccx rc3x";
/// How Qibo begins its files. Its `cu3(θ,φ,λ)` has a phase of -(φ+λ)/2 on the control, and Qiskit's has none.
pub(crate) const QIBO_SIGNATURE: &str = "// Generated by QIBO";
/// The most qubits of Quantinuum's `order` and `group` hints.
const MAX_HINT_QUBITS: usize = 20;

static BRAKET: LazyLock<Scope<'static>> = LazyLock::new(|| {
    let mut scope = maker_gates(include_str!("braket.inc"));
    for name in BRAKET_STANDARD_NAMES {
        scope.share(name, STANDARD.get(name).expect("it is standard"));
    }
    scope
});

static QIBO: LazyLock<Scope<'static>> = LazyLock::new(|| {
    let mut scope = maker_gates(include_str!("qibo.inc"));
    for name in ["gpi", "gpi2", "ms", "prx"] {
        scope.share(name, BRAKET.get(name).expect("Braket has it"));
    }
    scope
});

static HINT_NAMES: LazyLock<Vec<(String, usize)>> = LazyLock::new(|| {
    let sized = |kind| (2..=MAX_HINT_QUBITS).map(move |size| (format!("{kind}{size}"), size));
    sized("order").chain(sized("group")).collect()
});

static QUANTINUUM: LazyLock<Scope<'static>> = LazyLock::new(|| {
    let mut scope = maker_gates(include_str!("quantinuum.inc"));
    for (name, qubits) in HINT_NAMES.iter() {
        let hint = Definition::new(name, 0, *qubits, Body::Opaque);
        scope.insert(name, hint.with_origin(Origin::Maker));
    }
    scope
});

fn maker_gates(source: &'static str) -> Scope<'static> {
    let mut scope = Scope::inside(&STANDARD);
    let mut cursor = Cursor::new(source);
    while cursor.peek() != Token::End {
        let (name, definition) = (scope.definition(&mut cursor, NO_NAMES)).expect("it is valid");
        scope.insert(name, definition.with_origin(Origin::Maker));
    }
    scope
}

impl Dialect {
    /// Every dialect, in the order of its code in a stored frame.
    pub const ALL: [Dialect; 5] = [
        Dialect::Standard,
        Dialect::Braket,
        Dialect::Quantinuum,
        Dialect::QuantinuumDev,
        Dialect::Qibo,
    ];

    pub fn is_quantinuums(self) -> bool {
        matches!(self, Dialect::Quantinuum | Dialect::QuantinuumDev)
    }

    /// The dialect of a file that includes `name`.
    pub fn including(name: &str, version: Version) -> Option<Dialect> {
        match (name, version) {
            ("qelib1.inc" | "stdgates.inc", _) => Some(Dialect::Standard),
            ("hqslib1.inc", Version::Two) => Some(Dialect::Quantinuum),
            ("hqslib1_dev.inc", Version::Two) => Some(Dialect::QuantinuumDev),
            _ => None,
        }
    }

    /// The file that a result includes.
    pub fn include_file(self, version: Version) -> Option<&'static str> {
        match (self, version) {
            (Dialect::Standard, Version::Two) | (Dialect::Qibo, _) => Some("qelib1.inc"),
            (Dialect::Standard, Version::Three) => Some("stdgates.inc"),
            (Dialect::Braket, _) => None,
            (Dialect::Quantinuum, _) => Some("hqslib1.inc"),
            (Dialect::QuantinuumDev, _) => Some("hqslib1_dev.inc"),
        }
    }

    /// The gates that a file may use without defining them.
    pub fn gates(self) -> &'static Scope<'static> {
        match self {
            Dialect::Standard => &STANDARD,
            Dialect::Qibo => &QIBO,
            Dialect::Braket => &BRAKET,
            Dialect::Quantinuum | Dialect::QuantinuumDev => &QUANTINUUM,
        }
    }

    /// Whether the maker's reader knows `gate`, which a standard reader needs a definition of.
    pub fn knows(self, gate: &Definition) -> bool {
        match (self, gate.origin) {
            (Dialect::Standard | Dialect::Qibo, _) | (_, Origin::File) => false,
            (Dialect::Braket, _) | (_, Origin::Maker) => true,
            _ => (QUANTINUUM_STANDARD_NAMES.split(' ')).any(|name| name == gate.name),
        }
    }

    /// Whether a reader of this dialect takes the standard gate `name` for another, if it is not defined.
    pub fn misreads(self, name: &str) -> bool {
        self.is_quantinuums() && is_among(QUANTINUUM_MISREAD_NAMES, name)
            || self == Dialect::Qibo && name == "cu3"
    }

    /// How a result writes the library gate `name` if the file's own gate has its [spelling](Self::spelling).
    pub fn second_spelling(self, name: &str) -> Option<&'static str> {
        (self == Dialect::Braket && name == "cx").then_some("ctrl @ x")
    }

    /// How a result names the library gate `name`.
    pub fn spelling(self, name: &str) -> &str {
        match name {
            "cp" if self.misreads(name) => "cu1",
            "rzz" if self.is_quantinuums() => "RZZ",
            _ if self != Dialect::Braket => name,
            "id" => "i",
            "sdg" => "si",
            "tdg" => "ti",
            "sx" => "v",
            "sxdg" => "vi",
            "p" | "u1" => "phaseshift",
            "cx" => "cnot",
            "ccx" => "ccnot",
            "ccz" => "ctrl @ ctrl @ z",
            "ch" => "ctrl @ h",
            "cp" | "cu1" => "cphaseshift",
            "rxx" => "xx",
            "ryy" => "yy",
            "rzz" => "zz",
            _ => name,
        }
    }
}
