//! Which of its two libraries a circuit with `rzz` or `rxx` gets, if none is named.
//!
//! One has those gates and is the usual. The other lowers them, and is all that 0.3.0 had. A proof carries only within
//! its library, so a circuit goes on in the one that holds its earlier gain. See `journal/carrying-across-libraries.md`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use regraft_carry::Sketch;
use regraft_rules::{Library, LibraryId};

use crate::earlier::{Candidate, EarlierProof, LEAST_LIKENESS, most_gates_like};
use crate::original::Original;

/// The [likeness](Precedent::likeness) of the very same input. That of a sketch is at most 1.
pub(crate) const SAME: f64 = 2.0;

/// What has gone before a circuit's lowering.
pub enum Precedent<'a, T = EarlierProof> {
    /// It has been given the library whose listed rules have this ID.
    Library(LibraryId),
    /// It may go on from one of these.
    Proofs(&'a [T]),
}

impl Precedent<'_> {
    /// The circuit gets its usual library.
    pub const NONE: Self = Self::Proofs(&[]);
}

/// Those of `proofs` that are by an edition of `library`.
fn made_by<'a, T: Candidate>(
    library: &'a Arc<Library>,
    proofs: &'a [T],
) -> impl Iterator<Item = &'a T> {
    let mut known = BTreeMap::new();
    proofs.iter().filter(move |proof| {
        (proof.listed()).is_some_and(|id| {
            *known
                .entry(id)
                .or_insert_with(|| library.edition(id).is_some())
        })
    })
}

impl<T: Candidate> Precedent<'_, T> {
    /// Whether it may speak for the built-in library with this `name`, and against the `usual` one.
    pub(crate) fn may_favour(&self, name: &str, usual: &Library) -> bool {
        let ids = match *self {
            Self::Library(id) => BTreeSet::from([id]),
            Self::Proofs(all) => all
                .iter()
                .filter(|it| it.has_diffs())
                .filter_map(T::listed)
                .collect(),
        };
        // Loading a library takes time.
        let mut others = ids.into_iter().filter(|&id| id != usual.listed_id());
        others.any(|id| Library::named(name).is_some_and(|it| it.edition(id).is_some()))
    }

    /// How like `input` the likest earlier one in its library is, or 0 if none is enough so. Only proofs that are
    /// `wanted` count, and none that there is no memory to look into.
    pub(crate) fn likeness(&self, input: &Original, wanted: impl Fn(&T) -> bool) -> f64 {
        let library = input.checker.library();
        let proofs = match *self {
            Self::Library(id) => return library.edition(id).map_or(0.0, |_| SAME),
            Self::Proofs(proofs) => {
                Vec::from_iter(made_by(library, proofs).filter(|it| wanted(it)))
            }
        };
        let mut roots = BTreeMap::new();
        let mut root = |library| {
            *roots
                .entry(library)
                .or_insert_with(|| input.root_id_in(library))
        };
        if (proofs.iter().filter_map(|it| it.ids())).any(|(library, id)| id == root(library)) {
            return SAME;
        }
        let own = LazyCell::new(|| Sketch::of(&input.circuit()));
        (proofs.iter())
            .filter_map(|it| Some(it.sketch(most_gates_like(input)).ok()??.likeness(&own)))
            .filter(|&it| it >= LEAST_LIKENESS)
            .fold(0.0, f64::max)
    }
}
