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

/// As much of a `statement` as an error shows.
pub(crate) fn beginning(statement: &str) -> String {
    const SHOWN_CHARACTERS: usize = 60;
    let line = statement.lines().next().unwrap_or_default();
    line.chars().take(SHOWN_CHARACTERS).collect()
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
    let line = line.trim_start();
    line.starts_with(['#', '@']) || line.starts_with("pragma")
}
