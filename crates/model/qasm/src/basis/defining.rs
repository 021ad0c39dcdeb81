//! Reads and checks a library's definitions of standard gates.

use regraft_circuit::real::Real;
use regraft_circuit::{GateSet, GateSetError};

use super::Basis;
use crate::definition::{Body, Definition};
use crate::equivalence::any_phase_over;
use crate::error::{QasmError, Result};
use crate::expression::NO_NAMES;
use crate::lexer::{Cursor, Token};
use crate::routes::{Route, Routes};
use crate::scope::Scope;
use crate::standard::STANDARD;

/// Why a [`Basis`] cannot be built.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BasisError {
    /// Its gates are no gate set.
    #[error(transparent)]
    Gates(#[from] GateSetError),
    /// A definition is malformed or false.
    #[error("in the definitions, {0}")]
    Definition(#[from] QasmError),
}

impl Basis {
    /// Builds one from standard gates, each with its cost, and `definitions`: OpenQASM `gate`
    /// statements that say how other standard gates are written in these.
    ///
    /// Each definition is checked against the gate that it defines. Every standard gate can be
    /// lowered once `h`, `x`, `rz` and `cx` are members or defined; what cannot be becomes a fence.
    pub fn new(gates: &[(&str, u32)], definitions: &str) -> Result<Self, BasisError> {
        let names = Vec::from_iter(gates.iter().map(|&(name, _)| name));
        Ok(Self::of(GateSet::new(gates)?, routes(&names, definitions)?))
    }

    /// One that lowers files only into those of `gates` called `names`, through `definitions` as in
    /// [`Basis::new`].
    pub fn lowering_into(
        gates: GateSet,
        names: &[&str],
        definitions: &str,
    ) -> Result<Self, BasisError> {
        let reached = |kind| Some(gates.name(kind)).filter(|name| names.contains(name));
        let names = Vec::from_iter(gates.kinds().map(|kind| reached(kind).unwrap_or("")));
        let routes = routes(&names, definitions)?;
        Ok(Self::of(gates, routes))
    }
}

/// The routes for a library with the standard gates `names` and these `definitions`.
fn routes(names: &[&str], definitions: &str) -> Result<Routes> {
    let mut routes = Routes::native(names);
    let mut reachable = Scope::default();
    for &name in names {
        if let Some(target) = STANDARD.get(name) {
            reachable.insert(name, Definition::alias(target, Real::default(), target));
        }
    }
    let mut cursor = Cursor::new(definitions);
    while cursor.peek() != Token::End {
        let (name, definition) =
            (reachable.definition(&mut cursor, NO_NAMES)).map_err(|error| cursor.locate(error))?;
        let definition = reachable.insert(name, definition);
        let standard = STANDARD
            .get(name)
            .filter(|gate| !matches!(gate.body, Body::GlobalPhase));
        let standard =
            standard.ok_or_else(|| cursor.error(format!("`{name}` is not a standard gate")))?;
        let phase = any_phase_over(&definition, standard).ok_or_else(|| {
            cursor.error(format!(
                "the definition of `{name}` is not a short circuit equal to the standard gate"
            ))
        })?;
        routes.set(
            name,
            Route::Defined {
                definition,
                phase: phase.negated(),
            },
        );
    }
    Ok(routes)
}
