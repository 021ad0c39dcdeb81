//! One diff or one lemma of a proof, in words.

use std::fmt::Write;

use regraft_circuit::{Circuit, Gate, GateSet, Gates, Op};
use regraft_rules::{RuleIx, Step};

use super::allowance::Allowance;
use super::format::{Placement, Stated, total};
use super::history::History;
use super::rewrites::Rewrites;
use super::verify::{Placer, open};
use super::{ProofError, regions};
use crate::checker::{Checker, Matched, symbols, wires_of};

/// Describes diff `number` of a proof: where it stands, what it consumes and makes, and each step.
/// `wire_name` spells a wire of the input. All the rewrites and diffs of the proof are checked.
pub fn explain(
    checker: &Checker,
    input: &Circuit,
    proof: &[u8],
    number: usize,
    wire_name: impl Fn(u32) -> String,
) -> Result<String, ProofError> {
    let (mut file, own) = open(checker, input, proof)?;
    let (library, checker) = (checker.library(), own.as_ref().unwrap_or(checker));
    let mut history = None;
    if !file.changes.is_empty() {
        let allowance = Allowance::new(file.bytes, input);
        let rewrites = Rewrites::new(checker, &file, &allowance);
        rewrites.prove_during(|| regions::follow(&file, &rewrites, input.to_sliced()))?;
        let diffs = History::read(library, input, proof)?.diffs.into_iter();
        history = Some(Vec::from_iter(diffs.map(|(rewrite, consumed)| Placement {
            rewrite,
            anchor: consumed[0],
        })));
        file.pool_rewrites()?;
    }
    let count = history.as_ref().map_or(total(&file.diffs), Vec::len);
    let allowance = Allowance::new(file.bytes, input);
    let rewrites = Rewrites::new(checker, &file, &allowance);
    let site = rewrites.prove_during(|| locate(&rewrites, input, history.as_deref(), number))?;
    let site = site.ok_or(ProofError::NoSuchDiff(count))?;
    let rewrite = site.diff.rewrite as usize;
    let mut text = String::new();
    for block in file
        .rewrites
        .iter()
        .filter(|block| (block.first..block.first + block.count).contains(&rewrite))
    {
        block.for_each(
            checker.library(),
            &file,
            allowance.all_bytes,
            |position, stated| {
                if position == rewrite {
                    text = describe(checker, &site, &stated, &wire_name);
                }
                Ok(())
            },
        )?;
    }
    Ok(format!("diff {number} of {count}: {text}"))
}

/// Describes lemma `number` of a proof: the steps that lead from its two sides to one circuit.
pub fn explain_lemma(
    checker: &Checker,
    input: &Circuit,
    proof: &[u8],
    number: u32,
) -> Result<String, ProofError> {
    let (_, own) = open(checker, input, proof)?;
    let checker = own.as_ref().unwrap_or(checker);
    let library = checker.library();
    let first = library.listed_rules().len();
    let (count, gate_set) = (library.rules().len() - first, library.gate_set());
    let lemma = library.lemma(RuleIx(number));
    let lemma = lemma.ok_or(ProofError::NoSuchLemma { first, count })?;
    let rule = &library.rules()[number as usize];
    let mut lines = vec![format!("lemma {number}: {}", rule.display(gate_set))];
    if lemma.is_definition {
        lines.push("\nis the library's definition of that gate".into());
    }
    let show = |gate: &Gate| spell(gate_set, &gate.op, gate.wires().iter().map(u32::to_string));
    let sides = ["left", "right"].into_iter().zip(rule.instance(&symbols()));
    for ((name, side), steps) in sides
        .zip(&lemma.steps)
        .filter(|(_, steps)| !steps.is_empty())
    {
        lines.push(format!("\nsteps from its {name} side"));
        lines.extend(list_steps(checker, &side, steps, &show));
    }
    Ok(lines.join("\n"))
}

/// Where a diff is placed.
struct Site {
    diff: Placement,
    /// For each consumed gate: where it comes from, and its wires in the whole circuit.
    consumed: Vec<(String, [u32; 2])>,
}

/// Places all the diffs: those of the `history` of a proof that is cut, or else the file's.
fn locate(
    rewrites: &Rewrites,
    input: &Circuit,
    history: Option<&[Placement]>,
    wanted: usize,
) -> Result<Option<Site>, ProofError> {
    let mut placer = Placer::new(input, rewrites);
    // The number of the first gate that each diff makes.
    let mut firsts = Vec::new();
    let mut site = None;
    let mut place = |number, diff| {
        if number <= wanted {
            firsts.push(placer.replay.numbered() as u32);
        }
        placer.place(number, diff, |replay| {
            let origin = |gate: u32| match firsts.partition_point(|&first| first <= gate) {
                0 => format!("input gate {gate}"),
                after => format!("made by diff {}", after - 1),
            };
            if number == wanted {
                site = Some(Site {
                    diff,
                    consumed: replay.numbers().map(origin).zip(replay.wires()).collect(),
                });
            }
        })
    };
    match history {
        Some(diffs) => (0..)
            .zip(diffs)
            .try_for_each(|(number, &diff)| place(number, diff))?,
        None => (rewrites.file.diffs.iter()).try_for_each(|block| block.for_each(&mut place))?,
    }
    Ok(site)
}

fn spell(gate_set: &GateSet, op: &Op, wires: impl Iterator<Item = String>) -> String {
    let angle = if gate_set.has_angle(op.kind) {
        format!("({})", op.angle)
    } else {
        String::new()
    };
    format!(
        "{}{angle} {}",
        gate_set.name(op.kind),
        wires.collect::<Vec<_>>().join(",")
    )
}

fn describe(
    checker: &Checker,
    site: &Site,
    stated: &Stated,
    wire_name: impl Fn(u32) -> String,
) -> String {
    let (gate_set, [before, after]) = (checker.library().gate_set(), &stated.sides);
    let mut names = vec![String::new(); before.wires as usize];
    for (gate, (_, wires)) in before.gates.iter().zip(&site.consumed) {
        for (&own, &wire) in gate.wires().iter().zip(wires) {
            names[own as usize] = wire_name(wire);
        }
    }
    let show = |gate: &Gate| {
        spell(
            gate_set,
            &gate.op,
            gate.wires()
                .iter()
                .map(|&wire| names[wire as usize].clone()),
        )
    };
    let (from, to) = (gate_set.cost_of(before), gate_set.cost_of(after));
    let mut lines = vec![
        format!("rewrite {}, from {from} to {to}", site.diff.rewrite),
        "\nconsumes".into(),
    ];
    let origins = before.gates.iter().zip(&site.consumed).enumerate();
    lines.extend(origins.map(|(number, (gate, (origin, _)))| {
        format!("  #{number:<4} {:<32} {origin}", show(gate))
    }));

    lines.push("\nsteps".into());
    lines.extend(list_steps(checker, before, stated.steps, &show));

    lines.push("\nmakes".into());
    lines.extend(after.gates.iter().map(|gate| format!("  {}", show(gate))));
    lines.extend(after.gates.is_empty().then(|| "  nothing".into()));
    lines.join("\n")
}

/// Each step, with the gates that it takes and gives.
fn list_steps(
    checker: &Checker,
    before: &Circuit,
    all: &[Step],
    show: &impl Fn(&Gate) -> String,
) -> Vec<String> {
    let (library, mut lines) = (checker.library(), Vec::new());
    let mut gates = before.gates.clone();
    let mut steps = all.iter().enumerate();
    let replayed = checker.run(before, all, |matched| {
        let list = |numbers: &mut dyn Iterator<Item = usize>, gates: &[Gate]| {
            let listed: Vec<_> = numbers
                .map(|number| format!("#{number} {}", show(&gates[number])))
                .collect();
            if listed.is_empty() {
                "nothing".into()
            } else {
                listed.join("; ")
            }
        };
        let (position, step) = steps.next().expect("each step is shown once");
        let first = gates.len();
        gates.extend(made(&matched, &gates));
        let mut line = format!(
            "  {position:<5} {} {}: {}",
            library.lemma(step.rule).map_or("rule", |_| "lemma"),
            step.rule.0,
            matched.rule.display(library.gate_set())
        );
        let taken = list(
            &mut matched.replay.numbers().map(|number| number as usize),
            &gates,
        );
        write!(
            line,
            "\n          takes {taken}\n          gives {}",
            list(&mut (first..gates.len()), &gates)
        )
        .expect("a string takes any text");
        lines.push(line);
        Ok(())
    });
    replayed.expect("the steps were checked");
    lines
}

/// The gates that a step makes, on the wires of the rewrite whose gates so far are `gates`.
fn made(step: &Matched, gates: &[Gate]) -> Vec<Gate> {
    let mut wires = vec![0; step.rule.wires.into()];
    for (pattern, number) in step.rule.left.iter().zip(step.replay.numbers()) {
        for (&own, &wire) in pattern.wires().iter().zip(gates[number as usize].wires()) {
            wires[usize::from(own)] = wire;
        }
    }
    let on_rule = step.rule.right.iter().map(|gate| Gate {
        op: Op::new(gate.kind, step.eval(&gate.angle)),
        wires: wires_of(gate),
    });
    on_rule
        .map(|gate| gate.map_wires(|wire| wires[wire as usize]))
        .collect()
}
