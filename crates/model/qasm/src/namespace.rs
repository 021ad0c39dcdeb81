//! What each name that a file declares stands for, and where.
//!
//! Every declaration of a register, alias, variable, constant, input, subroutine or `extern` comes
//! here, and every use of a name asks here before it is taken for a gate or for something built in.
//! A block's own names hide the global ones until it ends. A gate may share its name with a value,
//! since their places in a statement tell them apart, but not with a subroutine.

use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::expression::{Meaning, Value, is_built_in_constant};
use crate::lexer::Cursor;
use crate::version::Version;

/// What a name is declared as.
#[derive(Clone)]
pub(crate) enum Role {
    /// A register, or an alias whose wires are known.
    Wires,
    /// An alias whose wires are only known when the program runs.
    Alias,
    /// A parameter of the circuit, or a constant with an exact value.
    Number(Value),
    Variable,
    /// A variable whose declaration a result has at its top, or else at no later place than its uses.
    Hoisted {
        is_constant: bool,
    },
    /// A `def` or an `extern`.
    Subroutine,
}

/// What the use of a name can touch, besides the variables.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Nothing,
    Everything,
}

/// A declaration in a block to which Braket gives no scope.
pub(crate) struct Loose<'a> {
    pub name: &'a str,
    pub offset: usize,
    /// Where the outermost statement around it ends, once that is known.
    pub statement_end: usize,
}

/// The names declared so far.
#[derive(Default)]
pub(crate) struct Namespace<'a> {
    /// Each with the offset of its declaration.
    global: FxHashMap<&'a str, (Role, usize)>,
    /// The names of each block that is open, the innermost last.
    blocks: Vec<Vec<&'a str>>,
    /// How many of them belong to a loop or a subroutine. Braket gives no other block a scope.
    pub firm_blocks: u32,
    /// The names declared in a block outside of those.
    loose: Vec<Loose<'a>>,
    /// For each name that any block has declared, or has used as built in, how many of the open ones do.
    local: FxHashMap<&'a str, u32>,
    /// The widest reach that each name of a copied declaration has had, in any scope.
    reach: FxHashMap<&'a str, Reach>,
}

impl<'a> Namespace<'a> {
    pub fn open_block(&mut self) {
        self.blocks.push(Vec::new());
    }

    pub fn close_block(&mut self) {
        for name in self.blocks.pop().into_iter().flatten() {
            self.local.entry(name).and_modify(|open| *open -= 1);
        }
    }

    /// Declares the name at `cursor`, in the innermost block. A subroutine is always global.
    pub fn declare(&mut self, cursor: &Cursor<'a>, role: Role) -> Result<()> {
        let name = cursor.text();
        let reach = match role {
            Role::Wires | Role::Number(_) => None,
            Role::Variable | Role::Hoisted { .. } => Some(Reach::Nothing),
            Role::Alias | Role::Subroutine => Some(Reach::Everything),
        };
        if let Some(reach) = reach {
            let widest = self.reach.entry(name).or_insert(reach);
            *widest = reach.max(*widest);
        }
        if let Some(block) = self.blocks.last_mut()
            && !matches!(role, Role::Subroutine)
        {
            block.push(name);
            if self.firm_blocks == 0 {
                self.loose.push(Loose {
                    name,
                    offset: cursor.start(),
                    statement_end: 0,
                });
            }
            *self.local.entry(name).or_default() += 1;
            return Ok(());
        }
        if !matches!(role, Role::Wires) && is_built_in_constant(name, Version::Three) {
            return Err(cursor.refuse(format!(
                "`{name}` is a built-in constant, and readers differ on whether a declaration \
                 hides it: give it another name"
            )));
        }
        match self.global.insert(name, (role, cursor.start())) {
            Some(_) => Err(cursor.refuse(format!("the name `{name}` is declared twice"))),
            None => Ok(()),
        }
    }

    /// Says what more has been found out about the global `name`.
    pub fn refine(&mut self, name: &str, role: Role) {
        if matches!(role, Role::Wires) {
            self.reach.remove(name);
        }
        if let Some((known, _)) = self.global.get_mut(name) {
            *known = role;
        }
    }

    /// Notes a use of the name at `cursor`. Some readers let a block's variable outlive the block, so
    /// one that is used after it counts as global from then on.
    pub fn note_use(&mut self, cursor: &Cursor<'a>, is_built_in: bool) {
        let name = cursor.text();
        if is_built_in {
            self.local.entry(name).or_default();
        } else if self.local.get(name) == Some(&0) {
            (self.global.entry(name)).or_insert((Role::Variable, cursor.start()));
        }
    }

    /// What `name` is here, unless the file has not declared it.
    pub fn role(&self, name: &str) -> Option<&Role> {
        match self.is_local(name) {
            true => Some(&Role::Variable),
            false => Some(&self.global.get(name)?.0),
        }
    }

    /// What `name` means in an expression.
    #[inline]
    pub fn meaning(&self, name: &str) -> Meaning {
        match self.role(name) {
            None => Meaning::Undeclared,
            Some(Role::Number(value)) => Meaning::Number(value.clone()),
            Some(Role::Hoisted { is_constant: true }) => Meaning::Rounded,
            Some(Role::Subroutine) => Meaning::Subroutine,
            Some(_) => Meaning::Other,
        }
    }

    /// Whether an open block declares `name`.
    pub fn is_local(&self, name: &str) -> bool {
        self.local.get(name).is_some_and(|&open| open > 0)
    }

    /// Whether any block has declared `name`, or used it as built in.
    pub fn has_been_local(&self, name: &str) -> bool {
        self.local.contains_key(name)
    }

    pub fn is_subroutine(&self, name: &str) -> bool {
        matches!(self.role(name), Some(Role::Subroutine))
    }

    pub fn reach(&self, name: &str) -> Option<Reach> {
        self.reach.get(name).copied()
    }

    /// Notes that a statement outside of all blocks ends at `offset`.
    pub fn end_statement(&mut self, offset: usize) {
        let open = (self.loose.iter_mut().rev()).take_while(|it| it.statement_end == 0);
        open.for_each(|it| it.statement_end = offset);
    }

    /// The names of an `if` or a `box` that are also global ones whose uses may be moved.
    pub fn loose_hidings(&self) -> impl Iterator<Item = &Loose<'a>> {
        let hides = |name: &str| !matches!(self.global.get(name), None | Some((Role::Variable, _)));
        self.loose.iter().filter(move |it| hides(it.name))
    }

    /// Each global name with its role and the offset of its declaration, in no order.
    pub fn globals(&self) -> impl Iterator<Item = (&'a str, &Role, usize)> {
        (self.global.iter()).map(|(name, (role, offset))| (*name, role, *offset))
    }
}
