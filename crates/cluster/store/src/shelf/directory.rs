//! Says which block on disk holds an entry. All but its last page is on disk too.

use std::io;
use std::ops::Range;

use super::spill::{Reread, Scratch, Spill};
use crate::frame::HEADER_BYTES;

const PAGE_BLOCKS: usize = if cfg!(test) { 8 } else { 512 };
/// A page also has the first post of the next.
const PAGE_BYTES: u64 = ((PAGE_BLOCKS + 1) * size_of::<Post>() + HEADER_BYTES) as u64;
const REREAD_PAGES: usize = 256;

/// Where a block begins: the number of its first entry in four bytes, and its offset in eight.
type Post = [u8; 12];

fn number(post: &Post) -> u32 {
    u32::from_le_bytes(*post.first_chunk().expect("a post begins with its number"))
}

fn offset(post: &Post) -> u64 {
    u64::from_le_bytes(*post.last_chunk().expect("a post ends with its offset"))
}

/// A block on disk.
pub struct Found {
    /// How many blocks come before it.
    pub block: usize,
    /// The number of its first entry.
    pub first: u32,
    pub span: Range<u64>,
}

pub struct Directory {
    spill: Spill,
    /// The number of the first entry after each full page.
    ends: Vec<u32>,
    /// The posts of the later blocks, and last that of the block to come.
    open: Vec<Post>,
    reread: Reread,
}

impl Directory {
    pub fn new(scratch: Scratch) -> Self {
        Self {
            spill: Spill::new(scratch, None),
            ends: Vec::new(),
            open: vec![Post::default()],
            reread: Reread::new(REREAD_PAGES),
        }
    }

    /// Adds a block. `next` is the number of the entry after it, and `end` the offset.
    pub fn push(&mut self, next: u32, end: u64) -> io::Result<()> {
        let mut post = Post::default();
        post[..4].copy_from_slice(&next.to_le_bytes());
        post[4..].copy_from_slice(&end.to_le_bytes());
        self.open.push(post);
        if self.open.len() > PAGE_BLOCKS {
            self.spill.push(self.open.as_flattened())?;
            self.ends.push(next);
            self.open.drain(..PAGE_BLOCKS);
        }
        Ok(())
    }

    /// The block with an entry that is in one of them.
    pub fn find(&self, entry: u32) -> io::Result<Found> {
        let page = self.ends.partition_point(|&end| end <= entry);
        let search = |posts: &[Post]| {
            let place = posts.partition_point(|post| number(post) <= entry) - 1;
            Found {
                block: page * PAGE_BLOCKS + place,
                first: number(&posts[place]),
                span: offset(&posts[place])..offset(&posts[place + 1]),
            }
        };
        if page == self.ends.len() {
            return Ok(search(&self.open));
        }
        let start = page as u64 * PAGE_BYTES;
        let frame = self
            .reread
            .get(&self.spill, page, start..start + PAGE_BYTES)?;
        Ok(search(frame.payload().as_chunks().0))
    }
}
