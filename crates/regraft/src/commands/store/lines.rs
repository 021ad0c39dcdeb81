//! Diffs and selections as readable lines of JSON.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use regraft_circuit::{Angle, Circuit, Cost};
use regraft_diff::{DiffId, GateId, Placed, Selection, SelectionId, Step, Win, fold_steps};
use regraft_qasm::read_angle;
use regraft_rules::{Library, RuleIx};
use regraft_store::Record;
use serde::Deserialize;
use serde_json::{Value, json};
use serde_with::{DeserializeFromStr, DisplayFromStr, serde_as, serde_conv};

/// A gate's ID as text: `DIFF:INDEX`.
#[derive(DeserializeFromStr)]
struct GateName(GateId);

impl std::str::FromStr for GateName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = |(diff, index): (&str, &str)| {
            Some(GateId {
                diff: diff.parse().ok()?,
                index: index.parse().ok()?,
            })
        };
        text.split_once(':')
            .and_then(parse)
            .map(Self)
            .with_context(|| format!("{text:?} is not a gate ID, DIFF:INDEX"))
    }
}

/// The text of a gate's or an edge's ID.
pub fn gate_name(id: GateId) -> String {
    format!("{}:{}", id.diff, id.index)
}

serde_conv!(AngleText, Angle, Angle::to_string, |text: String| {
    read_angle(&text)
});

/// One instance of one listed rule, placed.
#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DiffLine {
    rule: String,
    /// The values of the rule's variables.
    #[serde_as(as = "Vec<AngleText>")]
    #[serde(default)]
    angles: Vec<Angle>,
    /// In the order of the rule's left side.
    consumes: Vec<GateName>,
    /// In time order.
    #[serde(default)]
    placeholders: Vec<Skipped>,
}

/// A placeholder on the edge into one port of one gate of the rule's left side.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Skipped {
    id: GateName,
    gate: u32,
    port: u8,
}

#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SelectionLine {
    #[serde_as(as = "Option<DisplayFromStr>")]
    parent: Option<SelectionId>,
    number: u64,
    #[serde_as(as = "Vec<DisplayFromStr>")]
    #[serde(default)]
    removed: Vec<DiffId>,
    #[serde_as(as = "Vec<DisplayFromStr>")]
    added: Vec<DiffId>,
    cost: Cost,
}

/// What one line stands for.
pub struct Parsed {
    /// The records to save.
    pub records: Vec<Record>,
    /// An object with their IDs.
    pub names: Value,
}

/// Reads lines against one library.
pub struct LineReader<'a> {
    library: &'a Library,
    rules: HashMap<String, RuleIx>,
}

impl<'a> LineReader<'a> {
    pub fn new(library: &'a Library) -> Self {
        let texts = library
            .rules()
            .iter()
            .map(|rule| rule.display(library.gate_set()).to_string());
        Self {
            library,
            rules: texts.zip((0..).map(RuleIx)).collect(),
        }
    }

    pub fn read(&self, line: &[u8]) -> anyhow::Result<Parsed> {
        let object: serde_json::Map<_, _> = serde_json::from_slice(line)?;
        if object.contains_key("rule") {
            return self.diff(serde_json::from_value(object.into())?);
        }
        ensure!(
            object.contains_key("added"),
            "a line needs \"rule\" (a diff) or \"added\" (a selection)"
        );
        let SelectionLine {
            parent,
            number,
            removed,
            added,
            cost,
        } = serde_json::from_value(object.into())?;
        let selection = Selection {
            parent,
            number,
            removed,
            added,
            cost,
        };
        Ok(Parsed {
            names: json!({"id": selection.id().to_string()}),
            records: vec![selection.into()],
        })
    }

    fn diff(&self, line: DiffLine) -> anyhow::Result<Parsed> {
        let index = *self
            .rules
            .get(&line.rule)
            .with_context(|| format!("{:?} is not a listed rule", line.rule))?;
        let rule = &self.library.rules()[index.0 as usize];
        ensure!(
            line.angles.len() == rule.variables(),
            "the rule takes {} angles",
            rule.variables()
        );
        ensure!(
            line.consumes.len() == rule.left.len(),
            "the rule consumes {} gates",
            rule.left.len()
        );
        let [left, _] = rule.instance(&line.angles);
        let Some(win) = fold_steps(
            self.library,
            &left,
            &[Step {
                rule: index,
                anchor: 0,
            }],
        )?
        .pop() else {
            bail!("with these angles the rule changes nothing");
        };

        // A rewrite keeps its gates in a canonical order, and a line in the rule's.
        let consumed = win
            .consumed
            .iter()
            .map(|&gate| line.consumes[gate as usize].0)
            .collect();
        let mut skipped = line.placeholders;
        skipped.sort_by_key(|skipped| {
            (
                win.consumed.iter().position(|&gate| gate == skipped.gate),
                skipped.port,
            )
        });
        let placeholders = skipped.iter().map(|skipped| skipped.id.0).collect();
        let placed = Placed::new(Arc::new(win.rewrite.clone()), consumed, placeholders);
        let names = self.describe(&placed, &win, &left);
        Ok(Parsed {
            names,
            records: vec![Record::Rewrite(placed.rewrite), Record::Diff(placed.diff)],
        })
    }

    /// The IDs that a diff mints, in the terms of its rule.
    fn describe(&self, placed: &Placed, win: &Win, left: &Circuit) -> Value {
        let ids: Vec<_> = placed.made().map(gate_name).collect();
        let mut made: Vec<_> = win.made.iter().zip(&ids).collect();
        made.sort();
        let pairs = win.rewrite.before().gates.iter().zip(&win.consumed);
        let rule_wires: HashMap<_, _> = pairs
            .flat_map(|(gate, &place)| gate.wires().iter().zip(left.gates[place as usize].wires()))
            .collect();
        let placeholders = win.rewrite.made().gates.iter().zip(&ids).skip(made.len());
        json!({
            "id": placed.id.to_string(),
            "made": made.iter().map(|(_, id)| id).collect::<Vec<_>>(),
            "placeholders": placeholders.map(|(gate, id)| json!({"id": id, "wire": rule_wires[&gate.wires[0]]})).collect::<Vec<_>>(),
            "gain": win.rewrite.gain(self.library.gate_set()),
        })
    }
}
