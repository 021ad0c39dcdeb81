//! What a file's kept statements do to their qubits, going by the words in their texts.

use regraft_circuit::{Effect, Effects, GateSet, Gates, Held};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Frame, Program};
use crate::fences::is_barrier;
use crate::words::words;

impl Frame {
    /// Those of its statements.
    pub fn effects(&self) -> Effects {
        self.effects_by(|it| it == "measure", |it| it == "reset", |_| false)
    }

    /// The same, but a statement also has the effects of the subroutines that it names.
    fn effects_with_subroutines(&self) -> Effects {
        let [measuring, resetting] = ["measure", "reset"].map(|it| names_for(self, it));
        let names = FxHashSet::from_iter(subroutines(self).map(|it| it.0));
        self.effects_by(
            |it| measuring.contains(it),
            |it| resetting.contains(it),
            |it| names.contains(it),
        )
    }

    fn effects_by(
        &self,
        measures: impl Fn(&str) -> bool,
        resets: impl Fn(&str) -> bool,
        is_subroutine: impl Fn(&str) -> bool,
    ) -> Effects {
        let effect = |(statement, text): (usize, &String)| Effect {
            statement,
            measures: words(text).any(&measures),
            resets: words(text).any(&resets),
            is_barrier: is_barrier(text),
            is_compound: text.contains('{') || words(text).any(&is_subroutine),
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
        Held::syndrome_extraction(&self.circuit, gates, &self.frame.effects_with_subroutines())
    }

    /// See [`Held::may_be_a_code`].
    pub fn may_be_a_code(&self, gates: &GateSet) -> bool {
        Held::may_be_a_code(&self.circuit, gates, &self.frame.effects_with_subroutines())
    }
}

/// `verb`, and the subroutines that lead to it.
fn names_for<'a>(frame: &'a Frame, verb: &'a str) -> FxHashSet<&'a str> {
    let mut users = FxHashMap::<&str, Vec<&str>>::default();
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
