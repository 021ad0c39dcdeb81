//! Makes a library from a recipe: a library's text with `enumerate` lines among it.

mod family;
mod fingerprint;

use crate::collection::Collection;
use crate::normal::Normaliser;
use crate::{Library, LibraryError, text};
use family::Family;

/// Makes the library that `recipe` describes: the rules that it lists, the swaps of its gates, what
/// each of its `enumerate` lines finds, and the rules of its `append` lines. The result
/// depends on nothing but the recipe.
pub fn generate(recipe: &str) -> Result<Library, LibraryError> {
    generate_with(recipe, |_| Ok(()))
}

/// [`generate`], with more rules from `add` ahead of the enumerated ones.
pub(crate) fn generate_with(
    recipe: &str,
    add: impl FnOnce(&mut Collection) -> Result<(), String>,
) -> Result<Library, LibraryError> {
    let mut directives = text::Directives::default();
    let (mut header, listed) = text::parse(recipe, Some(&mut directives))?;
    header.fit(&listed);
    let normaliser = Normaliser::over(header);
    let mut collection = Collection::new(&normaliser, listed);
    collection.add_swaps();
    add(&mut collection).map_err(LibraryError::Invalid)?;
    for (line, family) in directives.families {
        enumerate(family, &mut collection).map_err(|cause| LibraryError::Line { line, cause })?;
    }
    collection.rules.extend(directives.appended);
    collection.check_size().map_err(LibraryError::Invalid)?;
    let rules = collection.rules;
    Library::assemble(normaliser.header, rules)
}

/// Offers each ordered pair of equal circuits of a family that differ at both ends, and of which
/// one is as short as can be.
fn enumerate(family: &str, collection: &mut Collection) -> Result<(), String> {
    let Normaliser { header, order } = collection.normaliser;
    for class in Family::parse(header, order, family)?.classes()? {
        let shortest = class.partition_point(|circuit| circuit.len() == class[0].len());
        for (later, one) in class.iter().enumerate() {
            for other in class[..later.min(shortest)]
                .iter()
                .filter(|other| order.shared_end(one, other).is_none())
            {
                // A direction that cannot be matched, or a chance likeness, makes no rule.
                collection.offer(one, other).ok();
                collection.offer(other, one).ok();
            }
            collection.check_size()?;
        }
    }
    Ok(())
}
