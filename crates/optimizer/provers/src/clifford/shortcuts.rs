//! Rules that do the work of several lemmas in one step. A proof uses those that the library lists.

use regraft_rules::{AngleExpr, Library, MAX_VARIABLES, Pattern, Rule, RuleIx};

use super::lemmas::{Cast, Script};
use super::sort::Sort;
use crate::rules::QUARTER;

/// The most local Cliffords that a shortcut takes.
pub(super) const LONGEST: usize = 4;

pub(super) struct Shortcuts {
    /// For a word, the rule that leaves the fewest local Cliffords of it, if that is fewer.
    words: Vec<Option<Box<Script>>>,
    /// The reversal of a CNOT that takes in the Hadamards at some of its four places, one bit for each:
    /// before its control, before its target, after its control and after its target.
    reversals: [Option<Script>; 16],
}

/// A word's place in the table.
#[inline]
fn key(word: &[Sort]) -> usize {
    word.iter().fold(0, |key, local| {
        7 * key
            + match *local {
                Sort::Quarters(count) => 1 + usize::from(count),
                Sort::Hadamard => 5,
                _ => 6,
            }
    })
}

impl Shortcuts {
    pub fn find(library: &Library, cast: Cast) -> Self {
        let reversal = |taken: usize| match taken {
            0 => cast.named(library, "reverse_cx"),
            15 => None,
            _ => cast.named(library, &format!("reverse_cx_{taken}")),
        };
        let mut shortcuts = Self {
            words: Vec::from_iter((0..7usize.pow(LONGEST as u32)).map(|_| None)),
            reversals: std::array::from_fn(reversal),
        };
        for (ix, rule) in library.usable_rules() {
            if rule.wires == 1 && (rule.right.len() + 1..=LONGEST).contains(&rule.left.len()) {
                (0..1 << (2 * rule.variables()))
                    .for_each(|counts| _ = shortcuts.list(cast, ix, rule, counts));
            }
        }
        shortcuts
    }

    /// Lists a rule for the quarter turns that each two bits of `counts` give a variable.
    fn list(&mut self, cast: Cast, ix: RuleIx, rule: &Rule, counts: u64) -> Option<()> {
        let values: [u64; MAX_VARIABLES] =
            std::array::from_fn(|at| (counts >> (2 * at) & 3) * QUARTER);
        let spelt = |side: &[Pattern]| -> Option<(Vec<Pattern>, Vec<Sort>)> {
            let local = |gate: &Pattern| {
                let turns =
                    Some(gate.angle.eval_turns(&values)).filter(|turns| turns % QUARTER == 0)?;
                let pattern = Pattern {
                    angle: AngleExpr::from_turns(turns),
                    ..*gate
                };
                Some((pattern, cast.sort_of(gate.kind, Some(turns))?))
            };
            side.iter().map(local).collect()
        };
        let ((left, word), (right, _)) = (spelt(&rule.left)?, spelt(&rule.right)?);
        let entry = &mut self.words[key(&word)];
        if entry
            .as_ref()
            .is_none_or(|known| right.len() < known.right.len())
        {
            *entry = Some(Box::new(cast.script(ix, &left, &right)));
        }
        Some(())
    }

    /// The shortcut for the longest start of `word` that has one.
    #[inline]
    pub fn shortening(&self, word: &[Sort; LONGEST]) -> Option<&Script> {
        let locals = word.iter().take_while(|sort| sort.is_local()).count();
        (3..=locals)
            .rev()
            .find_map(|len| self.words[key(&word[..len])].as_deref())
    }

    #[inline]
    pub fn reversal(&self, places: usize) -> Option<&Script> {
        self.reversals[places].as_ref()
    }
}
