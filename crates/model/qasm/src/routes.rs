//! How each standard gate reaches the gates of one library.

use std::sync::Arc;

use regraft_circuit::real::Real;
use regraft_circuit::{Angle, Kind};

use crate::definition::Definition;
use crate::standard::STANDARD;

/// Where a standard gate goes instead of to its standard definition.
#[derive(Debug, Clone)]
pub(crate) enum Route {
    /// It is in the library.
    Native(Kind),
    /// The library defines it. The gate is e^{i·phase} times the definition.
    Defined {
        definition: Arc<Definition>,
        phase: Real,
    },
    /// It is `rz`, which the library lacks. These are the gates for each multiple of π/4.
    Eighths(Box<[Option<Vec<Kind>>; 8]>),
}

/// The routes of one library, by position among the standard gates.
#[derive(Debug, Clone, Default)]
pub(crate) struct Routes(Vec<Option<Route>>);

impl Routes {
    /// The routes for a library with the standard gates `names` and no definitions.
    pub fn native(names: &[&str]) -> Routes {
        let mut routes = Routes::default();
        routes.set("rz", Route::Eighths(eighths(names)));
        for (&name, kind) in names.iter().zip(0..) {
            routes.set(name, Route::Native(Kind(kind)));
        }
        routes
    }

    pub fn set(&mut self, name: &str, route: Route) {
        if let Some(position) = STANDARD.get(name).and_then(|gate| gate.standard()) {
            self.0.resize(self.0.len().max(position + 1), None);
            self.0[position] = Some(route);
        }
    }

    /// Whether the library has or defines the standard gate `name`.
    pub(crate) fn has(&self, name: &str) -> bool {
        STANDARD
            .get(name)
            .is_some_and(|gate| self.of(gate).is_some())
    }

    #[inline]
    pub(crate) fn of(&self, gate: &Definition) -> Option<&Route> {
        self.0.get(gate.standard()?)?.as_ref()
    }
}

/// `angle` in eighths of a turn, if it is a whole number of them.
pub(crate) fn as_eighths(angle: &Angle) -> Option<usize> {
    angle
        .as_turns()
        .filter(|turns| turns << 3 == 0)
        .map(|turns| (turns >> 61) as usize)
}

/// The shortest list of the library's fixed phase gates that makes each eighth of a turn.
fn eighths(names: &[&str]) -> Box<[Option<Vec<Kind>>; 8]> {
    let steps = [("z", 4), ("s", 2), ("sdg", 6), ("t", 1), ("tdg", 7)].map(|(name, size)| {
        names
            .iter()
            .position(|&native| native == name)
            .map(|kind| (Kind(kind as u8), size))
    });
    let mut shortest: Box<[Option<Vec<Kind>>; 8]> = Box::default();
    let mut queue = std::collections::VecDeque::from([(0, Vec::new())]);
    while let Some((reached, kinds)) = queue.pop_front() {
        if shortest[reached].is_none() {
            let further = |&(kind, size)| ((reached + size) % 8, [&kinds[..], &[kind]].concat());
            queue.extend(steps.iter().flatten().map(further));
            shortest[reached] = Some(kinds);
        }
    }
    shortest
}
