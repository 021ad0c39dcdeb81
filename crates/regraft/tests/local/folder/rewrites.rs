use std::fs;
use std::os::unix::fs::symlink;

use super::desk;
use crate::harness::stderr;

const RUN: &str = "optimize in --out out --tries 100k --rewrites kept";

#[test]
fn a_file_that_is_damaged_or_of_another_library_is_copied_before_it_is_replaced() {
    let desk = desk();
    desk.succeed(RUN);
    desk.succeed(RUN);
    let good = fs::read(desk.path("kept")).unwrap();
    let mut foreign = good.clone();
    foreign["regraft rewrites 2\n".len()] ^= 1;
    let cases = [
        (&good[..good.len() - 1], "is damaged"),
        (&foreign[..], "was made with another rule library"),
    ];
    for ((bytes, cause), number) in cases.into_iter().zip(1..) {
        fs::write(desk.path("kept"), bytes).unwrap();
        let (output, copy) = (desk.run(RUN), format!("kept.replaced-{number}"));
        assert!(output.status.success() && stderr(&output).contains(cause));
        assert_eq!(fs::read(desk.path(&copy)).unwrap(), bytes);
    }
}

#[test]
fn a_link_is_followed_and_an_empty_file_is_filled() {
    let desk = desk();
    symlink("target", desk.path("kept")).unwrap();
    for _dangling_and_then_empty in 0..2 {
        desk.succeed(RUN);
        assert!(desk.path("kept").is_symlink());
        let bytes = fs::read(desk.path("target")).unwrap();
        assert!(bytes.starts_with(b"regraft rewrites"));
        desk.write("target", "");
    }
}
