//! What a file's kept statements do to their qubits, going by the words in their texts.

use regraft_circuit::{Effect, Effects, GateSet, Gates, Held};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Frame, Program};
use crate::fences::is_barrier;
use crate::words::words;

impl Frame {
    /// Those of its statements.
    pub fn effects(&self) -> Effects {
        self.effects_by(|it| it == "measure", |it| it == "reset")
    }

    fn effects_by(
        &self,
        measures: impl Fn(&str) -> bool,
        resets: impl Fn(&str) -> bool,
    ) -> Effects {
        let effect = |(statement, text): (usize, &String)| Effect {
            statement,
            measures: words(text).any(&measures),
            resets: words(text).any(&resets),
            is_barrier: is_barrier(text),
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
    /// Its two-qubit gates that extract syndromes, once it has been read into `gates`. A statement has
    /// the effects of the subroutines that it names.
    pub fn syndrome_extraction(&self, gates: &GateSet) -> Held {
        let [measuring, resetting] = ["measure", "reset"].map(|it| names_for(&self.frame, it));
        let effects = self
            .frame
            .effects_by(|it| measuring.contains(it), |it| resetting.contains(it));
        Held::syndrome_extraction(&self.circuit, gates, &effects)
    }
}

/// `verb`, and the subroutines that lead to it.
fn names_for<'a>(frame: &'a Frame, verb: &'a str) -> FxHashSet<&'a str> {
    let mut users = FxHashMap::<&str, Vec<&str>>::default();
    for text in frame
        .texts
        .declarations
        .iter()
        .chain(&frame.texts.statements)
    {
        let mut rest = words(text).skip_while(|&word| word != "def").skip(1);
        if let Some(name) = rest.next() {
            rest.for_each(|word| users.entry(word).or_default().push(name));
        }
    }
    let (mut names, mut due) = (FxHashSet::default(), vec![verb]);
    while let Some(name) = due.pop() {
        names.insert(name);
        due.extend(users.remove(name).into_iter().flatten());
    }
    names
}
