//! Where a search gets the [image](Library::image) of its library.

use regraft_rules::Library;

/// Gives the built-in libraries the images that `build.rs` has made.
pub fn set_builtin() {
    for (name, image) in include!(concat!(env!("OUT_DIR"), "/images.rs")) {
        Library::set_builtin_image(name, image);
    }
}
