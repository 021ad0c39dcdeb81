//! What `optimize` and `verify` make of files that are there already, and of waits that do not end.

mod deaths;
mod earlier;
mod export;
mod pairs;
mod readers;
mod releases;
mod replacing;
mod rewrites;
mod uncarried;
mod waits;

use crate::harness::{Desk, HEADER};

/// With `in/a.qasm`, which loses all its two-qubit gates.
fn desk() -> Desk {
    let desk = Desk::new();
    let body = format!("h q[0];\n{}", "cz q[0],q[1];\n".repeat(40));
    desk.write("in/a.qasm", &format!("{HEADER}{body}"));
    desk
}

/// The names in a folder, in order.
fn names(desk: &Desk, folder: &str) -> Vec<String> {
    let entries = desk.path(folder).read_dir().unwrap();
    let mut names = Vec::from_iter(entries.map(|it| it.unwrap().file_name().display().to_string()));
    names.sort();
    names
}
