//! Makes a library from a recipe: a library's text with `enumerate` lines among it.

mod family;
mod fingerprint;

use crate::normal::Collection;
use crate::order::Order;
use crate::{Library, LibraryError, MAX_RULES, text};
use family::{Class, Family};

/// Makes the library that `recipe` describes: the rules that it lists, then the ones that each of
/// its `enumerate` lines finds. The result depends on nothing but the recipe.
pub fn generate(recipe: &str) -> Result<Library, LibraryError> {
    let mut families = Vec::new();
    let (header, listed) = text::parse(recipe, Some(&mut families))?;
    let order = Order::new(&header);
    let mut collection = Collection::new(&header, &order, listed);
    collection.add_swaps();
    for (line, family) in families {
        let classes = Family::parse(&header, &order, family).and_then(|family| family.classes());
        classes
            .and_then(|classes| {
                classes
                    .iter()
                    .try_for_each(|class| pair_up(class, &order, &mut collection))
            })
            .map_err(|cause| LibraryError::Line { line, cause })?;
    }
    let rules = collection.rules;
    Library::assemble(header, rules)
}

/// Offers each ordered pair of a class whose circuits differ at both ends.
fn pair_up(class: &Class, order: &Order, collection: &mut Collection) -> Result<(), String> {
    for (later, one) in class.iter().enumerate() {
        for other in class[..later]
            .iter()
            .filter(|other| !order.share_an_end(one, other))
        {
            collection.offer(one, other);
            collection.offer(other, one);
        }
        if collection.rules.len() > MAX_RULES {
            return Err(format!(
                "the library grows past the limit of {MAX_RULES} rules"
            ));
        }
    }
    Ok(())
}
