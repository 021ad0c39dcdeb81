//! Makes the [image](regraft_rules::Library::image) of each built-in library, so that no run has to.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fs, thread};

use regraft_anneal::Matcher;
use regraft_rules::Library;

fn image(name: &str) -> Vec<u8> {
    let library = Arc::new(Library::named(name).expect("it is built in").with_lemmas());
    library.image(&Matcher::new(library.clone()).image())
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build.rs");
    // This program holds all the code that an image depends on.
    let maker = blake3::hash(&fs::read(env::current_exe()?)?);
    println!("cargo::rustc-env=REGRAFT_IMAGE_MAKER={maker}");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let making = Library::builtin_names().map(|name| (name, thread::spawn(|| image(name))));
    let mut list = String::new();
    for (name, image) in Vec::from_iter(making) {
        fs::write(out.join(name), image.join().map_err(|_| name)?)?;
        list += &format!("({name:?}, &include_bytes!({name:?})[..]),");
    }
    Ok(fs::write(out.join("images.rs"), format!("[{list}]"))?)
}
