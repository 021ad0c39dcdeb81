//! What an imported library needs beside its own rules, written as a recipe.

use std::fmt::{self, Write};

use itertools::Itertools;

use crate::meaning::Meaning;
use crate::text::{MAGIC, VERSION};

/// Ways to write `h` and `x`: the gate needed, and the body, on wire `w`.
const ONE_QUBIT_BODIES: [(&str, &[(&str, &str)]); 2] = [
    (
        "h",
        &[
            ("sx", "rz(pi/2) w; sx w; rz(pi/2) w"),
            ("rx", "rz(pi/2) w; rx(pi/2) w; rz(pi/2) w"),
            ("ry", "rz(pi) w; ry(pi/2) w"),
        ],
    ),
    ("x", &[("sx", "sx w; sx w"), ("rx", "rx(pi) w")]),
];

/// A recipe for a gate set that holds `used`, and into which every circuit can be lowered.
pub(super) fn recipe(used: &[&'static Meaning]) -> String {
    let mut gates = used.to_vec();
    let is_used = |name: &str| used.iter().any(|gate| gate.name == name);
    let mut definitions = Vec::new();
    let mut h = "h w";
    for (name, bodies) in ONE_QUBIT_BODIES
        .into_iter()
        .filter(|(name, _)| !is_used(name))
    {
        match bodies.iter().find(|(needed, _)| is_used(needed)) {
            Some((_, body)) => {
                definitions.push(format!("define {name} = {}", body.replace('w', "0")));
                h = if name == "h" { body } else { h };
            }
            None => gates.extend(Meaning::of(name)),
        }
    }
    if is_used("cz") && !is_used("cx") {
        definitions.push(format!("define cx = {h}; cz 0 1; {h}").replace('w', "1"));
    } else {
        gates.extend(Meaning::of("cx"));
    }
    gates.extend(Meaning::of("rz"));
    let gates = gates
        .into_iter()
        .unique_by(|gate| gate.name)
        .sorted_by_key(|gate| (gate.arity, gate.name));
    let gates = gates.collect_vec();
    fmt::from_fn(|f| write_recipe(f, &gates, &definitions)).to_string()
}

fn write_recipe(out: &mut impl Write, gates: &[&Meaning], definitions: &[String]) -> fmt::Result {
    writeln!(out, "{MAGIC} {VERSION}")?;
    for gate in gates {
        let cost = if gate.name == "swap" {
            3
        } else {
            gate.arity - 1
        };
        writeln!(out, "gate {} cost {cost}", gate.name)?;
    }
    writeln!(out, "{}", definitions.join("\n"))?;
    let mut letters = vec!["rz(pi/2), rz(pi), rz(-pi/2)".to_owned()];
    for gate in gates {
        let (name, wires) = (gate.name, ["0", "0 1"][gate.arity - 1]);
        if gate.has_angle() {
            writeln!(
                out,
                "{name}(a) {wires}; {name}(b) {wires} -> {name}(a+b) {wires}"
            )?;
            writeln!(out, "{name}(0) {wires} -> nothing")?;
            letters.push(format!("{name}(a), {name}(-a)"));
        } else {
            letters.push(name.to_owned());
        }
    }
    for (quarter, rest) in [("pi/2", "a-pi/2"), ("-pi/2", "a+pi/2")] {
        writeln!(out, "rz(a) 0 -> rz({rest}) 0; rz({quarter}) 0")?;
        writeln!(out, "rz(a) 0 -> rz({quarter}) 0; rz({rest}) 0")?;
    }
    writeln!(
        out,
        "enumerate all 3 wires 3 gates of {}",
        letters.join(", ")
    )
}
