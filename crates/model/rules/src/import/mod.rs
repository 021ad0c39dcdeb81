//! Makes a library of the equivalence classes in a file from Quartz.

mod ecc;
mod groundwork;

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use crate::collection::Collection;
use crate::generate::generate_with;
use crate::header::Header;
use crate::text::quoted;
use crate::{Library, LibraryError, NoRule, Pattern};
use ecc::{Member, NamedGate};

/// Each circuit is paired with at most so many of its class, the first ones.
const MAX_PARTNERS: usize = 64;

/// What an import took and what it left out.
#[derive(Debug, Default)]
pub struct ImportReport {
    /// Classes in the file.
    pub classes: usize,
    /// Circuits in the file.
    pub circuits: usize,
    /// Rules that came from the file.
    pub imported: usize,
    /// Rules that were added so that the library works on ordinary circuits.
    pub supplied: usize,
    /// By what was left out and why: how many, and the first class that it happened in.
    pub left_out: BTreeMap<String, (usize, String)>,
}

impl ImportReport {
    fn leave_out(&mut self, what: String, count: usize, class: &str) {
        self.left_out
            .entry(what)
            .or_insert_with(|| (0, class.to_owned()))
            .0 += count;
    }

    fn take_class(&mut self, name: &str, members: &[Member], collection: &mut Collection) {
        let mut circuits = Vec::new();
        for member in members {
            match member {
                Ok(gates) => circuits.push(patterns(&collection.normaliser.header, gates)),
                Err(cause) => self.leave_out(format!("circuits in which {cause}"), 1, name),
            }
        }
        for (later, one) in circuits.iter().enumerate() {
            for other in circuits[..later].iter().take(MAX_PARTNERS) {
                self.note(collection.offer(one, other), name);
                self.note(collection.offer(other, one), name);
            }
            if later > MAX_PARTNERS {
                let what =
                    format!("rules between two circuits after a class's first {MAX_PARTNERS}");
                self.leave_out(what, 2 * (later - MAX_PARTNERS), name);
            }
        }
    }

    fn note(&mut self, offer: Result<bool, NoRule>, class: &str) {
        let what = match offer {
            Ok(true) => return self.imported += 1,
            Ok(false) | Err(NoRule::Trivial) => {
                "rules that only repeat another, up to names, order or shared gates".into()
            }
            Err(NoRule::Unmatchable) => {
                "rules whose left side is empty, in pieces, or short of a wire or a symbol".into()
            }
            Err(NoRule::Refused(cause)) => format!("rules of which each {cause}"),
        };
        self.leave_out(what, 1, class);
    }
}

impl fmt::Display for ImportReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "read {} circuits in {} classes",
            self.circuits, self.classes
        )?;
        writeln!(f, "imported {} rules", self.imported)?;
        for (what, (count, class)) in &self.left_out {
            writeln!(
                f,
                "left out {count} {what} (first in class {})",
                quoted(class)
            )?;
        }
        write!(
            f,
            "supplied {} rules that merge, drop, split and commute gates, or that the search needs",
            self.supplied
        )
    }
}

fn patterns(header: &Header, gates: &[NamedGate]) -> Vec<Pattern> {
    let pattern = |&NamedGate {
                       meaning,
                       wires,
                       angle,
                   }: &NamedGate| {
        let kind = header
            .kind(meaning.name)
            .expect("every gate in use is declared");
        Pattern { kind, wires, angle }
    };
    gates.iter().map(pattern).collect()
}

/// Makes a library of Quartz's ECC JSON, in its present or its older form. Each rule is proved
/// afresh; one that is false is left out and reported.
pub fn import_quartz(json: &str) -> Result<(Library, ImportReport), LibraryError> {
    let classes = ecc::read(json.trim_start_matches('\u{feff}'))
        .map_err(|error| LibraryError::Invalid(format!("not Quartz's ECC JSON: {error}")))?;
    let members = || classes.iter().flat_map(|(_, members)| members);
    let used = members().flatten().flatten().map(|gate| gate.meaning);
    let recipe = groundwork::recipe(&used.unique_by(|meaning| meaning.name).collect_vec());
    let mut report = ImportReport {
        classes: classes.len(),
        circuits: members().count(),
        ..ImportReport::default()
    };
    let library = generate_with(&recipe, |collection| {
        classes.iter().try_for_each(|(name, members)| {
            report.take_class(name, members, collection);
            collection.check_size()
        })
    })?;
    report.supplied = library.rules().len() - report.imported;
    Ok((library, report))
}
