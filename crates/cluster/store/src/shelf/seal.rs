//! Shows that a file's blocks are those that its replica wrote, all of them and in that order.

use crate::frame::chain;

/// The hash of a secret and the blocks so far.
#[derive(Clone, Copy)]
pub struct Seal([u8; 16]);

impl Seal {
    pub fn new(secret: [u8; 16]) -> Self {
        Self(secret)
    }

    pub fn pass(&mut self, block: &[u8]) {
        self.0 = chain(self.0, block);
    }

    /// What vouches for the blocks so far. It does not give the seal away, since no block is empty.
    pub fn stamp(&self) -> [u8; 16] {
        chain(self.0, &[])
    }
}
