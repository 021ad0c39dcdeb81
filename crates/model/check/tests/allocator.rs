//! A program's allocator may wait for memory where `malloc` fails, so a proof's compression must use it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static BLOCKS: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: each call goes unchanged to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BLOCKS.set(BLOCKS.get() + 1);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn compression_takes_its_memory_from_the_programs_allocator() {
    let before = BLOCKS.get();
    zstd::bulk::compress_to_buffer(&[7; 4_096], &mut [0; 4_096], 3).unwrap();
    assert!(BLOCKS.get() > before);
}
