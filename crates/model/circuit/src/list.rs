//! Files with one item on each line.

/// The items of a list, each with its line number from 1. `#` starts a comment, which a lone
/// carriage return ends like any other line end. Blank lines and a byte-order mark are passed over.
pub fn list_items(text: &str) -> impl Iterator<Item = (&str, usize)> {
    let lines = text.trim_start_matches('\u{feff}').lines();
    (lines.flat_map(|line| line.split('\r')).zip(1..))
        .map(|(line, number)| (line.split_once('#').map_or(line, |(item, _)| item), number))
        .filter(|(item, _)| !item.trim().is_empty())
}
