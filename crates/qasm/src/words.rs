//! Looks at text without reading it as statements.

/// Whether `word` is one of the `words`, which have spaces between them.
pub(crate) fn is_among(words: &str, word: &str) -> bool {
    words.split_ascii_whitespace().any(|listed| listed == word)
}

/// The names and numbers in `text`.
pub(crate) fn words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty())
}

/// The items, with commas between them.
pub(crate) fn comma_list<T: std::fmt::Display>(items: impl IntoIterator<Item = T>) -> String {
    items
        .into_iter()
        .map(|item| item.to_string())
        .collect::<Vec<_>>()
        .join(",")
}

/// Whether `line` is a pragma or an annotation.
pub(crate) fn is_remark(line: &str) -> bool {
    line.starts_with(['#', '@']) || line.starts_with("pragma")
}
