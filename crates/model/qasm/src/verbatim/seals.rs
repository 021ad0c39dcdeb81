//! What must run as it is written: a verbatim or timed box, an annotated statement, what `durationof` times,
//! and each subroutine that one of them leads to.
//!
//! A subroutine is read before its calls. So a file is read again if one that has been given a body must stay.

use rustc_hash::FxHashSet;

/// What one reading has found of that.
#[derive(Default)]
pub(crate) struct Seals<'a> {
    /// Whether the file is read in an [era](crate::Era) that seals only a statement's own text.
    pub(super) is_shallow: bool,
    /// Whether the statement that is being copied must stay.
    pub(super) is_inside: bool,
    /// Whether a pragma has sealed the box that comes next.
    pub(super) awaits_a_box: bool,
    /// Whether a pragma may have sealed any box, since none followed it.
    pub may_be_anywhere: bool,
    /// The subroutines that must stay.
    sealed: FxHashSet<&'a str>,
    /// Each subroutine that calls one, with that, in the file's order.
    calls: Vec<[&'a str; 2]>,
    /// The subroutines that have been given a body.
    opened: Vec<&'a str>,
    /// Those that lead to a `delay`.
    timed: FxHashSet<&'a str>,
}

impl<'a> Seals<'a> {
    pub fn new(is_shallow: bool, sealed: FxHashSet<&'a str>) -> Self {
        Self {
            is_shallow,
            sealed,
            ..Self::default()
        }
    }

    /// Notes that the subroutine `caller`, or else the top of the file, names the one that is `called`.
    pub(super) fn note_call(&mut self, caller: Option<&'a str>, called: &'a str) {
        if self.is_inside && !self.is_shallow {
            self.sealed.insert(called);
        }
        self.calls.extend(caller.map(|it| [it, called]));
        if self.timed.contains(called) {
            self.note_delay(caller);
        }
    }

    /// Notes a `delay`, which may be in a `subroutine`.
    pub(super) fn note_delay(&mut self, subroutine: Option<&'a str>) {
        self.timed.extend(subroutine.filter(|_| !self.is_shallow));
    }

    pub(super) fn note_body(&mut self, subroutine: Option<&'a str>) {
        self.opened.extend(subroutine);
    }

    /// Whether a box that has this `word` is timed.
    pub(super) fn takes_a_duration(&self, word: &str) -> bool {
        word == "delay" || self.timed.contains(word)
    }

    pub(super) fn holds(&self, subroutine: &str) -> bool {
        self.sealed.contains(subroutine)
    }

    /// All subroutines that must stay, if one of them has been given a body.
    pub fn if_broken(&self) -> Option<FxHashSet<&'a str>> {
        let mut sealed = self.sealed.clone();
        // A subroutine calls only those before it, or itself.
        for &[caller, called] in self.calls.iter().rev() {
            if sealed.contains(caller) {
                sealed.insert(called);
            }
        }
        (self.opened.iter().any(|it| sealed.contains(it))).then_some(sealed)
    }
}
