//! The definitions that a result needs, each after those that it uses.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::definition::{Body, Definition, Origin, Wording};
use crate::dialect::{Dialect, Preamble};
use crate::scope::BRAKET_STANDARD_NAMES;
use crate::version::Version;

type Gate = Arc<Definition>;

/// Finds the definitions that some gates need.
pub(crate) struct Needed<'a> {
    version: Version,
    dialect: Dialect,
    wording: Wording,
    /// By standard position, the file's own definitions that are written in place of standard ones.
    own: FxHashMap<usize, &'a Gate>,
    /// By name, and by whether the dialect has the gate built in.
    seen: FxHashMap<(&'a str, bool), &'a Gate>,
    gates: Vec<Gate>,
}

impl<'a> Needed<'a> {
    pub fn new(version: Version, dialect: Dialect, wording: Wording) -> Self {
        Needed {
            version,
            dialect,
            wording,
            own: FxHashMap::default(),
            seen: FxHashMap::default(),
            gates: Vec::new(),
        }
    }

    /// Has the definition that `alias` was written with stand for its standard gate, if the standard
    /// one could have another phase or a result's readers may lack it.
    pub fn prefer(&mut self, alias: &'a Gate, preamble: Preamble) {
        if let Body::Alias {
            target, written, ..
        } = &alias.body
            && written.name == target.name
            && (self.dialect == Dialect::Braket
                || preamble == Preamble::BuiltIn
                || preamble == Preamble::Shared && !BRAKET_STANDARD_NAMES.contains(&&*target.name)
                || !target.is_included(self.version)
                    && (alias.hides_a_phase || alias.has_disputed_phase))
        {
            self.own.extend(target.standard().map(|it| (it, written)));
        }
    }

    /// The definitions that `roots` need.
    pub fn of(mut self, roots: impl Iterator<Item = &'a Gate>) -> Result<Vec<Gate>, String> {
        let mut roots: Vec<_> = roots.map(|root| root.worded(self.wording)).collect();
        roots.sort_by(|a, b| a.name.cmp(&b.name));
        roots.iter().try_for_each(|root| self.visit(root))?;
        Ok(self.gates)
    }

    fn visit(&mut self, gate: &'a Gate) -> Result<(), String> {
        if let Body::Modified { target, .. } = &gate.body {
            let cause = if target.hides_a_phase {
                "the file redefines a standard gate that it uses: give that gate another name"
            } else if target.origin == Origin::Maker && self.dialect == Dialect::Standard {
                "it is Braket's, and the file has gates that Braket lacks"
            } else {
                return self.visit(target.resolved());
            };
            let name = &target.name;
            return Err(format!(
                "`{name}` cannot be kept with a modifier, since {cause}"
            ));
        }
        let own = gate.standard().and_then(|position| self.own.get(&position));
        let gate = own.copied().unwrap_or(gate);
        let is_brakets = self.dialect == Dialect::Braket && self.dialect.knows(gate);
        if gate.is_included(self.version) {
            return Ok(());
        }
        match self.seen.insert((&gate.name, is_brakets), gate) {
            Some(earlier) if Arc::ptr_eq(earlier, gate) => return Ok(()),
            Some(_) => {
                return Err(format!(
                    "the name `{}` stands for two different gates",
                    gate.name
                ));
            }
            None => {}
        }
        // What Braket has built in does not depend on the file's own gates, in any dialect.
        let is_built_in =
            is_brakets || gate.origin == Origin::Maker && self.dialect == Dialect::Standard;
        let own = is_built_in.then(|| std::mem::take(&mut self.own));
        for dependency in gate.dependencies() {
            self.visit(dependency.worded(self.wording))?;
        }
        self.own.extend(own.into_iter().flatten());
        self.gates.push(gate.clone());
        Ok(())
    }
}
