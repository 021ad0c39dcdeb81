//! Tables by a gate's kind and side.

use regraft_circuit::Kind;
use regraft_rules::Library;

/// A kind of gate, and one of its sides.
pub type Face = (Kind, usize);

/// A table by face, for look-ups at every gate of a pass. Placeholders and fences have no entry.
#[derive(Clone)]
pub struct ByFace<T>(Vec<[T; 2]>);

impl<T: Clone> ByFace<T> {
    pub fn new(library: &Library, empty: T) -> Self {
        let kinds = library.gate_set().kinds();
        Self(kinds.map(|_| [empty.clone(), empty.clone()]).collect())
    }

    #[inline]
    pub fn get(&self, (kind, side): Face) -> Option<&T> {
        Some(&self.0.get(usize::from(kind.0))?[side])
    }

    /// The entry for a face of one of the library's gates.
    pub fn entry(&mut self, (kind, side): Face) -> &mut T {
        &mut self.0[usize::from(kind.0)][side]
    }
}
