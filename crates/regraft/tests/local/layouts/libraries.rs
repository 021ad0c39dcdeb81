//! Free layouts under users' own libraries.

use super::{assert_equal_through_the_layout, desk_with, optimize};
use crate::harness::Desk;

const TERMS: &str = "--layout free --coupling map --rules my.rules";
pub const DEFINING_CX: &str = "regraft-rules 1
gate rz cost 0
gate sx cost 0
gate cz cost 1
define h = rz(pi/2) 0; sx 0; rz(pi/2) 0
define x = sx 0; sx 0
define cx = rz(pi/2) 1; sx 1; rz(pi) 1; cz 0 1; sx 1; rz(pi/2) 1
rz(a) 0; rz(b) 0 -> rz(a+b) 0
cz 0 1; cz 0 1 -> nothing
";
const TRIANGLE: &str = "cz a[0],a[1]; sx a; cz a[1],a[2]; sx a; cz a[0],a[2];";

fn desk_with_a_line(body: &str) -> Desk {
    let desk = desk_with(body);
    desk.write("map", "0 1\n1 0\n1 2\n2 1\n2 3\n3 2\n3 4\n4 3\n");
    desk
}

#[test]
fn swaps_are_made_of_a_cx_that_the_library_only_defines() {
    let desk = desk_with_a_line(TRIANGLE);
    desk.write("my.rules", DEFINING_CX);
    assert_equal_through_the_layout(&desk, &optimize(&desk, "--tries 5k", TERMS));
}

#[test]
fn a_route_needs_no_rule_that_takes_a_gate_past_a_swap() {
    let desk = desk_with_a_line("h a[0]; cx a[0],a[1]; cx a[0],a[2];");
    desk.write(
        "my.recipe",
        "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\n\
         rz(a) 0; rz(b) 0 -> rz(a+b) 0\nrz(0) 0 -> nothing\n\
         enumerate all 3 wires 3 gates of h, x, rz(a), cx\n\
         cx 0 1 <-> h 0; h 1; cx 1 0; h 0; h 1\n",
    );
    desk.succeed("rules generate my.recipe --out my.rules");
    assert_equal_through_the_layout(&desk, &optimize(&desk, "--tries 5k", TERMS));
}

#[test]
fn a_library_that_cannot_turn_a_gate_gets_a_layout_that_needs_no_turn() {
    for map in ["0 1\n1 2\n2 3\n3 4\n", "1 0\n2 1\n3 2\n4 3\n"] {
        let desk = desk_with("cz a[0],a[2]; sx a; cz a[2],b[1]; sx a; cz b[1],a[1];");
        desk.write("map", map);
        desk.write("my.rules", DEFINING_CX);
        assert_equal_through_the_layout(&desk, &optimize(&desk, "--tries 5k", TERMS));
    }
}

#[test]
#[should_panic(expected = "no rule that turns")]
fn known_issue_a_library_that_cannot_turn_a_gate_has_no_swap_on_a_one_way_pair() {
    let desk = desk_with(TRIANGLE);
    desk.write("my.rules", DEFINING_CX);
    optimize(&desk, "--tries 5k", TERMS);
}
