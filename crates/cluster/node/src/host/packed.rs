//! Values that a node keeps for each of its finished groups, and seldom reads.

use std::marker::PhantomData;

use regraft_store::Wire;

/// A value in its encoding. Most of its counts are small, so that takes a quarter of its memory.
#[derive(Clone, PartialEq)]
pub(super) struct Packed<T>(Box<[u8]>, PhantomData<T>);

impl<T: Wire> Packed<T> {
    pub fn new(value: &T) -> Self {
        // A copy, since the allocator may shrink a block in place and free nothing.
        Self(value.to_bytes()[..].into(), PhantomData)
    }

    pub fn get(&self) -> T {
        T::from_bytes(&self.0).expect("this process has encoded it")
    }
}
