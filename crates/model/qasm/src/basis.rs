//! The gates that files are lowered to.

pub(crate) mod defining;

use std::ops::Deref;

use regraft_circuit::GateSet;

use crate::routes::Routes;

/// A [`GateSet`], with the way in which each standard gate is lowered to it.
#[derive(Debug, Clone)]
pub struct Basis {
    gates: GateSet,
    routes: Routes,
    /// Whether files are not lowered, but [outlined](crate::outline).
    pub(crate) gives_outline: bool,
}

impl Basis {
    /// That of [`GateSet::nam`], in which the standard gates are defined.
    pub fn nam() -> Self {
        let gates = GateSet::nam();
        let routes = Routes::native(&Vec::from_iter(gates.kinds().map(|it| gates.name(it))));
        Self::of(gates, routes)
    }

    fn of(gates: GateSet, routes: Routes) -> Self {
        Self {
            gates,
            routes,
            gives_outline: false,
        }
    }

    /// Whether each `cx` that a file lowers to stays as a fence, since these gates cannot express it.
    pub fn keeps_cx(&self) -> bool {
        !self.routes.has("cx")
    }

    pub(crate) fn routes(&self) -> &Routes {
        &self.routes
    }
}

impl Deref for Basis {
    type Target = GateSet;

    #[inline]
    fn deref(&self) -> &GateSet {
        &self.gates
    }
}
