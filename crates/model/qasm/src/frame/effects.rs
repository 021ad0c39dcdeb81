//! What a file's kept statements do to their qubits, going by the words in their texts.

use regraft_circuit::fence::statement_at;
use regraft_circuit::{BodyKind, Effect, Effects, GateSet, Gates, Held, RoutedCode};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Frame, Program};
use crate::body::{INDENT, begins_a_body, ends_a_body};
use crate::conduct::Conduct;
use crate::words::words;

impl Frame {
    /// Those of its statements.
    pub fn effects(&self) -> Effects {
        self.effects_by(|it| it == "measure", |it| it == "reset", |_| false)
    }

    /// The same, but a statement also has the effects of the subroutines that it names.
    fn effects_with_subroutines(&self, circuit: &impl Gates) -> Effects {
        let inner = self.statements_of_subroutines(circuit);
        let [measuring, resetting] = ["measure", "reset"].map(|it| names_for(self, &inner, it));
        let names = FxHashSet::from_iter(subroutines(self).map(|it| it.0));
        self.effects_by(
            |it| measuring.contains(it),
            |it| resetting.contains(it),
            |it| names.contains(it),
        )
    }

    /// Each statement in the body of a subroutine, after the name of that. The `circuit` is in its file's order.
    fn statements_of_subroutines(&self, circuit: &impl Gates) -> Vec<(&str, &str)> {
        let (mut found, mut open) = (Vec::new(), None);
        if !self.bodies.formals.is_empty() {
            circuit.each_gate(|gate| {
                match statement_at(&gate.op).and_then(|it| self.texts.statements.get(it)) {
                    Some(text) if text.starts_with(INDENT) => found.extend(open.zip(Some(&**text))),
                    Some(text) => {
                        open = words(text)
                            .nth(1)
                            .filter(|_| kind_of_body(text) == Some(BodyKind::Subroutine))
                    }
                    None => {}
                }
            });
        }
        found
    }

    fn effects_by(
        &self,
        measures: impl Fn(&str) -> bool,
        resets: impl Fn(&str) -> bool,
        is_subroutine: impl Fn(&str) -> bool,
    ) -> Effects {
        let conduct = Conduct::of(self);
        let effect = |(statement, text): (usize, &String)| Effect {
            begins: kind_of_body(text),
            ends: ends_a_body(text),
            is_in_a_body: text.starts_with(INDENT),
            statement,
            measures: words(text).any(&measures),
            resets: words(text).any(&resets),
            is_barrier: conduct.only_orders(text),
            is_compound: has_a_block(text)
                || has_an_unknown_index(text)
                || words(text).any(&is_subroutine),
        };
        Effects(
            self.texts
                .statements
                .iter()
                .enumerate()
                .map(effect)
                .collect(),
        )
    }
}

impl<G: Gates> Program<G> {
    /// Its two-qubit gates that extract syndromes, once it has been read into `gates`.
    pub fn syndrome_extraction(&self, gates: &GateSet) -> Held {
        self.syndrome_extraction_by(gates, RoutedCode::Regular)
    }

    /// The same, with this `sign` of a routed code.
    pub fn syndrome_extraction_by(&self, gates: &GateSet, sign: RoutedCode) -> Held {
        let effects = self.frame.effects_with_subroutines(&self.circuit);
        Held::syndrome_extraction(&self.circuit, gates, (&effects, sign))
    }

    /// See [`Held::may_be_a_code`].
    pub fn may_be_a_code(&self, gates: &GateSet) -> bool {
        Held::may_be_a_code(
            &self.circuit,
            gates,
            &self.frame.effects_with_subroutines(&self.circuit),
        )
    }
}

/// What follows the statement `text`, if that is a body.
fn kind_of_body(text: &str) -> Option<BodyKind> {
    begins_a_body(text).then(|| match words(text).next() {
        Some("def") => BodyKind::Subroutine,
        _ if words(text).any(|it| matches!(it, "for" | "while")) => BodyKind::Loop,
        _ => BodyKind::Once,
    })
}

/// Whether the statement `text` has a block that is no body, or is an edge that has another statement in it.
fn has_a_block(text: &str) -> bool {
    let is_edge = begins_a_body(text) || ends_a_body(text);
    text.matches('{').count() > usize::from(begins_a_body(text)) || is_edge && text.contains(';')
}

/// Whether the statement `text` is in a body, and may act on only one qubit of a register that it holds.
fn has_an_unknown_index(text: &str) -> bool {
    let is_unknown = |rest: &str| {
        !rest
            .trim_start_matches(|it: char| it.is_ascii_digit())
            .starts_with(']')
    };
    text.starts_with(INDENT) && !begins_a_body(text) && text.split('[').skip(1).any(is_unknown)
}

/// `verb`, and the subroutines that lead to it. Those with a body have these `inner` statements.
fn names_for<'a>(
    frame: &'a Frame,
    inner: &[(&'a str, &'a str)],
    verb: &'a str,
) -> FxHashSet<&'a str> {
    let mut users = FxHashMap::<&str, Vec<&str>>::default();
    for &(name, text) in inner {
        words(text).for_each(|word| users.entry(word).or_default().push(name));
    }
    for (name, body) in subroutines(frame) {
        body.for_each(|word| users.entry(word).or_default().push(name));
    }
    let (mut names, mut due) = (FxHashSet::default(), vec![verb]);
    while let Some(name) = due.pop() {
        names.insert(name);
        due.extend(users.remove(name).into_iter().flatten());
    }
    names
}

/// The name of each subroutine, and the words after it.
fn subroutines(frame: &Frame) -> impl Iterator<Item = (&str, impl Iterator<Item = &str>)> {
    let texts = &frame.texts;
    (texts.declarations.iter().chain(&texts.statements)).filter_map(|text| {
        let mut rest = words(text).skip_while(|&word| word != "def").skip(1);
        Some((rest.next()?, rest))
    })
}
